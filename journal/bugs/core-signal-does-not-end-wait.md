# Signals that dump core did not end a wait

**Found by** an independent model-run test of the mount. Writers still waited 15 s after SIGABRT, SIGXCPU or SIGSEGV.

**Cause.** The mount looked for the SIGKILL that the kernel adds for other fatal signals.

**Fix.** It also accepts these signals if they have no handler.

**Test.** `FaultTest.ASignalThatDumpsCoreEndsAWait`.
