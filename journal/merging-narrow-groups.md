# Narrow groups are merged late, and from their parity

## Problem

A gfortran checkpoint is a series of 128 KiB writes, each with its own group: 50% of parity. After each record the program overwrites a 4-byte length.
That overlap asked for a pass one second after the last write, and the pass found that wider groups would save a quarter of the window. It then read every
member. On real processes, 281 MiB of checkpoint caused 292 MiB of reads, and four of six restarts that began at once ran at half of their rate.

## Changes, each by itself

The figures are from the simulator (`GroupMergeTest`): 9 servers, 4 MiB in calls of two stripe units, and a 4-byte overwrite after each 32 calls.

| | Disk reads while a client reads on and off | Disk reads of the merge, for each byte of the file | Parity afterwards |
|---|---|--:|--:|
| Before | The whole merge | 1.00 | 13.1% |
| A window with under 1% of dead bytes waits for a minute of idleness, or a disk that is 3/4 full | None for the merge | | 50% until then |
| The new holder reads the old parity | | 0.53 | 14.7% |

A checkpoint that is deleted before the cluster idles is never merged, which saves the whole pass. The cost is that it takes 1.5 times its size for longer.

## Choices

- **A separate queue** (`MergeQueue`), not another kind of job. The job queue runs 64 requests at once, so that a returning client would again find a burst in flight.
- **Whole groups pack worse than members**, since a group of two full units and a small one takes three of the slots. A set of groups is used only if it is within
  8% of the ideal space; otherwise the next pass would find it wasteful and read everything after all. With unaligned calls on 8 servers that fails, so they
  still read the members. By arithmetic it holds from about 16 servers.
- **The holder trusts no plan.** It uses a fetched parity only if the checksum matches and all its members are in the new group, and reads the members that remain.

## Not built

Groups that span the files of one host would lift the ceiling of 66% for calls of 128 KiB, and make this merge unnecessary. But a group is keyed by one file in every
index, listing, scan and pass, and a deletion frees a file's groups without asking anyone. A shared group would have to outlive that deletion, or be rebuilt first.
