# An append that cannot be restarted leaves another host's file offset

**Found by** a model-run test of the clients, under a tracer. **Open.**

**Cause.** The kernel takes the offset from its inode before the request, and [no reply can move it](../append-offsets.md). The mount restarts such a call with `ptrace`, which a traced thread does not allow.

**Why it is not fixed.** The only other reply is an error. About half of the appends to a shared log would then fail under `strace` or a debugger, and C streams do not repeat them, so records would be lost where now only an offset is wrong.

The mount could instead seek on the caller's open file, through `pidfd_getfd`. But `ksys_write` stores the offset after the reply, and the caller's next call can take `f_pos_lock` first.
That would turn a wrong answer into a race, so it was not built.

**Test.** `tests/known_issues/append_leaves_wrong_file_offset.py` expects the failure.
