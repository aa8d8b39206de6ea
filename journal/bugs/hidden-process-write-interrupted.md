# Open: any signal ends a waiting write on a mount in another PID namespace

**Found by** an independent model-run test of the clients. SIGALRM with `SA_RESTART` gave `EINTR` while a server was paused.

**Cause.** `FUSE_INTERRUPT` is sent once and names no signal, and the caller's id is 0, so `/proc` cannot tell either. The kernel refuses `ERESTARTSYS` as a reply.
If the mount ignored the notice, SIGKILL would not end the wait.

**Test.** `tests/known_issues/hidden_process_write_interrupted.py`.
