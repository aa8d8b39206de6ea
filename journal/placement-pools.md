# Placement pools and weights

## Problem

The failure budget was the cluster's. One dead host stopped the failover of every other and all stable positions, and a restart asked every server, whether or not they shared a file.
Added servers got an equal share of new files until the others were short of space, and then all of it.

## Who may share a file

| Option | Result |
|---|---|
| Compute a server's peers from its live files at each start | Exact, but a power loss would wait for a listing of the namespace, and the shard map has only the view. |
| Fixed pools, and no file across them | A shared checkpoint would get a quarter of the bandwidth, and existing files would not fit. |
| One flag for "some file spans pools" | One old file would join the whole cluster. |
| **Pools with links** | Chosen. A wide file, an upgrade, a split and a restore are all the same state: linked pools. |

A create adds the links of its file in its own transaction. A background listing removes those that no file needs, and remembers one file for each remaining link, so it repeats only when such a
file is gone. The rest of the code sees one predicate, `ClusterView::MayShareFile`.

`specs/pools.pml` was written first, and its weakened variants show what each rule is for. The least obvious: while etcd is slow, a server stores its log position on peers, whatever its files. It
must choose them in its own pool, and a link must outlast a split until every server has published the new view. After a restore, servers have files that etcd lacks, so the stored pools are void.

## Size

Pools of 64 to 128 servers were the first plan. With 8 disks to a host, that is 8 to 16 domains, and parity of 14 to 6.7% instead of 3.1%, which every checkpoint pays. A pool therefore has at least 31 domains (3.3%),
and the [recovery](cost-of-events.md#a-power-loss-on-all-servers) pays instead. The rebuild reserve is now that of a pool's 31 or more domains, which is larger than that of the whole cluster.

A cluster with one wide file at all times has one budget, as before.

## Weights

A checkpoint lasts as long as its busiest server needs. With weights in proportion to free space, one empty server among 64 that are 80% full would get 4.7 times its share, and cut every checkpoint to a fifth of its rate for 6% more room.
So the highest weight is 1.125 until a typical disk is three quarters full, and from then on the factor by which the weights increase the usable space.

| 64 servers at 80% and 16 empty ones, when an old one is full | Added servers |
|---|--:|
| No weights, by arithmetic | 20% full |
| Weights from the free space plus 1/32 of the capacity, to damp the reports' steps | 57% |
| **From the free space less 1/32, which may be used already** | 93% |

These are from iterating the formula, not from a cluster. Free space is not in the view, since each change of the view repeats the creates in progress. Servers report it to keys of their own, and only a
changed weight changes the view, which never happens while the disks fill evenly. Stripes are chosen by systematic sampling at multiples of the golden ratio, so 2,000 files keep the busiest server within 15% of the mean.

## What placement cannot do

Take four hosts with `f` bytes free on each, and add one empty host. A group has at most one part on the new host, so its data is no larger than its parts on the old ones. No placement stores more than `4f`, and files over
all five hosts reach that, with `f` on the new one. Files over three hosts would put `2f` there. They store the same `4f`, with 50% parity instead of 25%, at three fifths of the disks, and one file could hold only `2f`.
That was not built. Only moving existing data makes the rest of that host usable.
