# `run` left a continued job stopped

**Found by** a model-run test of the clients.

**Symptom.** If the job's process group got SIGCONT within 0.2 ms of SIGTSTP, the command stayed stopped in up to 94 of 200 rounds.

**Cause.** SIGCONT discards the detector's pending copy of SIGTSTP. `run` then took that signal for its own, and sent it again.

**Fix.** `run` forwards no stop signal while SIGCONT is pending.

**Test.** `RunSignalTest.AStopSignalIsNotForwardedAfterItsSigcont`.
