# Lost data of a rebuilt shard read as zeros after one more loss

**Found by** a model's reading of the rebuild, and then a directed simulation.

**Symptom.** A fragment gave `EIO` after two checksum errors, and its home was rebuilt. Once its holder's disk was replaced, it read as zeros.

**Cause.** An acting owner lists its shard without one domain, because a copy and a group describe each fragment. A lost fragment has no
copy, and its placeholder could be on the same server as its group.

**Fix.** A pass adds a placeholder in another domain if all descriptors of such a fragment are in one.

**Cost.** The placeholder takes the space that the copy would have.

**Test.** `DamageMarkTest.LostDataOfARebuiltShardStaysAnErrorAfterTheLossOfItsHolder`
