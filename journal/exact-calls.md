# Exact calls only

The preload library of [host-engine.md](host-engine.md) also served `write`, `read`, POSIX aio, copies and creates, and
`run` selected ROMIO and a larger gfortran buffer. Independent model-run tests found lost or stale data in each of these; the
entries are in `bugs/`. The library now serves only `pread` and `pwrite`, with one blocking ioctl for each buffer.
That also removes the [overlap of its copy with the transfer](one-rank-copies.md).

## Cost

Seconds for the whole command under `run`, with 4 servers in memory. Three alternating runs on 32 cores with a load average of about 70.

| Command | Before (fe29efb) | After (96c3a6c) |
|---|---|---|
| `pwrite` of 32 x 16 MiB | 1.20; 1.31; 1.31 | 1.48; 1.35; 1.91 |
| `pread` of the same | 0.78; 0.58; 0.73 | 0.80; 0.74; 0.75 |
| `dd bs=16M count=32` | 1.52; 1.25; 1.55 | 2.66; 2.91; 3.14 |
| gfortran, 100 sequential records of 2 MB | 1.48; 1.44; 1.66 | 1.90; 2.14; 2.50 |
| MPI-IO, 4 ranks, 21 MB, collective | 1.47; 1.44; 2.06 | 1.64; 1.58; 1.54 |
| The same, independent and strided | 1.61; 1.91; 1.71 | 5.93; 5.52; 6.80 |
