# A failing disk in a restart loop was never rebuilt

**Found by** an independent model-run test of the core, as a lead.

**Symptom.** A server whose disk failed some writes was restarted every 5 s, as the systemd unit did. Its shard was never rebuilt.

**Cause.** Each start took the shard back, which stops a rebuild and restarts its delay.

**Fix.** A server whose disk fails within an hour of a return exits with status 3, if the cluster can write without it.
The unit does not restart it then. Keeping the time of the first failover would not do: each return stops the rebuild itself.

**Cost.** After such a failure, an operator must start the server. Other supervisors must be told of the status.

**Test.** `FailingDiskTest.FailureAfterAReturnHasTheExitStatusThatPreventsARestart`
