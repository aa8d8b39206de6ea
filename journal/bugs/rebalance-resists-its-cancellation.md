# Neither a signal nor `--cancel` ended a rebalance beside a paused server

**Found by** a model-run test of the operator's tools, on a cluster without failover.

**Cause.** A cancellation took effect between a copy's calls, and those wait for 10 minutes. `--cancel` then waited for the paused server for one minute for each sealed file.

**Fix.** These commands may be killed at any step, so `rebalance`, `server drain` and `cp` now exit 10 s after a signal, and a rebalance 10 s after it has noticed its cancellation.
The cleanup no longer calls a server that has not answered its survey. It unseals the others, and fails with that server's id.

**Cost.** A command that exits so leaves its temporary copy, as a killed one does.

**Test.** `StalledRebalanceTest`.
