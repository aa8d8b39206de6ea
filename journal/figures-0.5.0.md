# What the changes of 0.5.0 gained, and the missed targets

The changes were built side by side on a saturated host, so their own entries have counts and ratios only. Two series on an otherwise idle host compared their sum
with 0.4.0. [Performance](../docs/performance.md#calls-and-names) has the method, and a [third series](#after-two-parities-and-pools). No change was timed by itself on an idle host.

The first series ran on commit 154f9c5. These are its three alternating runs. In the second pair, the virtual CPUs waited 82 and 120 s for their host, against 5 to 19 s in the others.

| Figure | 0.4.0 | 154f9c5 |
|---|---|---|
| 4 MiB writes, % of raw | 85.5, 86.9, 86.3 | 91.4, 89.4, 89.3 |
| Strided writes | 28.0, 23.9, 24.9 | 52.8, 30.3, 48.4 |
| 128 KiB writes of 128 ranks | 37.2, 28.2, 33.0 | 61.6, 46.7, 61.0 |
| 64 MiB writes of one rank | 5.1, 4.9, 4.6 | 42.0, 37.9, 39.0 |
| libaio writes | 5.0, 5.4, 4.6 | 83.4, 85.1, 82.5 |
| A lone 4 KiB write, ms | 6.85, 6.26, 7.37 | 1.35, 1.56, 1.34 |
| Creates a second | 126, 125, 125 | 512, 427, 502 |
| `ls -l` | 111, 82, 83 | 598, 498, 552 |
| `rm -r` | 144, 125, 127 | 140, 125, 148 |
| Writes in memory, CPU s/GB | 7.77, 7.58, 7.79 | 6.89, 6.99, 6.70 |
| Reads in memory | 5.51, 5.80, 5.66 | 5.17, 5.52, 5.19 |

## The misses

| Target | What bounds it | Roofline, profile and attempts |
|---|---|---|
| Strided and 128 KiB writes, a lone write | Three flushes and five round trips in sequence. The simulator gives 49% for strided writes without any CPU time, and 59% with two flushes, so even that misses 70%. | [Commit records](commit-records.md#roofline-and-what-is-left) |
| One rank's large calls | The kernel's 63 further requests of a 64 MiB call follow the write. Both series had the default `fs.fuse.max_pages_limit`, not the package's. | [Staged writes](staged-writes.md) |
| Creates and `rm -r` | The directory's lock. An unlink still commits under it. | [Creates outside the directory's lock](parallel-creates.md) |
| `ls -l` and small reads | Four lookups for each listed file, and five size queries for each read one | [Listings](listings.md) |
| CPU time, and wide clusters | A flat profile with five messages for each unit. One flow for each server is not built. | [CPU time for each unit](cpu-per-unit.md), [the index's buffer](index-buffer.md) |

The writes of 128 KiB and the strided ones are about back at the figures of 0.3.0, now with the detection of every rollback by one write.

## After two parities and pools

Medians of the second and third series, which ran in different sandboxes. In two of the third's runs of 1f11e36, the virtual CPUs waited 150 and 454 s for their host.

| Figure | 0.4.0 | be17557 | 0.4.0 | 1f11e36 | Its three runs |
|---|--:|--:|--:|--:|---|
| 4 MiB writes, % of raw | 86 | 90 | 85 | 89 | 88.9, 90.4, 88.4 |
| Strided writes | 26 | 48 | 27 | 47 | 53.8, 46.7, 41.7 |
| 128 KiB writes of 128 ranks | 33 | 62 | 35 | 57 | 61.1, 56.6, 57.3 |
| Creates a second | 114 | 452 | 104 | 602 | 602, 365, 734 |
| `rm -r` | 123 | 131 | 134 | 214 | 221, 153, 214 |
| Writes in memory, CPU s/GB | 8.2 | 7.1 | 7.5 | 6.7 | 6.65, 6.94, 6.63 |
| Writes on 64 servers, MiB/s | 1,105 | 1,671 | 1,127 | 2,237 | 2,321, 2,237, 2,143 |
| On 256 | 823 | 1,767 | 826 | 1,405 | 1,405, 1,326, 1,439 |
| Its slowest open, s | 9.9 | 4.6 | 9.9 | 5.8 | 5.81, 6.14, 5.66 |

The writes on 256 servers fell by a fifth, also in the undisturbed run. That is the size from which [pools](placement-pools.md) apply, and the slowest open lasts about as long as the whole phase.
[Opens of many ranks](open-storms.md) has the diagnosis. The 128 KiB writes are lower only in the two disturbed runs, so a cost of the [commit delay](cpu-per-unit.md) is neither shown nor excluded.
