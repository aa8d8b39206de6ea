# Straggler detection

**Problem.** A client must find a slow server from replies alone, also in its first call, and must
never flag a healthy one: a false positive shrinks parity groups, leaves data to be pulled back, and
adds fetches that slow down other servers.

Unless stated otherwise, figures are single runs on a busy shared 32-core machine: 16 loop disks
capped at 50 MiB/s, 256 processes, parity, one disk dropping to 5 MiB/s after 1.5 s. The roofline of
a healthy write is 742 MiB/s at 4 MiB calls.

## Signals considered

| Signal | Verdict |
|---|---|
| Latency seen by the client, with AIMD on the kept share | Not built. A rank makes about 20 calls, too few to converge. |
| Queue delay alone | Rejected. Every call waits for every server, so all queued calls collect at whichever server is marginally slowest: 3,900 against a median of 1,200 queued flows at rates of 204 and 230 MiB/s (64 virtual machines). |
| Service rate under backlog, with a queue | Chosen. Equal servers have equal rates whatever their queues. |

## False positives, in the order found

| Observation | Cause | Change | After |
|---|---|---|---|
| 12.5% of a healthy run handed off (8 MiB calls); write 586, restart 238 MiB/s | In the first second, equal servers reported 2 to 16 MiB/s. Clients also compared a new report with others from before the queues formed. | A server reports no rate before 0.75 s of saturation. Only reports of the last 500 ms are compared. The rate decays over 0.5 s, not 0.3 s. (Measured together with the failover change below.) | 0 to 1.2% handed off; write 716, restart 643 |
| 2,601 failovers and 16% parity in a healthy run | A holder was replaced after 3 times the mean commit latency, which the start of a run always exceeds. Each replacement split a group. | Probe first; a holder that answers keeps the work. | 0 failovers; 7.0 to 8.6% parity |
| A healthy server reported 458 of 1,950 KiB/s after an idle period (simulator) | The rate's sums decayed while idle, so the rate read almost 0 until the first commit. | They decay only with busy time. | Not measured alone |
| 64 virtual machines, 4,000 processes: 3.7% handed off; restart 2,520 against 5,120 MiB/s without avoidance | Single low reports flagged servers; the member fetches then lowered others' rates. | Reports must stay slow for the median delay (0.5 to 5 s). Reconstruction must pay. | Restart 3,200 to 3,600: better, but not solved by this change |
| The same run after that change | Suspected: all 4,000 calls wait at one server and probe it, which slows a weak CPU further. | Flows probe only a very slow or overdue home; rates of 20 to 45% are confirmed for up to 15 s. | See `docs/performance.md` |

Wrong guess: that one report from each server would be enough. It is, on 16 servers after the first
second; it is not with 4,000 processes.

## False negatives

| Observation | Cause | Change | After |
|---|---|---|---|
| Restart with a slow disk: 100 MiB/s, maximum latency 32 s (1 MiB calls) | Cancelled reads left the reported load while the disk still worked on them, so the server looked idle and got more. | Their buffers count until released; granted reads are limited to 500 ms of the disk; fallback reads use flows, which are counted. | 763 MiB/s, maximum 1.5 s |
| A few flows waited 8 s on a flagged home (8 MiB calls; 484 MiB/s) | Once a call's other flows had ended, nothing refreshed the median, so the last flow was never overdue. | The last flows of a slice ask for reports. | 656 MiB/s, maximum 4.9 s |
| A recovered disk was bypassed forever (simulator) | A bypassed server is never saturated, so its low rate stayed. | The rate is at least that measured under any load, and an idle slow server gets a trial flow. | No handoff 6 s after recovery |

## Cost in a healthy cluster

Three alternating runs, 4 MiB calls, 5 GiB:

| Avoidance | Write MiB/s | Restart MiB/s | Client CPU s, write | Client CPU s, restart |
|---|---|---|---|---|
| On | 714, 725, 729 | 780, 769, 778 | 9.6, 9.7, 10.2 | 6.3, 6.5, 6.9 |
| Off | 725, 729, 730 | 779, 780, 768 | 9.0, 8.3, 8.9 | 5.0, 5.1, 5.3 |

The medians differ by 0.5% and 0.1%. The extra CPU time is that of the waiting flows' checks and
probes.
