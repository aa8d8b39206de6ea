# Release 0.5.0 on 107 machines

## Questions

One host cannot answer these. Its 32 cores saturate before 64 disks do, its round trips take microseconds, and it has no silent peers.

1. With round trips of 3 ms, do commit records and concurrent creates bring 4,000 ranks back to the rate of 0.3.0, and how long do their opens take?
2. Does the failover timeout of 3 s fire on saturated machines that are healthy? How long does a destroyed host delay a checkpoint?
3. Do 256 servers in pools, 20,000 ranks and 100,000 files keep that rate? Does a slow etcd disk matter?
4. Does `parity2` fail no call when two hosts are destroyed at once?
5. Did the fixes on loop devices cure the restart from arrays, which four machines never reproduced?

The smallest cluster for them has 64 storage hosts, the width of a file, and enough clients to saturate their disks: 40. Nine machines rehearse the scripts first.

A second cluster asks whether the fixes below, and those of [the opens](parallel-creates.md), hold on machines: the slowest call of 20,000 ranks after a loss, the removal of 100,000 files, and a slow etcd
without that removal. It adds the cases that the first left out: two losses during a restart, and 512 servers.
