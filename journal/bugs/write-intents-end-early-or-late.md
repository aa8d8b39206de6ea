# Write intents that ended too early or too late

**Found by** a model-run test of the [write intents](killed-mount-loses-checkpoint.md), with gfortran checkpoints and open logs under faults of the mount.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After SIGTERM or `umount -f` of the writer's mount, another host's rename replaced a checkpoint of 1 MiB with 384 KiB. SIGKILL was safe. | The shutdown removed the intent, since all buffered writes were durable. gfortran ignores the errors of its later writes too. | The shutdown abandons the intent if a descriptor has written since its last `close` or `fsync`. | `StoppedMountTest.OnlyAFileWhoseWriterHasNotFinishedGetsNoNewName` |
| The rename of a directory published an incomplete file that had a hard link in it. | The index has only the directory of the recorded name. | A file with several names gets no intent, so it is not buffered. | `KilledMountTest.AFileWithSeveralNamesIsNotBuffered` |
| After a pause of 15 s or a restore of etcd, the directory of a busy log gave `EIO` for as long as the log was written. No write had failed. | The mount kept the intent of its ended session. | The next write replaces the intent. | `KilledMountTest.AWriterThatHasLostItsSessionReplacesItsIntent` |
| A log that was written without a pause since before `upgrade-format` never got an intent. | The mount asked for the format only with a change of an intent. | It asks every 10 s, and the next write replaces the intent. | Run once by hand, from release 0.5.0 |

**Cost.** A log that is being written when its mount stops is marked, although it has all its bytes. A file with hard links gains nothing from write-behind.

**What remains.**

- A file has no intent before its first buffered write, or after an `fsync` or 10 idle seconds. A program that ignores the error of a `write` can then publish an incomplete file, as without write-behind.
- `close` waits only 3 s for the intent's removal. If the mount ends during a longer outage of the metadata service, the complete file stays marked (`tests/known_issues/closed_file_of_stopped_mount_gets_no_new_name.py`).
  A longer wait would block each `close` during an outage, and was not built.
