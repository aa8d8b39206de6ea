# Two absent domains

## Problem

A second parity row covers a dead host plus a bad sector, but a second *absent* host still stopped every job. Failover, registration, the catch-up,
shard listings, damage marks, witnesses and the reserve each assumed one loss, mostly as a comparison of two servers' domains.

## One budget

`protocol/lost_domains` counts the domains of a set of servers and compares that with `parity_count`. The first commit replaced the pairwise checks with the budget
fixed at 1. No code path exists for `parity2` alone: an acknowledged fragment is described in `parity_count + 1` domains, so a listing or a scan may miss `parity_count`.

Only the catch-up needed new reasoning. With one parity, a server that had lost its disk could skip no other domain. With two it may skip one, and learn later that
another peer has lost records too. It must then take the skip back and wait. The count includes its own loss, the lossy peers and the skipped ones.

| Question | Options | Choice |
|---|---|---|
| How many etcd witnesses stay while domains are down? | Keep five domains, or shrink to three live ones as before | Shrink. With two of five down, five witnesses tolerate no further loss and three tolerate one. Only the healthy set must span five. |
| How many domains save a failover before its owner serves? | Four, or all others | Four, or all but one. With five domains, "all others" would make two acting owners wait for each other's disks. |
| A file in only two domains | Refuse its writes, or count each disk as a domain | Each disk, as for a file on one host. It arises only when domains are reassigned, and `is_protected` is false. |
| May a drain start beside an absent domain? | Within the budget, or never | Never. It would use up the last loss on purpose, and its scrub cannot read the absent disk. |
| Does a catch-up that cannot reach two domains report both? | | No, it reports itself: one failover instead of two. |
| What does `is_protected` mean? | Full protection, or one more loss | One more loss, as before. `tolerated_domain_losses` has the count. |

## Evidence

- `specs/overlapping_losses.pml`: one shard and four peers that fail over, return, are rebuilt or lose their disks without a limit. It has 821,081 states, and nine weakened variants fail.
  A first version that tracked rebuilt peers and every scan order exceeded the search depth at 1.8 million states. A rebuilt peer equals a present one that describes nothing.
- The first 6,200 seeds of `simulate --focus parity2` had no wrong byte and two failures of one kind. A failed write had stored P but not Q, and both members' disks were lost.
  The possible holders of Q had merely restarted, which counted as "may have lost it", so the range gave `EIO` instead of its old value. Only current losses count now.
- 500 random seeds did **not** find a catch-up that never takes its skip back, which returns zeros. It needs three lacking domains in one order, so
  `TwoLossesTest.TwoEmptyDisksWaitForAnAbsentOneAndLoseNothing` was written for it, and fails with that change.
- 14 servers in 7 domains on one busy host, in memory, one run each. Two domains were killed and deleted during a checkpoint of 1.5 GiB, and after their rebuild two more during the restart.
  No call failed and every byte was verified. The slowest write took 13.1 s, and the slowest read 13.3 s.

## What is missed

Those 13 s are a whole lease and the failover. The [short lease](../docs/internals/failover.md#the-short-lease) ends early only if all three guarantors revoke, and here one dead host was a
guarantor of the other. Guarantees from two of four guarantors and revocation by three would survive one dead guarantor. That is neither modeled nor built.

The lifecycle booleans of `ServerInfo` and `ShardState` are still booleans. Two absent domains needed no new state.
