# Concurrent overwrites on nearly full disks get ENOSPC (open)

**Found by** a benchmark of overwrites in place, and shown on real processes and in the simulator.

**Symptom.** At 96% full, with more bytes in flight than there is free space, writes crawl or get `ENOSPC`.

**Cause.** A call frees its old data only once all its data and parity are stored. Partly stored calls fill the free space, and their
retries arrive in random order.

**Attempts.** Simulated: 8 servers with 3% free on the fullest, 32 writers, two overwrites, 4 seeds.

| Change | Seeds that passed |
|---|---|
| None | 0 |
| Parity may use half of the reserve | 0 |
| The same; flows wait for space in the order of their age; rounds of freeing come sooner | 1 |

Neither was kept. The random choice of holders is a second cause: it fills one server with live parity, which then cannot store any overwrite.
In a further simulation, the client knew each server's exact free space and chose the emptiest holder:

| Writers | Random holder | Emptiest holder |
|---|---|---|
| 4; 2 seeds, 3 overwrites each | 5 calls failed | None failed |
| 16; 1 seed, 1 overwrite | 106 of 151 failed | 88 of 155 failed |

That was not built either, since it leaves the first cause.

**Test.** `tests/known_issues/overwrite_on_nearly_full_disks.py`, expected to fail.
