# A killed mount counted as alive once its process id was reused

**Found by** a model-run test of the recorded histories. Every rebalance then failed, and the mount's unlinked files stayed.

**Cause.** `HasExited` tested only whether the id exists.

**Fix.** A process's identity includes its start time. It is stored in the unused upper half of the namespace's number, so no format changes; release 0.5.0 then sees another namespace, and concludes nothing.
Start times count only where `/proc` belongs to the reader's PID namespace and its time namespace has no offset, since a false "exited" would delete a live mount's unlinked files.

**Cost.** During an upgrade, only new mounts and commands clean up after a killed new mount.

**Test.** `ReusedProcessIdTest`.
