# A restore of two of three etcd members split etcd

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two members were restored, and the third started on its old directory. A later file existed only on the third, and was lost with it.

**Cause.** A restore keeps the ids of the cluster and its members, and its log starts with the same entries as any other. The restored members took the old log as the longest, and applied it to the backup's database.

**Fix.** A member that has got no entry since its restore starts only once it has seen the logs of all members at the initial term, or one such member running. It exits if it sees another log, and otherwise waits.
That covers one restored member beside a serving majority, and an empty member beside restored ones. A new token in the runbook would not protect existing scripts.

**Cost.** A restored member that restarts between the start of the others and its first entry must be replaced.

**Test.** `RestoredMemberTest`.
