# Starting a cluster on one host

## Problem

Tests start dozens of clusters at once and kill their processes at will. A port collision or a signal
to the wrong process would look like a fault of the file system.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Ports of etcd and `meta` | Binding port 0 and closing it: another cluster, or any outgoing connection, can take the port first, also during a restart. | A random port below the ephemeral range, bound exclusively and only then marked `SO_REUSEADDR`. The child can bind it, and a second `cluster up` cannot. Servers use port 0 and publish their address. |
| Is a process running? | The pid alone: it is reused. A lock that the daemon inherits: it identifies no process to signal. | Pid, start time, boot id and the directory's inode, checked again after `pidfd_open`. The inode keeps `cluster down` in a copied directory from stopping the original. |
| When is it gone? | State `Z`: the main thread becomes a zombie while other threads still hold the disk's lock. | State `Z` with one thread. |
| `kill -9`, then `cluster up` at once | Deciding once what to start: the dying process still counts as running. | The readiness loop starts any process that it has not started yet. |
| Where is the configuration? | One cluster file, expanded at each start: a second format, and edits to a process's settings are lost. | The processes' own files, the same that `cluster init` writes for several hosts. |
| Supervision | A supervisor process would restart what a fault test has killed. | None. Sites use systemd. |

The first version checked a restarting cluster's ports with `SO_REUSEADDR`, and did not hold them. With
many clusters on the host, one test failed with `EADDRINUSE`; 81 restart cycles did not reproduce it.
The one race found by reading is that this check cannot see another cluster's reservation. Each
reservation now also binds an abstract socket name for its port, and a restart holds its ports too.

## Figures

On a shared, busy 32-core machine, one run each: `cluster up` took 0.75 s with 4 servers, and 1.7 s with
64 servers on tmpfs; `cluster down` took 0.9 s for the 64.

## Command-line parsing

CLI11 is header-only and slow to compile, and the client library reads `client.toml` without needing
it. Commands therefore declare their options in an `OptionSet`, which serves flags, TOML keys, `--help`
and the manual pages; one file includes CLI11. Operands bypass CLI11, because version 2.1 splits an
argument such as `[a,b]` into a list.

## Naming the slow server

Wrong guess: that a slow server shows as a long queue. With one of six 40 MiB/s disks capped at 4 MiB/s,
the first rule (queue delay over 4 times the median) named nobody: the slow server reported a delay of
0 and its peers 60 to 240 ms, because clients had already handed off about 88% of its writes. `top`
and `cluster status` now compare two samples, and name a server whose writes are mostly handed off, or
whose service rate is under a quarter of the median while it moves data.

That rule has since been replaced: a server now [detects its own slowness](straggler-detection.md), and
the commands only show it.

## A restarted etcd member was gone

`FailoverTest.AnyEtcdMemberMayBePausedOrKilled` failed once in a full test run: after the third member
was killed, two members refused connections for a minute, so one that had been restarted was no longer
running. Its log was not kept, so the cause is not proven. There were two candidates.

| Candidate | Evidence |
|---|---|
| etcd exited by itself after SIGKILL | None in 276 further test runs, nor in 2,030 cycles of pause, kill and restart on eight clusters at once. |
| Its port was taken while it was down | Possible by construction: nothing held the port. Any other cluster could draw it, and on a host with a wider `ip_local_port_range` so could any outgoing connection. |

Running the tests serially hid the second for the tests only. Holding the ports needs a process that
outlives all others, which a local cluster does not have. So each cluster now draws its own address in
127.0.0.0/8, where nothing else binds and no connection originates. That also made the exclusive binds
and the abstract socket names above unnecessary, and the tests run in parallel again.

## Processes that a test leaves

Each test cluster had a watchdog that ran `cluster down` once the test was gone. It was a child of the
test, so a kill of the test's process tree took it too, and it knew only the processes in the cluster's
files. A PID namespace would need privileges. Now one detached reaper for each test process kills
everything that has inherited a marker in its environment, and `ReaperTest` kills a test to show it.
