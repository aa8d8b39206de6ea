# The first write after a killed drain and a restart got EROFS

**Found by:** reading the code.

**Symptom:** A drain was killed while it copied a file, and the file's servers restarted. The next write failed with `EROFS`.

**Cause:** A restarted server finds a seal only at a call on the file. It began to unseal the file, but refused that call.

**Fix:** While a seal has no live connection, the server tells the client to retry. `EROFS` remains for a running
migration, and for a seal that a restore of etcd keeps.

**Cost:** Such a write waits for about 250 ms. A server asks four times a second about each seal that it must keep.

**Test:** `DrainSafetyTest.TheServersUnsealTheFileOfAKilledMigration`.
