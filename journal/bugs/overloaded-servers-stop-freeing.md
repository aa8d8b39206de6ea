# Overloaded servers with nearly full disks stopped freeing space

**Found by** running `OverloadedServersTest.OverwriteOfNearlyFullDisksKeepsMakingProgress` with other seeds. In 8 of 19, no call ended for 45 s or more, and at worst for 134 s.

**Causes.** Once the disks are full, only passes make progress. A pass takes about 10 s there, since each of its steps waits for a paused server. Two things stopped them:

1. A nearly full server asks its peers for their space every second, with a timeout of 2 s. A call that timed out on a silent connection closed it, and so failed all other calls on it. Nearly every pass failed that way: over 3,000 jobs in a run of 105 s.
2. Writes that wait for space for 30 s count as failed, and each home asked for one pass over all of them. That request locks the whole file and goes first, so the passes ran one at a time.

**Fix.** A connection with other calls is closed only after 10 s of silence. The home asks for each region separately.

| Simulator, 36 seeds | Seeds with a gap of 45 s | Longest gaps, s |
|---|--:|--:|
| The first fix | 2 | 41, 39, 26 in the others |
| Both | 0 | 31, 17, 13 |
| Both, and a writer does not split a group while several of its possible holders answer | 0 | 14, 13, 13 |

Forty further seeds had no gap above 26 s.

**A wrong guess.** We first blamed that splitting: when all disks are full, it continues down to mirrors, which take the freed space. Without the two fixes, ending it still left 6 of 12 seeds failing.
It was not kept, because the client cannot tell a holder that is freeing space from one that has lost its lease, and must not wait for the latter.

**Test.** `PeerRouterTest.ShortTimeoutFailsNoOtherCall`. The second fix has only the seeds above.
