# The stalls that 16 KiB segments hid

## Problem

About 1% of one client's 16 MiB reads stalled for 120 ms on loopback. `TCP_MAXSEG` of 16 KiB removed the
stalls, at 12% more server CPU ([server-roofline.md](server-roofline.md)). The explanation in
[client-threads.md](client-threads.md), a window below one segment, was a guess from the kernel's count
of zero windows. **It was wrong.**

## Evidence

One process, 16 servers on memory-backed storage, three reads of 1 GiB in each variant; busy machine,
whose default congestion control is BBR.

| Segments | Variant | Slowest call of each run, ms | Zero windows |
|---|---|---|--:|
| 16 KiB | BBR | 21, 15, 20 | 1,897 |
| 64 KiB | BBR | 56, 127, 19 | 9,591 |
| 64 KiB | CUBIC | 15, 15, 15 | 15,739 |
| 64 KiB | BBR, `SO_RCVBUF` of 2 MB | 13, 17, 13 | 0 |

CUBIC has the most zero windows and no stall. `ss --info` during a stall shows an open window, unsent
data, and a pacing rate of 11 MB/s on a path with a round trip of 10 µs:

```
bbr mss:65483 bbr:(bw:73659128bps,mrtt:0.01) lastsnd:36 pacing_rate 91153176bps notsent:131208 snd_wnd:695296
```

So the sender waits for BBR's pacing timer. The last row suggests where the low estimate comes from: while
a young connection's window is closed, BBR measures how often the receiver is scheduled, not the link.

## Decision

Sockets on a loopback address use Reno, which does not pace and which needs no privilege, and full
segments. [network-threads.md](network-threads.md) has what that gains.

Other sockets keep the site's algorithm and the 16 KiB limit, which has no effect at an MTU of 9,000 bytes
or less. Replacing BBR there was not measured, and it may handle incast better. A fixed `SO_RCVBUF` was
rejected because it disables autotuning and `net.core.rmem_max` usually limits it to 208 KiB.

The limit was [removed later](packets-of-small-writes.md).
