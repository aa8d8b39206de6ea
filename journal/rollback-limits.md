# Which rollbacks no start can notice

## Problem

Several rollbacks go unnoticed under three or more faults, and two absent hosts stop a start after a power loss. A server that cannot prove its disk current should wait, and only then.
The question was whether a better rule for the start, or for the confirmation of etcd, can do that.

## Method

`specs/rollback_limits.pml` compares two runs in which all processes restart. One has lost an acknowledged write or change, and must not be served. The other has written nothing, has only losses that need no operator, and must be served.
If etcd and the running servers hold the same in both, every rule fails in one. With one further fault they always differ (13,712 states). Each variant finds a pair that does not:

| Variant | The lossy run | Equals | What a wait would cost |
|---|---|---|---|
| `TWO_FURTHER_FAULTS` | The home and another domain lose their last second, and a third is absent. | A power loss that destroys one host | That would need an operator, against I18. With the third rolled back too, it equals a plain power loss, and no wait helps. |
| `NO_RECORD_RETURNS` | All three domains with the records lose their last second, and none is absent. | A plain power loss | No wait helps, and no later scan. |
| `TWO_ABSENT_DOMAINS` | The home loses its last second, and the two other domains with the commit record are absent. | A power loss after which two hosts stay down | Here the start does wait. Any byte of a file that uses both hosts may be that write, so none of them can be served. |
| `ETCD_ROLLED_BACK_TOO` | etcd and every disk with a record are rolled back or lost. | A run without the write | No wait helps. |
| `WITNESS_ROLLED_BACK` | etcd and one witness of three are rolled back, and one is absent. | An election while one host is down | One lost host would stop all names at the next election. |
| `EMPTY_BESIDE_ABSENT` | etcd is rolled back, one witness is emptied, and one is absent. | A replaced disk beside a rebuilt domain | That disk's repair would deadlock again. |
| `SHOWN_BY_MINORITY` | A lookup shows a change that one witness has saved. etcd is rolled back, and that witness is absent. | An election while one host is down | The same as two rows above. |

The last row also explains why names wait while one of three domains is rebuilt and another is down. A change that the survivor alone had saved would be lost unnoticed once the other returns without it beside an old etcd.

## What would move the limits

Only more records before the answer do, and each is a cost of every call, not of the faults.

| Change | Closes | Verdict |
|---|---|---|
| A write waits for etcd | The first two rows, for any number of disks (the model checks that) | [Built twice, and rejected](bugs/hidden-rollback-beside-absent-peer.md): it breaks I25, and costs small writes half of their rate or more with etcd at 5 ms. |
| A commit record in one more domain | Nothing: the limits move by one fault | Not built. A third more commit records, and three domains cannot do it. |
| A lookup waits for a majority of the witnesses | The last row | After the loss of one of two domains, a restarted service cannot tell an acknowledged change from one in progress, so names would stay unreadable. A second round of flushes that marks a change as acknowledged would tell. Not built. |

## Possible, but not built

- After two hosts stay down, a server could serve its files that do not use both. It would have to start with an unproven disk, remember that across restarts, and stop if a host returns with a later position,
  which the peers' tables overwrite with that of the new incarnation. Files of the default width use both hosts unless the pool has over 64 servers, so the gain is for narrow files.

## When the absent record returns

The start cannot notice these rollbacks, but the return of the absent server can: a home [scans the peers that it has skipped](bugs/skipped-holder-is-never-scanned.md),
and a service [checks the change of a returning witness](bugs/returning-witness-forgets-change.md).

## Tests

These expect the failures: `KnownRollbackIssueTest`, `RollbackLimitTest`, `RestoreTest.AWriteIsNotLostSilentlyWithEtcdAndBothOfItsDisks` and `HiddenEtcdRollbackTest`.
