# Straggler detection

**Problem.** A slow server must be found within about a second, also by a process in its first call,
and a healthy one must never be flagged: a false positive shrinks parity groups, leaves data to be
pulled back, and adds fetches that slow down other servers.

Unless stated otherwise, figures are single runs on a busy shared 32-core machine: 16 loop disks
capped at 50 MiB/s, 256 processes, 4 MiB calls, parity, and one disk or link that drops to 5 MiB/s.
The roofline of a healthy write is 742 MiB/s.

## Decision: the slow server detects itself

Three alternating runs with a slow disk from second 2 of an 11 s phase; MiB/s, against a healthy 729
(write) and 789 (restart). The two commits differ in other changes too.

| Design | Write | Slowest call | Restart | Slowest call |
|---|---|--:|---|--:|
| Each client compares reports, with probes (62c15a6) | 634, 657, 628 | 8.0 to 8.3 s | 705, 696, 700 | 5.8 to 7.8 s |
| The server compares itself with its peers (1c7f2f6) | 668, 633, 644 | 3.3 to 3.8 s | 738, 732, 735 | 2.2 to 2.5 s |

In this setup the write gain is within the noise. The first design had given 71% in 7 s phases, and
I expected that again; I do not know why it gave 87% here. The clear gains are the restart, the slowest
call, a slow link (write 53% before, 94% now, single runs), and scale: on separate machines the
write went from 71% (64 servers, 4,000 processes) to 96% (32 servers, 2,000 processes).

[Handoff](write-handoff.md) has all results. The first design is described below. It was removed,
because the second wins or ties wherever a server is slow, and has less client code. It has a cost
on 64 machines, which is described below.

**Why the first design could not be tuned.** Every client had to confirm the slowdown by itself, from
several fresh reports of the home and of five peers. That takes probes, and 4,000 waiting clients that
probe one server slow it down. So probes were limited, confirmation took 3 s, and some clients never
confirmed: once the others had left, the home's queue looked short to them, which restarted their
confirmation. That is the likely cause of the late ranks on 64 machines (median 52 s, last 76 s); it
was not reproduced in isolation, but the tail is gone with the design. I did not measure the two
commits that limited the probes separately, because the probes themselves are gone.

The server has what the clients lacked: a continuous measurement, one state for all clients, and the
queue itself. It lacks only the peers' rate.

| Source of the peers' rate | Verdict |
|---|---|
| Clients pass on what they have seen | Not built. In a job's first call they have seen nothing, and their second call comes only after the slow server has finished the first. |
| The metadata service aggregates heartbeats | Not built. It adds a second of delay, and each of several services sees only some servers. |
| The server pings seven peers while it has a queue | Chosen. 35 small messages a second, whatever the number of clients. |

**Only the excess moves.** The server keeps what it can serve within its peers' delay. If bypassing
overloads the peers, their delay rises and the server keeps more, so a false positive is cheap.

**The admitted flows move too.** A server lends up to 56 MiB, or 500 ms of its healthy disk, which is
5 to 11 s at a tenth. Those flows are bypassed even if their data is already queued at the disk. The
disk then writes duplicates for that long, which costs a tenth of one server's share.

### Measuring the rate

| Estimator | Problem |
|---|---|
| Exponential decay, with the current wait added to the busy time | In a stall it falls only as 1/t: to a quarter after 1.5 s. |
| The bytes of the last 400 ms | A slow disk may commit only every 2 s, so the rate would alternate between 0 and high. |
| Each completion counts with the busy time before it, and the current wait bounds the rate | Chosen. |

### What went wrong

