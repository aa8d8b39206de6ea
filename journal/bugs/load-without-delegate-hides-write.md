# A load without a silent delegate hid an acknowledged write

**Found by** the simulator, in one of the first few hundred seeds from 1,000,001. 0.4.0 has the same code.

**Symptom.** A read from a rebuilt shard returned the old bytes, or zeros, after a write had been acknowledged. No data was lost.

**Cause.** A write stores its copy at a delegate, tells the acting owner, and then stores its group. The acting owner may drop its cache at any time, and its next load may leave out one silent domain.
If that was the delegate's, and the load preceded the group, the cache lacked the write. Nothing told the acting owner again.

| Option | Verdict |
|---|---|
| Do not cache such a load | Every read would wait 0.5 s, and a read lease would still outlive the acknowledgement. |
| Keep unconfirmed locations outside the cache | Needs a bound of its own, and must follow revocations and relocations. |
| Holders refuse older groups of the silent delegate | A change of the wire format. |
| **A load needs the delegates of the file's unconfirmed writes** | The table of unconfirmed fragments exists already. |

**Cost.** If a write to the file has failed within the last seconds and its delegate is silent, reads of uncached ranges of that shard wait for the delegate or its failover. Other calls are unaffected.

**The first fix was incomplete.** With the delegate's lease ended and another domain silent, the load waited for the latter and returned its first round, past the new check and that for freed groups.
An independent model-run test read zeros from real processes in 6 of 8 rounds. Every listing that leaves a server out now takes the second round.

**With two parities**, the same test's reading showed that two silent domains counted as a used-up budget, so the lone row of a failed write passed for a whole group. A read returned those bytes without
mirrors, and two later losses reverted them. Servers that are only left out no longer count.

**Tests.** Both cases of `PartialListingTest`, and `TwoRowRepairTest.BytesThatWereReadBesideTwoSilentServersSurviveTwoLosses`, failed before their fix. `specs/partial_listing.pml` has three weakened variants.
