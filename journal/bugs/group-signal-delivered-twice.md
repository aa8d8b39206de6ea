# Ranks under `run` got each signal twice

**Found by** an independent model-run test of the clients.

**Symptom.** 13 of 15 jobs with a one-shot SIGUSR1 handler died instead of writing their checkpoint.

**Cause.** `mpirun` signals a rank's process group, and the rank's `run` forwarded its own copy.

**Fix.** An idle child of `run` shows whether the group has received the signal. A separate group for the command was
rejected: it would miss the group's SIGKILL and SIGSTOP, and lose the terminal.

**Cost.** One more process for each `run`, and 50 ms for each forwarded signal.

**Test.** `RunSignalTest.ASignalForTheProcessGroupArrivesOnce`