| Observation | Cause | Change | After |
|---|---|---|---|
| Slow link, write: the last ranks had not finished after a minute | The granted pool sat in the clients' socket buffers. Hundreds of connections overflowed the link's queue, and location records waited in retransmission timeouts. | The server resets connections with data in transit, and then keeps at most 50 ms of data on the link. (Measured together.) | 93%, slowest call 2.8 s |
| Slow link, restart on 32 machines: 36%, 54 s calls, 300 MB of socket memory, failed lease renewals | A socket accepts a whole flow, so the server saw no backlog. | While sampled chunks arrive late, a chunk is load until TCP has delivered it. | 92% there; here 90%, slowest call 10 s |
| That 10 s call | Samples take up to 0.5 s to agree, and about 100 untracked connections had filled by then. | Every connection with undelivered data is reset, not only those with a flow. | 93%, 3.2 s |
| The home kept almost nothing (simulator) | Calls arrive in waves, so the peers' delay alternated between 0 and 400 ms, and it was not refreshed while the home was idle. | A decaying maximum, refreshed while slow. | It keeps its share |
| Still slow 6 s after a link had recovered (simulator) | The 50 ms limit stayed, and batches that small keep the rate below 70%. | The limit applies only while most buffers are in transit. | Recovers |
| One healthy restart in eight reconstructed 1.2 MB (simulator) | One server delivered 12 to 23% of its peers' rate for 0.3 s, probably in a prefetch trial. | Confirmation of 400 ms instead of 300. | None in eight |
| 64 servers: a few calls took 14 to 21 s | They fell back on the home, behind 28 s of duplicates. For writes, one delegate had missed a probe. For reads, a reconstruction had failed; the reason was not caught. | Four delegates are tried. Parity is awaited for half of the home's delay, and a reconstruction without extra fetches is always taken. | Slowest call 5.9 to 6.8 s, against 5.6 to 6.4 s when healthy |
| After a slow-link write on 32 machines, the server missed status requests | It pulled its data back with 128 concurrent fetches. | 4 fetches. | Not measured again |
| Slow from the start: no progress for 5 s in 7 of 16 runs (simulator) | The store took the small commits of location records as a reason to write zeros ahead. | No zeros below 1 MiB/s. Bounding them to 1 s of the rate was not enough. | 0 of 16 |
| A link at a fifth was not detected within 2 s (simulator, one schedule) | Its measured rate varied between 12 and 35%, which restarted the confirmation at 25%. | A third threshold: 35% for 1 s. Its false positives on separate machines were not measured. | Detected |
| Recovery went unnoticed for 8 s (simulator) | Trials were spaced by 20 times a flow's time at a rate measured during congestion. | At most 2 s apart. | Within 6 s on 8 seeds |

**Time to detection**, until `cluster status` said so, in single runs: a slow disk 1.4 s (write) and 0.6 s
(restart); a slow link 0.9 s and 2.6 s. A starved CPU takes 2 to 4 s in the simulator, because the
detector's own timer runs late. A disk's 400 ms window and 400 ms confirmation account for most of it.

**Cost when healthy.** Three alternating runs: write 728, 729, 730 with avoidance and 729, 720, 728
without; restart 789, 794, 795 and 789, 789, 788. Nothing was bypassed.

Rejected without building: limiting granted but unreceived bytes at all times, which would throttle a
healthy server whose clients wake slowly.

One of six healthy 64-server writes handed off 2.2%, with the 300 ms confirmation, while other
programs held the machine at a load average above 400. The servers may well have been starved then.

### False positives on 64 machines

With 64 two-core servers and 4,000 processes (05e39dc), six to eight servers with weak or stolen CPUs
called themselves slow in healthy checkpoints. 1.7 to 4% of the bytes were handed off, with 27,000 to
150,000 retries, and the write gave 5,485 to 5,791 MiB/s against 5,925 with the first design. That is
a cost of 2 to 7%, against a target of 1%. On 32 machines with 2,000 processes nothing was bypassed.

We first blamed weak CPUs. But with avoidance off the same machines wrote 5,983, and all 64 served 89 to
115 MiB/s: no server was slow. The flagged ones reported 2 to 8 MiB/s with empty queues. A server that is
flagged in the connection storm has most buffers in transit, so it takes its link for the limit and admits
only 50 ms of work. When one flow takes about that long, less work gives a lower rate, which admits less
work, and the server never recovers. The limit is now a quarter of the peers' delay, and at least 50 ms.

| Healthy write, 64 machines | Runs | MiB/s | Handed off | Flagged in mid-run |
|---|--:|--:|--:|--:|
| Fixed 50 ms | 4 | 5,485 to 5,805 | 1.7 to 4% | 6 to 8, where sampled |
| A quarter of the peers' delay | 1 | 5,924 | 0.5% | 0 |
| Avoidance off | 1 | 5,983 | | |

The runs did not alternate. With the new limit, a write with a slow disk and then a slow link gave 5,843.
A restart with a slow link was not repeated on machines.

