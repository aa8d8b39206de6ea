# Writes under `run` raised no inotify event

**Found by** an independent model-run test of the clients.

**Symptom.** A watcher on the same mount got no `IN_MODIFY`.

**Cause.** The write was an ioctl.

**Fix.** `write` is an ordinary call. **`pwrite` still raises no event.** The calls that raise one without storing data,
`fallocate` and `futimens`, take the inode's lock and would wait behind stalled writes. A token `pwrite` could reach another
file after a `dup2`.

**Cost.** See [Exact calls only](../exact-calls.md).

**Test.** `EquivalenceTest.AWriteRaisesAnInotifyEvent`, which expects the failure for `pwrite`
