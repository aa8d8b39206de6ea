# Write-behind for real programs

**Problem.** Trials with a climate lab's programs found three gaps. Only a job or a whole mount could enable [write-behind](write-behind.md). The library's large writes were never buffered,
so the disks idled during a collective's exchange. Each read below the end of the buffered writes waited until all of them were durable.

| Change | Design |
|---|---|
| An attribute | One flag in each file's record, inherited at creation. A flag only on directories would need the parent at each open, and a file can have several. |
| Large writes | A file buffers four of them. The event loops share one budget: a loop's share of 32 MiB held only one call of 16 MiB. With over four calls in progress they stay synchronous, since those run on all loops. |
| Reads | A read that overlaps no buffered byte goes to the servers. Otherwise it asks the homes for a version, whose reply shows whether another connection has taken one since. If none has, the buffered bytes are the latest. |

`specs/buffered_read.pml` refuted my first rule for reads, which took the order of the batches for that of their versions: concurrent writes can enter the buffer in either order.

**Result.** One process under `run --write-behind`, three servers on a host with a load average near 100, alternating, four runs each. Only the ratios mean anything. Each row exercises one change.

| MiB/s | Before | After |
|---|--:|--:|
| Read 16 KiB, write 8 KiB, overlapping | 0.7 to 0.8 | 4.4 to 7.9 |
| Writes of 16 MiB, 50 ms apart (at most 320) | 142 to 159 | 233 to 269 |
| The same without pauses | 242 to 358 | 303 to 411 |
| `nccopy -k cdf5` | 4.6 to 7.6 | 3.9 to 7.6 |

**Missed.** `nccopy` gains nothing. It reads each block of 8 KiB at the end of the file before it writes it, so a block costs a read, a size query and a version request in series.
At 0.2 ms for each, that bounds it at 13 MiB/s.

Only a lease for a sole writer would remove those. It is not built. An append waits for the end offset that a buffered write has announced, and a lease cannot announce its writes' ends in advance.
Truncates, changes of mode and failovers would each have to recall it.

**Cost.** A large buffered write is copied once more. A read that overlaps buffered bytes takes a version, and can return bytes whose write fails later, which `fsync` and `close` report.
