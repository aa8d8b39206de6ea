# 512 servers on 107 machines, nearly full

## Questions

One host has neither the cores for 512 servers and 20,000 ranks, nor a power supply to cut.

1. Does a checkpoint of 20,000 ranks that fills the cluster to 90% succeed with eight servers on each host, and so with pools?
2. Does it through a slow disk, a lost host and a power loss of all storage and metadata hosts, with every byte verified?
3. With one client held to half a core, do the others restart within 1.3 times the limit, and does every mount stay below 1.2 GiB?

The smallest cluster for them has the target's 64 storage hosts, 3 metadata hosts, and the 40 clients that saturate the disks.

## Method

The machines are those of [the earlier run](machines-after-0.5.0.md#method). Each storage host runs eight servers of 928 MiB, which share its two cores with the network tunnel, and its one disk of 50 MiB/s.
A slow disk therefore slows all eight, and a server has about an eighth of a core. Settings are the defaults, and the servers form two pools.

20,000 ranks write a file each in 1 MiB calls, with `stripeflow bench` under `run`. A first checkpoint of 160,000 MiB fills the cluster to 44%, and a second one of 168,000 or 170,000 MiB to 91 or 92%. Their limits are 50 and 53 s.
A lost host is cut off and stays down. A power loss hits all other storage and metadata hosts in mid-run, and they start 15 s later. Each figure is one run, on a new cluster for each commit. Each restart that ended verified every byte.

## Results

| Commit | Faults | Checkpoint, s | Slowest call, s | Restart, s | Slowest call, s |
|---|---|--:|--:|--:|--:|
| 5b078812 | None, first checkpoint | 60 | 15 | 55 | 39 |
| | One host's disk drops to a tenth | 64 | 15 | 66 | 41 |
| | A host was lost earlier; a power loss | **`ENOSPC`** | | **Not begun after 3 minutes** | |
| With 21b3eaf2 | None, first checkpoint | 61 | 17 | 56 | 35 |
| | One client at half a core | | | 56 | 43 |
| | A lost host, then a power loss | 203 | 160 | **`EIO` after 10 minutes** | |
| a3829981 | One client at half a core, first checkpoint | 60 | 18 | 55 | 43 |
| | A disk at a fifth for 32 s, a lost host, then a power loss | 172 | 126 | 88, after a wait of about 150 | 44 |
| | The first checkpoint, read after that | | | 65 | 47 |

1. **Without a fault,** 512 servers take 1.2 times the limit to write and 1.1 times to read. The slowest open takes 8 to 12 s.
2. **The three faults together failed the job twice,** with [full delegates](bugs/delegates-fill-after-power-loss.md) and then with [scans that outlasted the timeout](bugs/scans-under-load-outlast-restart.md). With both fixed, no call failed.
   The scans then ended after about 4 minutes instead of over 12. The two changes of the scan were not timed apart. They still saturate these hosts, and beside the lost host the restart's first `open` waits for them.
3. **The client at half a core,** mount and ranks together, ended with the others, at 1.1 times the limit. Its mount used 19.4 s of CPU time, against 22.1 s without the cap. No mount exceeded 1,188 MiB in the last cluster.

Seven of the slow host's servers gave up their shards near the end of the checkpoint. After the disk had recovered, protection returned in 5 minutes: 60 s of scans, and then about 30 files a second.

One attempt was lost to the benchmark itself. It removes the previous checkpoint from one host, at 12 files a second here, so the other hosts gave up on joining. A single `unlink` took 18 ms, and `stripeflow rm -r` removed the remaining 14,000 files in 2.5 s. That gap was not examined.

Not run: `parity2`, one slow disk among a host's eight, and the end of the repairs and of the lost host's rebuild after the power loss.
