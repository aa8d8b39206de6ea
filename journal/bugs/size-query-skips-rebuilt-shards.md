# A size query that left out rebuilt shards returned too small a size

**Found by** the simulator, in seed 64939, once in 100,000 seeds. Reading the code showed the second case.

**Symptom.** A size query returned the size that its client already knew, and a read returned the end of the file.

| File | Events |
|---|---|
| Deleted | Two of its three servers were rebuilt, and no server answered for 0.1 s. The answer should have been `ESTALE`. |
| Live | The query waited for the metadata service while one holder of the latest mark was rebuilt. The other holder did not answer. |

**Cause.** After 0.1 s, a query leaves out the rebuilt shards, and then one more server. That assumes that two of the remaining servers had each mark when
they replied. No rebuild waits for a deleted file, so its query could end without any reply. In the second case, the replies preceded the rebuild's copies.

**Fix.** The query leaves out rebuilt shards only if disks of two domains remain. It starts again if one of them was not rebuilt, in the same incarnation, in its first view.

**Cost.** Such a restart adds 0.1 s.

**Tests.** `RebuiltShardTest.SizeQueryOfADeletedFileNeedsAReply` and `RebuiltShardTest.SizeQueryDiscardsTheRepliesFromBeforeARebuild`.