**Open: a rate is only a capacity when the server is saturated.** With three disks at a tenth (05e39dc),
one of them was never flagged. It held a 26 s queue and set the pace, so its peers' rates fell to 18 MiB/s
against its 10, and 16 other servers were flagged. The write was stopped at about a fifth of its speed. A
restart with one slow disk, begun during re-protection, had 12 servers flagged and gave 2,230 MiB/s.
Next: compare with the peers' recent saturated rate.

## The first design: detection in each client

Replies carried delay and rate. A server was slow below 45% of the median rate, with a queue, in
consecutive reports. The signal and most lessons carry over. The drop came after 1.5 s of 7.

### Signals considered

| Signal | Verdict |
|---|---|
| Latency seen by the client, with AIMD on the kept share | Not built. A rank makes about 20 calls, too few to converge. |
| Queue delay alone | Rejected. Every call waits for every server, so all queued calls collect at whichever server is marginally slowest: 3,900 against a median of 1,200 queued flows at rates of 204 and 230 MiB/s (64 virtual machines). |
| Service rate under backlog, with a queue | Chosen. Equal servers have equal rates whatever their queues. |

### False positives, in the order found

| Observation | Cause | Change | After |
|---|---|---|---|
| 12.5% of a healthy run handed off (8 MiB calls); write 586, restart 238 MiB/s | In the first second, equal servers reported 2 to 16 MiB/s. Clients also compared a new report with others from before the queues formed. | A server reports no rate before 0.75 s of saturation. Only reports of the last 500 ms are compared. The rate decays over 0.5 s, not 0.3 s. (Measured together with the failover change below.) | 0 to 1.2% handed off; write 716, restart 643 |
| 2,601 failovers and 16% parity in a healthy run | A holder was replaced after 3 times the mean commit latency, which the start of a run always exceeds. Each replacement split a group. | Probe first; a holder that answers keeps the work. | 0 failovers; 7.0 to 8.6% parity |
| A healthy server reported 458 of 1,950 KiB/s after an idle period (simulator) | The rate's sums decayed while idle, so the rate read almost 0 until the first commit. | They decay only with busy time. | Not measured alone |
| 64 virtual machines, 4,000 processes: 3.7% handed off; restart 2,520 against 5,120 MiB/s without avoidance | Single low reports flagged servers; the member fetches then lowered others' rates. | Reports must stay slow for the median delay (0.5 to 5 s). Reconstruction must pay. | Restart 3,200 to 3,600: better, but not solved by this change |
| The same run after that change | Suspected: all 4,000 calls wait at one server and probe it, which slows a weak CPU further. | Flows probe only a very slow or overdue home; rates of 20 to 45% are confirmed for up to 15 s. | No false positive, but detection took 3 s |

Wrong guess: that one report from each server would be enough. It is, on 16 servers after the first
second; it is not with 4,000 processes.

### False negatives

| Observation | Cause | Change | After |
|---|---|---|---|
| Restart with a slow disk: 100 MiB/s, maximum latency 32 s (1 MiB calls) | Cancelled reads left the reported load while the disk still worked on them, so the server looked idle and got more. | Their buffers count until released; granted reads are limited to 500 ms of the disk; fallback reads use flows, which are counted. | 763 MiB/s, maximum 1.5 s |
| A few flows waited 8 s on a flagged home (8 MiB calls; 484 MiB/s) | Once a call's other flows had ended, nothing refreshed the median, so the last flow was never overdue. | The last flows of a slice ask for reports. | 656 MiB/s, maximum 4.9 s |
| A recovered disk was bypassed forever (simulator) | A bypassed server is never saturated, so its low rate stayed. | The rate is at least that measured under any load, and an idle slow server gets a trial flow. | No handoff 6 s after recovery |

### Cost in a healthy cluster

Three alternating runs, 4 MiB calls, 5 GiB:

| Avoidance | Write MiB/s | Restart MiB/s | Client CPU s, write | Client CPU s, restart |
|---|---|---|---|---|
| On | 714, 725, 729 | 780, 769, 778 | 9.6, 9.7, 10.2 | 6.3, 6.5, 6.9 |
| Off | 725, 729, 730 | 779, 780, 768 | 9.0, 8.3, 8.9 | 5.0, 5.1, 5.3 |

The medians differ by 0.5% and 0.1%. The extra CPU time is that of the waiting flows' checks and
probes.
