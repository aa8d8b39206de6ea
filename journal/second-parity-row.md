# The second parity row: format, writes and cost

**Problem.** With one parity, a second absent host stops every job, and one bad sector during a rebuild loses data.
Rebuilding 0.9 TB of 32-member groups reads 29 TB, which meets a bad sector with a probability of about 20% at 10⁻¹⁵ per bit.

## Format

Q is the RAID 6 sum of the members that P has, in a record of its own. ISA-L does the multiplication.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where is the row? | The last bit of the group id. No stored group changes, and the index's list of members, which has only ids, tells P from Q. | A field or explicit coefficients in each group: digests would have to load every group. |
| Which coefficients? | 2 to the power of the member's index, so each row of a group of one is a plain copy. | Powers of the server id, which would survive the removal of a member. There are only 255, and a file may have 1,024 servers. |
| Where is `parity_count`? | In the byte of the cluster's redundancy setting. In memory it is a field beside `Redundancy::kParity`. | A third enumerator: some 45 comparisons with `kParity` would each have meant "no parity". A field in each layout: the count never differs between files. |

The last choice has a price: `stripeflow stat`, which reads only the layout, prints `parity` with both settings.

## Writes

Both rows leave together, so a write takes no further round trip. What a failure of one row does:

| The row | The writer | Reason |
|---|---|---|
| Was not sent: the holder is down, or asks to be bypassed | Keeps the other row, and gives this one another holder under the same id | This is the usual case beside a slow server. Sending both again would leave a useless row and cost a pass. |
| Was sent, or is fenced | Sends both rows under a new id | Each id then names one record, and no domain gets both rows. After a fence the servers may free a lone row. |
| Has no good holder left | Splits the group, and sends both rows of each half | Rows with different members do not decode together. |

## Reads

A reconstruction starts from whichever row answers. It fetches the other only once a second member has failed, so one erasure reads
as much as with `parity`. It keeps the sums of both rows from the start, which costs a second pass over each member in the cache.
The alternative was to fetch up to 30 members again.

## Cost

**Roofline.** A group of `m` members stores `(m + rows) / m`. On 16 domains a wide write has 15 or 14 members, so
`parity2` can reach 93% of the rate of `parity`; from 34 domains on, 97%. A lone call within one stripe unit is stored three times instead of twice.
One core adds 16 KiB in its cache to P at 24 GB/s and to Q at 39 GB/s (best of five, busy machine), so Q costs about 0.03 s for each GiB.

16 servers, each a domain, on disks capped at 10 MiB/s. `stripeflow bench`, three alternating runs of 64 to 512 MiB, in a build with `-O1`.
Cells are `parity` / `parity2`. Other jobs kept the machine busy, so the bytes are reliable, and the rates show only large differences.

| Calls | Parity for each user byte | Disk bytes for each user byte | Write MiB/s, range | Write p50 ms, median run | Client CPU s/GiB, median |
|---|---|---|---|---|---|
| 16 MiB, shared file, 16 processes | 0.07 / 0.16 | 1.08 / 1.17 | 116–124 / 111–120 | 1,644 / 1,946 | 1.8 / 1.9 |
| 1 MiB, a file for each of 32 processes | 0.13 / 0.25 | 1.18 / 1.30 | 95–102 / 87–108 | 226 / 256 | 3.8 / 4.0 |
| 128 KiB, shared file, 32 processes | 0.50 / 1.00 | 1.65 / 2.18 | 59–86 / 53–66 | 25 / 43 | 9.4 / 11.4 |
| 47,008 bytes, strided, 32 processes | 0.82 / 1.64 | 2.13 / 3.02 | 25–36 / 19–42 | 24 / 28 | 22.6 / 28.3 |

Healthy reads fetch no parity, and their ranges of rates overlap in every row. So `parity2` writes 8 to 10% more for calls from 1 MiB, and 32 to 42% more
for small synchronous ones. `cluster init` recommends it from 16 hosts on, and `parity` stays the default.

Longer runs, of 1.5 GiB in calls of 4 MiB from 64 processes to a shared file, wrote 134, 130 and 127 MiB/s with `parity2`: 91 to 96% of its ceiling of
140 MiB/s, against a target of 95%. `parity` wrote 136, 143 and 137, or 91 to 95% of 150. The load average was above 150, and the remainder was not profiled.

## Two domains destroyed under load

16 servers on memory-backed storage, and `stripeflow run -- stripeflow bench` on a mount: 32 writers, 24 readers, 3 GiB in unaligned calls of 128 KiB to 4 MiB.
The servers of two domains were killed together, and their directories deleted. Each row is one run. No call failed, and every byte was verified.

| Domains | Destroyed | Slowest call |
|---|---|---|
| 16 | Two distant ones, during the checkpoint | 5.4 s |
| 16 | The same, during the restart | 5.8 s |
| 8 | Two neighbors, during the checkpoint | 13.0 s |
| 8 | The same with a file for each process, and a rebuild without delay | 13.8 s |
| 8 | The same with 768 MiB in strided calls of 47,008 bytes | 12.4 s |
| 8 | Two neighbors, during the restart | 12.9 s |

Neighbors miss the target of 8 s. One is a guarantor of the other's [short lease](../docs/internals/failover.md#the-short-lease), so that lease runs for
its full 10 s; the metadata service logged the two expiries 7.7 s apart. A guarantee from two of four guarantors, revoked by any three, would
cover that case. It was not built.
