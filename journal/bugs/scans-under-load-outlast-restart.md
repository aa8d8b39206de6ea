# After a power loss under load, the scans took longer than a call's timeout

**Found by** [the run on 512 servers](../machines-nearly-full.md).

**Symptom.** One host was lost, and all others lost power during a checkpoint of 20,000 files. 12 minutes after their start, 501 of 504 servers were still catching up.
Beside an absent host, a size query waits for the scans, so the restart's first `open` got `EIO` after 10 minutes.

**Cause.** Each server scans 255 peers, and each scan lists the peer's 5,000 recent files. A peer should know without a search that the requester lacks no fragment, from the highest position in its groups.
But the requester accepts writes during its catch-up, and their positions are higher. So under load every scan searched the members of every file, also of the three quarters that lack the requester, and found nothing.
A server used about 60 s of CPU time, on an eighth of a core. A profile on one machine showed RocksDB's seeks first.

**Wrong guesses.** Tombstones, and the lookups of layouts. On one host without a load, 68 servers needed about 4 µs for each peer and file, with or without deletions, and the profile was flat.

**Fix.** The store keeps that bound for each incarnation of a home, in memory, and a scan uses those of the requester's earlier incarnations. The search already ignored the others. Files without the requester are dropped before it.

On the machines, the scans then took about 4 minutes, and the restart succeeded.

**Limit.** The cost still grows with the product of peers and recent files.

**Test.** `RecordsTest.BoundsTheMemberPositionsOfEarlierIncarnations` covers the bound. No test counts a scan's searches.
