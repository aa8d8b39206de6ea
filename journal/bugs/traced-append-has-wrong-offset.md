# An append that cannot be restarted leaves another host's file offset

**Found by** a model-run test of the clients, under a tracer. **Open.**

**Cause.** The kernel takes the offset from its inode before the request, and [no reply can move it](../append-offsets.md). The mount restarts such a call with `ptrace`, which a traced thread does not allow.

**What was tried.** Two options (`experiments/mount_answers/correct_append_offset.patch`), with the test's 120 appends of two traced processes:

| Option | Wrong offsets | Failed appends |
|---|---|---|
| None | 84 | 0 |
| Fail with `ESTALE` | 0 | 38 |
| Seek on the caller's open file through `pidfd_getfd`, as soon as the kernel has stored its offset | 55 and 72 | 0 |

C streams do not repeat a failed write, so the error would lose a third of a shared log's records under `strace`, where now only an offset is wrong.
The seek loses the race with the caller's next call, because `ksys_write` stores the offset after the reply. It can also undo the caller's own seek, and it needs ptrace access.

**Test.** `tests/known_issues/append_leaves_wrong_file_offset.py` expects the failure.
