# Restarts of thousands of readers from arrays

## Readers in the writers' order

The store sorted its reads in log order, but saw only the 896 oldest flows, because a flow took a buffer first. Of 4,000
neighbours it knew a fifth. A small read now waits in the store without a buffer, and takes one when its data is in the cache.
It is overdue only after two passes over the queue, where 500 ms had broken the sweep.

In the virtual-time model, 4,000 readers of 20 times the cache reach 99% of an array. With a limit that appears after the start
they reached 91%, and 96% once the flows that were already queued for buffers went back to the store. On flash, 3,040 readers
reach 100% and read 1.000 times their bytes.

## Other readers

| Layout | Cost to the write | Verdict |
|---|---|---|
| Write each file's units in place | 14 of 100 MiB/s ([log-store.md](log-store.md)) | Rejected |
| A larger stripe | None, but a call touches fewer servers, which widens its parity | Left to the user |
| Rewrite file after file when idle | None | Not built: its reads never merge, and no segment dies before the end, so it needs twice the space |
| **Follow the log, and move each fragment with the rest of its aligned 256 KiB** | At most 2 MiB ahead of a first write | Chosen |

Runs are aligned so that a reader misses on all servers in the same call, and misses are served in arrival order, so all
servers load the same readers' runs at about the same time. The cache then holds a few hundred readers' runs, not all. A server
that gets too far ahead loads single units, which slows it down without a timer. In the model, with one server at 90 MiB/s,
100 to 4,000 readers get 81 MiB/s or more.

## What went wrong

- With a 1 ms idle time, the simulator found that each interrupted attempt left a read behind, until a slow disk had minutes
  of them. An attempt now starts only on a disk without requests.
- The first runs had 320 KiB, to leave a fifth of the operations spare. On 64 virtual machines a disk operation is at most
  256 KiB, so each run took two: 3,040 readers got 37% of raw, and read 1.28 times their bytes. A read within a run also got its
  priority only if the client had flagged it as sequential.
- The rewrite started after 2 s, in the gap between a checkpoint and its restart, and the restart in the writers' order then got
  61% on those machines. It now starts after 10 s.
- On three loop devices of a saturated host, with 80% full logs and runs of 320 KiB, 3,040 readers got 55% and 4,000 got 72%.

The last three results precede the corrections. A reader that ends within a run wastes the rest of it, which costs a
checkpoint of 12 calls for each rank about a tenth.
