# Telling a user why a job was slow

## Problem

In a model-run trial of a climate lab's programs, `fwrite` got 3% of the disks' rate, and nothing said why: `top` needs the cluster key, and shows no call sizes.
Shell commands had also used up the user's ten metric series, so a batch job got none.

## Where to count

| Option | Verdict |
|---|---|
| In the preload library | Not built. It sees neither C streams nor static programs. |
| In the mount, for each open file | Not built. Reads from leased blocks never reach the file's shard. |
| **In the mount, for each thread** | Chosen. The mount adds the threads up once a second, and sends the sum in its last message to `run`, where an older `run` ignores it. |

The waits of 64 ranks add up to more than the job's time, and the sum does not say whether I/O was the limit. So the summary shows, for each second, the longest wait of one thread.
The advice uses the mean size of the writes, not the median: gfortran surrounds each large record with writes of 4 bytes.

## Larger buffers

glibc ignores the size in `setvbuf` unless it gets a buffer, and never frees a caller's. So the library allocates one and clears the stream's flag for that.
It is opt-in, because output appears later, and gfortran's buffer can [hold stale records](exact-calls.md).

MiB/s of one process on 16 disks of 100 MiB/s, from three runs on a busy machine:

| Program | Default | `--buffer-size 4MiB` |
|---|---|---|
| `fwrite` of 100 bytes | below 1 | 123, 114, 115 |
| gfortran, 40 kB records | 5, 5, 5 | 67, 70, 81 |

## Cost, counted

Each request takes two more mutexes on each shard that it passes, and each read or write a third. The mount reads the ancestors of a thread that only transfers data once, beside its first call.

## Tests

`tests/mount/programs/summary_test.cc`, `JobAdviceTest` and `LoadTableTest`.
