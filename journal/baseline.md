# Baseline

Commit 6ada131, tagged `baseline`, is the first on which a checkpoint and its restart ran end to end
without a known stall. It already had parity and handoff. Later versions are measured against it.

Each figure is one run of `bench/run-suite` on a 32-core machine with a load average of 50 to 120, with
the disk images in memory. Cells are write / restart in MiB/s.

| B1, file per process (raw 1,600) | parity | `none` |
|---|---|---|
| flash, 1 MiB | 1,374 / 1,430 | 1,561 / 1,595 |
| flash, 16 MiB | 1,197 / 1,180 | 1,389 / 1,369 |
| array, 1 MiB | 1,208 / 1,450 | 1,284 / 1,593 |
| array, 16 MiB | 1,214 / 1,209 | 1,374 / 1,337 |

| B2 (raw 800) | parity | `none` |
|---|---|---|
| flash, 1 MiB | 650 / 676 | 763 / 782 |
| flash, strided | 287 / 387 | 371 / 747 |
| array, 1 MiB | 392 / 677 | 548 / 803 |
| array, strided | 31 / 308 | 53 / 666 |

B5, 2,000 processes on one disk of 100 MiB/s: 99 / 91 MiB/s, with a peak RSS of 101 / 186 MiB.

B3, 64 processes with 1 MiB calls: not measured on this commit. The earliest figure, at 9b6f608 on a quiet
machine, is 1.92 GB/s written at 0.73 CPU s/GB, and 1.45 GB/s read.

The 16 MiB rows wrote up to 1.215 disk bytes for each user byte, where parity explains 1.07. The rest
was handoff among healthy servers; see [straggler-detection.md](straggler-detection.md).
