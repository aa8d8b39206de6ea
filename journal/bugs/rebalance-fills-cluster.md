# A rebalance filled the cluster, and narrowed files

**Found by** model-run tests of the operator's tools and of unmodified programs.

| Symptom | Cause | Fix |
|---|---|---|
| Files with 64 KiB in each MiB grew 16 times, and jobs got `ENOSPC`. | The room was checked for the data alone, but the copy kept only aligned holes of 1 MiB. | A block is written as one list of extents, without the runs of zeros in which the source has a hole, in units of 32 bytes (4 KiB if one side is local). `cp` and drains share that code. |
| Servers went from 69% to 100% full. | Each of eight concurrent copies could take half of the free space. | `FileMover` counts each copy until a snapshot shows that its original is freed. A move that would fit only without the others waits. |
| Files went from 8 servers to 3. | The placement left out the servers that were short of space, and the mover compared only balance and domains. | The mover refuses a lower stripe count, unless fewer servers take new files. |

**Options for the holes.** Copying the exact extents needs two queries of every server for each extent, so a file of small records would take hours. Dropping all short runs of zeros would split the extents of dense files.
The first fix asked once for each block of 4 MiB, and dropped all zeros of a block with a hole. A second model-run test showed that one hole beside many written zeros then made rebuilds 3 to 7 times as long.
The copy now asks for the first eight holes of a block, and drops all zeros only after those. The answers affect only the space: every byte that is not zero is written either way.

**Cost.** One to eight queries of the source's servers for each block that has 32 aligned zeros. A file of records below 32 bytes can still grow, to 32 or 64 bytes for each record; its descriptors take as much.

**Remaining.** In one run on a loaded host, the fullest server reached 88%, where half of the free space is 85%. No write failed. The job's own deleted checkpoints may account for that; it was not traced.

**Tests.** `CopySpaceTest`.
