# `open` with `O_EXCL` under `run` returned another process's file

**Found by** an independent model-run test of the clients.

**Symptom.** 2 of about 1,300 records were lost when a new name was renamed and created again before the `open` returned.

**Cause.** To create files outside the directory's lock, the library used two opens with an ioctl between them. The second
had no `O_EXCL`.

**Fix.** [That mechanism](../parallel-creates.md) is deleted. It also raised no `IN_CREATE` event.

**Cost.** Each host creates the files of one directory one at a time. When the mechanism was added, the slowest of 600 opens
on 12 hosts took 6 to 8 s without it and about 1 s with it.

**Test.** `CreateTest.ConcurrentOpensCreateTheirFilesInTheKernel`
