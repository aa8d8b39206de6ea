# SIGXCPU and SIGALRM killed `run`

**Found by** an independent model-run test of the clients.

**Symptom.** The command was orphaned, and SIGURG never reached it.

**Cause.** `run` forwarded only six signals.

**Fix.** It forwards all of them. The kernel kills the command if `run` is killed.

**Cost.** None.

**Test.** `RunSignalTest.EverySignalIsForwarded` and `TheCommandDoesNotSurviveSigkill`
