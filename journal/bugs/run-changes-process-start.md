# `run` raised the descriptor limit, and refused a script without `#!`

**Found by** an independent model-run test of the clients.

**Symptom.** The command had the hard limit as its soft limit. The script gave exit status 126.

**Cause.** Every subcommand raised the limit, and `posix_spawnp` does not fall back to the shell.

**Fix.** `run` leaves the limit alone, and uses `execvp`.

**Cost.** None.

**Test.** `RunCommandTest.KeepsTheDescriptorLimitAndStartsAScriptWithoutAnInterpreterLine`
