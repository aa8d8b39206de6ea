# `chmod` and `chgrp` of a set-group-ID file wait for a paused server

**Found by** a review of the fix that makes [a write clear that bit](write-keeps-set-group-id-bit.md). **Open.** The wait ends with the server's failover.

**Cause.** A writer asks no metadata service, and only its home before it stores or buffers data. So that home must know of the bit before `chmod` returns.

| Option, not built | Why it would keep the bit after a write |
|---|---|
| Leave out one silent server, since each commit record reaches two | A buffered write has returned by then, and a killed writer never gets there. |
| Let a server that notices its own pause report that it may have missed a change | The caller cannot tell a paused server from one that only it cannot reach. |
| Do not wait if the file had the bit and the group before | The call that set them may have failed, and this one may be its repetition. |

Each would trade a delay for a wrong mode.

**Test.** `tests/known_issues/set_group_id_waits_for_paused_server.py` expects the failure.
