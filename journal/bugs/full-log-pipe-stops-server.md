# A stalled reader of the log stopped a server

**Found by** a model-run test of the control plane.

**Cause.** The event loop wrote each message itself, and blocked on a full pipe. Services and mounts did the same, the latter also through `syslog`.

**Fix.** A thread writes the messages (`SetServiceLog`). The caller waits for its message for up to 100 ms, and not at all while the log is behind. Beyond 4,096 messages, further ones are counted and dropped.
spdlog's asynchronous logger was rejected: a crash would lose the last messages, and its destructor waits for the blocked write.
A second model-run test found that the first version did not exit after SIGTERM either: its thread held the lock of `stderr`. It now calls `write` itself.

**Test.** `BlockedLogTest`.
