# An interrupted append was stored twice

**Found by** an independent model-run test of the clients. With a handled SIGHUP during a pause of the servers, 6 to 8 of 32 interrupted records were duplicated.

**Cause.** The call returned `EINTR` after its data and size mark were sent. Python, like most runtimes, then repeats it.

**Fix.** Once an append is ordered, only a fatal signal ends it.

**Cost.** A handler can wait until `--timeout`. So can SIGKILL for a process outside the mount's PID namespace.

**Test.** `AppendOrderTest.AStoredAppendIsNotInterruptedByAHandledSignal`.
