# Write-behind

## Problem

A durable write costs about 1 ms even on memory-backed servers, so one process that writes 8 KiB at a
time gets 7 MiB/s through any interface. Only batching helps, and batching moves errors to `close`,
which gfortran, netCDF and MPI-IO ignore. So it is off by default, and `stripeflow run` reports the
errors that the program drops.

## Where the buffer lives

| Option | Verdict |
|---|---|
| The kernel's write-back cache | Not built. It writes whole pages, so two hosts that share a page overwrite each other, and it trusts a cached size. |
| In the preload library | Not built. The buffer is lost at `_exit`, `exec` or a kill, and is invisible to `fstat`, stdio and other processes, so each of those needs an interposer. |
| **In the mount**; the library sends writes below 512 KiB there | Chosen. The kernel already tells the mount of every `close`, exit, `fsync` and unlock. It costs a FUSE round trip for each write. |

## Result

One process, 16 memory-backed servers with parity, quiet machine, three runs:

| Call size | Durable, MiB/s | Write-behind, MiB/s | Median latency, durable | Write-behind |
|---|---|---|---|---|
| 8 KiB | 6 to 7 | 82 to 103 | 1,016 to 1,180 us | 46 to 56 us |
| 47,008 B | 28 to 38 | 212 to 244 | 1,147 to 1,540 us | 117 to 135 us |

The FUSE round trip is now the limit.

## Mistakes

- At first a failed batch was only remembered in the mount, and the library's next large write
  succeeded, leaving a hole before acknowledged-looking data. The test that runs through both
  interfaces caught it. A failure now keeps the shared flag set that makes the library ask the mount.
- One budget for all files lets a file on a dead server block every writer. A file that has nothing
  buffered now writes synchronously when the budget is used up, and waits only for its own batches.
