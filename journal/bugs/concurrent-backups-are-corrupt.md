# Concurrent backups exited with 0 and could not be restored

**Found by** a model-run test of the operator's tools.

**Symptom.** Three metadata hosts ran `etcd backup` in the same second, into one directory. One printed `Snapshot saved`, but its file mixed several members' databases.
Such files counted for `--keep`, so up to 6 of the 8 that were kept were corrupt.

**Cause.** The name came from the time and a listing, and was not reserved, so every `etcdctl` wrote to the same `.part` file. The rotation removed the `.part` files of running backups. Nothing verified the result.

**Fix.** `AddSnapshot` reserves a name by an exclusive create, verifies the SHA-256 at the snapshot's end, and only then renames it. The rotation removes a temporary file only if it is an hour older than the latest name.

| Other option | Why not |
|---|---|
| Publish with `link` or `RENAME_NOREPLACE` | Each is missing on some file systems that hold backups. |
| A lock on the directory | Some network file systems keep a lock on a directory local to each host. |
| `etcdctl snapshot status` | It does not compare the checksum. |

**Cost.** One more read of each snapshot.

**Tests.** `BackupTest`.
