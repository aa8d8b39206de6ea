# What made calls wait longer than a lease

On 64 machines the slowest call took 23 s for a loss during a restart and 40 s in a rolling reboot, and reads waited about 20 s after a
power loss on all servers. Each had its own cause.

## A rolling reboot fenced one group again and again

A model in virtual time had 34 servers, 160 ranks, and 16 restarts 3 s apart with 2 s of downtime. Calls that were given a timeout named
the cause: `data on server 5: no answer; last failover: server=4 has restarted`. After a fence, the client pinned *all* members. That waited for the
next server, which was down by then, and whose member then had to be sent again, behind every other client's. By then the one after it was down.

| Variant | Slowest call, s, three seeds |
|---|---|
| No restarts | 7.8, 8.7, 8.4 |
| Before | 20.9, 22.0, 23.2 |
| Split the group into even and odd members at the second fence | 16.4, 27.7, 21.4 |
| The same at the first fence | 17.3, 20.0, 21.1 |
| **Members that are pinned at once get their own group** | 13.9, 13.7, 14.4 |

The first guess was that a wide group is simply exposed to many restarts, but both halves still waited before they split. The chosen variant costs
one more parity unit for each fenced group. The model's first version lost 85% of its throughput, which was only the replay of a log at the model's disk rate.

## Reads waited for scans that they do not need

After a crash, each of 64 servers listed 4,000 recent files at each of 63 peers: about 2 CPU seconds for each server. The scans find lost fragments,
lost size marks, and the ranges to protect. A peer already knew without a search that there are no such fragments, so that question now comes first.

The size is the harder part, since opening a file asks for it. A mark has two copies, so after one undetected rollback the maximum over *all* servers is
right. Only a query that leaves a server out needs the scans. Making the scans cheaper was the alternative, but they would still grow with servers times files.

## The acting owner made 252,000 calls

Each open file asked 63 servers in calls of its own. They now share calls of up to 64 queries.

`bench/measure-many-files OUT 64 4000` measures both changes. With 64 servers on 8 cores, the scans take far longer than on 64 machines. Three alternating runs:

| | 3dca039 | bdc76a6 |
|---|---|---|
| First read after all servers were killed, from their start, s | 19.8, 23.8, 17.1 | 7.8, 8.4, 8.0 |
| CPU time of the busiest server for a degraded read of all files, s | 8.0, 7.7, 6.1 | 4.0, 3.6, 3.6 |
| The same of the median server, s | 3.0, 2.7, 1.5 | 2.8, 2.5, 2.5 |

A file's first load also visits all its descriptors on each holder, to learn how wide a fragment can be. Pages of 128, sized for a reply that they did not fill, became 2,048.
Storing that width in the index would make the load constant, but changes the disk format.

Twenty million fragments of 4 KiB do not fit the machines. Fragments of 48 bytes would, but at 4,000 calls a second they would take 80 minutes to write. The load's cost follows the descriptors
on each survivor, 317,000 for 20 million on 64 servers, so `bench/measure-first-read` used 4 servers and 1.1 million: 367,000 on each. The first read ended 13.1 and 13.7 s after the kill,
against 11.7 and 12.6 s with 10,000 fragments. The index was in memory, and the old page size was not measured.

## A starved server lost its own evidence

With a tenth of its CPU, a server gave up its shard after 21 s or more, and the slowest call took 16 to 32 s. Its log showed why. *Slow* expires 5 s after the last bypass, and a
starved process bypasses in bursts. Once all its flows were bypassed it had no backlog at all, while location records took 14 s. In the simulator it then never gave up. Pending
location records now count as evidence by themselves, one punctual timer no longer cancels a late one, and 3/4 of a lease is enough. A server that gives up also skips the 3 s
in which a stopped one may restart.

## An idle client found the acting owner late

Seed 82002212 failed because a client's first call after a failover waited a whole probe interval on a silent connection. After a lease without a reply, it now probes
after one second. Refreshing the view after each second of silence would also do, but 4,000 queued clients would then ask the metadata service every second.

## Arrays of 40 IOPS are not at their roofline

Sixteen arrays of 10 MiB/s and 40 IOPS wrote 47 MiB/s of 158 with 1 MiB calls. A block trace showed commits of 516 KiB, each with its journal commit and superblock
write, which use up the operations. A commit is limited to what the disk writes in 0.1 s, but its fixed operations take longer than that, so it stays at the minimum. The limit of
the backlog, half a second, has the same feedback.

A trial (`experiments/store/long_commits.patch`) allowed commits of 32 operations' time, at most 0.8 s, and a backlog of 128 chunks while the server is not slow. It wrote 108 MiB/s, and about 115 after a slow disk had given up its shard.
It was not adopted: a straggler at a tenth of a 400 IOPS array is this very disk, its location records would wait behind such commits, and that case was not measured.

## A short partition kept a server away for minutes

`stripeflow check --seed 152 --servers 8 --failure-domains 4` once failed with `replace-server: the cluster is not healthy after 5min: server 2 is rebuilt`. Its logs were lost.
That message comes from the wait *before* the replacement, so the first guess, an inherited `unfit/` record, was wrong. A record also counts only for its own incarnation.

Under load, an unreachable server stayed away for 30 leases, doubled for each earlier absence of the process, even a lease expiry or a drain. The check has a lease of 5 s,
so one earlier absence was enough for its 5 minutes. That this happened in the failed run is an inference. Simulated with that lease and steady reads:

| From the end of the partition to the return, s | Before | After |
|---|---|---|
| First, second and third partition of a process | 150, 306, 600 | 15, 155, 305 |
| The same after one lease expiry | 306, 606, 1205 | 20, 150, 300 |
| The process is restarted | 5 | 5 |

Only absences with a delayed return now count, and an unreachable server makes one attempt after 3 leases. A lasting partition stalls calls once more for that.
The count never decays, so the check can still time out at a process's third partition, at its second absence for crawling, or when absences of several servers overlap.
The full solution is evidence instead of a timer: the absent server would keep listening, and the reporting client would probe it. That was not built.
