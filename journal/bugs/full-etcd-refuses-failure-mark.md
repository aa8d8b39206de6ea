# A nearly full etcd refused the mark of a failed write, and `cp` copied it

**Found by** a model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| From 50% of etcd's quota on, a rename replaced a checkpoint with a file whose buffered write had failed. | The attribute counted as a creation, while renames work up to 65%. | It and the write intents are stored for as long as renames work. | `WriteIntentSpaceTest` |
| `stripeflow cp` could not replace such a file. | It gave the new file the old one's attributes, so its rename got `EIO`. | It leaves that attribute out. | `FailedBufferedWriteTest.ACopyReplacesTheFileWithoutItsMark` |

**Open.** A metadata service of release 0.5.0 does not remove the attribute when it empties the file. After the upgrade, the rewritten file's rename gives `EIO` until the attribute is removed.
Storing it only from format version 9 on would lose the protection until then.
