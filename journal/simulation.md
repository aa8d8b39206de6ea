# Checking the promises in a deterministic simulator

## Problem

The promises fail in rare orders of events: a parity record that arrives after its fragment was
freed, a disk that is lost between two acknowledgements. Real processes reach such an order once in
hours, and never twice. All modules were written at the same time, so the first check of how they fit
together had to be fast and had to give a cause, not only a symptom.

## Design

**The production code runs unchanged.** Protocol logic gets its `EventLoop`, `Network`, `Disk`,
`Index`, `Executor` and `KeyValueStore` as arguments. The simulator implements those six, and
nothing else. A crash is the destruction of the objects at an arbitrary callback, so under ASan every
crash also tests object lifetimes.

**The network is a byte stream, not a message queue.** Framing, short reads, the handshake and
back-pressure are then production code too. A partition delays bytes, as TCP does, instead of losing
them. That is what makes a failed write's data arrive after its call has returned.

**Each seed has its own plan** (swarm testing): a subset of the faults, a mix of calls, and limits.
Faults wait for a disk write to start and then for a random delay, since most states last only
milliseconds.

**One process per seed.** An abort, a sanitizer report or an endless loop is then that seed's
failure, and the other seeds go on.

### The oracle

| Option | Why it was not enough |
|---|---|
| Compare with one reference file | Has no answer for concurrent or failed writes. |
| "Old or new" for each failed write | Accepts a failed write that lands on top of a newer one, which is the bug that versions exist to prevent. |
| A linearizability search | Writes are ordered per server and not atomically, so a correct history is not linearizable as a whole. |
| **A register for each byte**, checked at each read | Chosen. Every byte identifies its write, so no search is needed. |

"Returned before the other started" alone cannot see a new version on retry, because the retried
call is still running. The oracle therefore also counts a write as settled once a read has seen it.
In the same way, a size that only a failed write explains counts as a read of all its bytes; that is
what finds a size mark before its data.

The first three options were rejected on paper, not built.

### Coverage counters

The first 3,000 seeds passed most checks, but three counters were 0.

| Path | Cause | Change | Count in the next 2,000 seeds |
|---|---|---|---|
| Handoff, and the return of handed-off data | A server measured its rate only with 1 MiB outstanding, which tiny clusters never reach. | 16 chunks instead, which is the same by default; 30% of runs keep one disk slow. | 65 MB and 34 MB |
| Credit revocation | One session holds at most a quarter of the pool, and runs had at most four clients. | Up to eight clients, and a fault that pauses them all. | 31 |

Revocation was still rare: six batches of 1,000 seeds had from 0 to 30. A plan for it, with small pools
and frequent pauses in 5% of the runs, gave 115 in 1,000 seeds.

Without the counters, handoff would have been reported as tested.

### Seeded bugs

A patch script that rebuilds a copy of the tree would take minutes. Instead CMake replaces one line in
a copy of one source file and links it ahead of the library, so the five bugs run in CI.

| Bug | Failed seeds | What was reported |
|---|---|---|
| Size mark before data | 4 of the first 20 | Zeros below the size. |
| No checksum | 4 of the first 56 | Garbage, and zeros. |
| Acknowledge before flush | 4 of the first 16, with no flush at all | EIO without damage; a log older than its index. |
| New version on retry | 2 of 400 | An overwritten write returned. |
| No fence | 1 of 400 | Zeros after a lost disk. |

The last two show the resolution: a bug that needs three events within milliseconds appeared once in
a few hundred seeds. Since then, 30% of the runs have a fault every 30 to 100 ms, and the same two
were first caught at seeds 52 and 89. That is one sample each, after other changes too.

## Bugs found

Rates are those of the batch that found the bug.

| Symptom | Rate | Cause | Fix |
|---|---|---|---|
| Crash in the reconciler | Almost every seed | Two structs named `KeyRange` in one executable. | Renamed one. |
| Every call took 100 ms | Every call; seen in a directed test | `insert(...).first == begin()` evaluated `begin()` first, so dispatch waited for a timer. | Two statements. |
| **Zeros and size 0** after `--accept-data-loss` | 37 in 3,000 | Without parity no repair was ordered, so no file was marked as damaged. | A stale disk always gets a repair. |
| **Permanent EIO** after two plain crashes | 2 in 7,000 | A late parity record listed a fragment that its home had freed. The catch-up took that for a loss, and two "lossy" servers marked the file. | Dead members are no evidence of a loss. |
| **Zeros** after a double loss and one more | 4 in 8,000 | The damage mark had one copy, on the damaged server. | A second copy. |
| **Size 0, or an acknowledged write**, for a deleted file | 1 in 3,000 | Every copy of its tombstone was lost. | A server that has lost a disk asks the metadata service. |
| **Zeros** for a fragment that had given EIO | 2 in 25,000 | Its parity was lost and its data flipped, so only its home knew of it. Then the home lost its disk. | Another server keeps its descriptor. |
| **Permanent EIO** after one flipped bit | 1 in 25,000 | A trimmed copy wins reads before it has parity, although its original is still protected. | The copy is cut from the original again. |
| **Permanent EIO** after one rolled-back disk | 1 in 20,000 | The old disk listed a location that had since been freed. Revoking it, the home counted its own loss as the second one. | Only other servers count. |
| Unprotected data, and space never freed | 2 in 9,000 | One transient read error marked a fragment as lost until the next restart. | The disk is read again. |
| **An older value**, or EIO, after two losses with a repair between them | 1 in 3,000 | Transient read errors on another disk made the repair skip fragments, and it ended as if they were protected. | More passes over unreadable data, and the fixes for a sticky read error and a lone descriptor. |
| EIO for the bytes of a failed write, after one lost disk | 1 in 30,000 | A transient read error outside a repair left them with a descriptor but no parity. | Such a pass is repeated too. |
| A repair after a triple loss took over 300 s | 1 in 40,000 | The first form of those extra passes always made four, however long each took. | They are bounded by time. |
| EIO instead of ESTALE | 1 in 9,000 | A delegate applied an unlink before the home did. | The delegate answers ESTALE. |
| Calls ran until their deadline | 1 in 2,000 | A server had lost a truncate, so clients kept asking it as a laggard. | It answers EIO. |
| A restarted server exited | 2% | It waited three leases for its dead predecessor, but a restart of the metadata service restarts that wait. | The service distinguishes a silent lease from a renewed one. |
| The same | 1 in 25,000 | A delayed heartbeat of the dead process looked like a renewal. | Refusals are counted, not timed. |
| A repair never ended | 2 in 25,000 | Segments with a damaged header cannot be cleaned, but counted as free space. | They count as unusable. |
| A seed did not replay | 1 of the 20 in the replay test | The layout of a batch depended on whether `malloc` had returned an aligned address. | It depends on sizes alone. |

Every wrong answer in this table needed faults on two disks, which is the code that the models cover least. None
came from write ordering, size marks or truncate.

The older value was in the very first batch, and was nearly missed: it was one line among 108
failures, and the seed passed when it was replayed, because replay was not yet exact. It came back in
1 of 400 replays of the old commit under different heap layouts. Exact replay is worth its test.

Writing `specs/handoff.pml` found one gap before any code ran: a location record whose delegate loses
its disk before the parity exists would give EIO for a write that was never acknowledged. The home
now revokes such a record.

## Mistakes in the checks

These failed on a correct system. No correction accepts another byte or size.

- Two reads of an idle file differed, because a write that had just failed with ENOSPC still had data
  in transit. The comparison now waits for it.
- A flipped bit in a write without parity may give EIO. The check asked whether the write was
  unacknowledged when the read returned, but a read can overlap the acknowledgement. It now asks about
  the start of the read. This is the one correction that accepts another error.
- Servers stayed in `rebuilding` on a full disk. Parity needs space, so the check now requires health
  only after the files are deleted.
- A replacement server was refused, because the end of an unrelated partition had reconnected the old
  process to etcd. The partition is now renewed.
- A directed test expected the size to be unchanged after ENOSPC. A write that fails on its parity has
  all its bytes in place, and may extend the file.
- A handoff scenario waited until three quarters of the handed-off bytes had returned, but some of
  them had also reached the home directly. It now watches for the last return.
- The first truncate model had 20 million states and took 56 s. Atomic steps for the ghost variables,
  and a reader that resets its own, gave 1.5 million and 5 s.

## Results

On a shared, overloaded 32-core machine, with about 0.1 s of CPU time for each seed:

| Run | Failures |
|---|---|
| The first 3,000 seeds | 108 |
| 25,000 seeds, after the first round of fixes | 16 |
| 40,000 seeds, after the second | 4: three bugs and one mistake in the checks, all in the tables above |
| 900 s each of the service fuzzer (11,621 inputs) and the recovery fuzzer (61,810) | 0 |
| 60 s each of the decoder fuzzer (2.9 million) and the transport fuzzer (419,000) | 0 |

Every larger batch has found something new, so rarer bugs probably remain. The service fuzzer starts a
cluster for each input, and at about 15 inputs a second it is shallow. Under ASan and UBSan a seed
takes about 1.5 s, much of it in the allocator.

## A second mix: one lost disk after another

Seeds 100,001 to 200,000 on commit ec44b00 gave three failures with one message: "lost and cannot be
reconstructed: no parity group has the fragment". We expected a loss of data, and a first reading of
one log blamed successive rollbacks. That was wrong. A temporary log of every appended record showed
that each group was intact until the file was unlinked: the holder applied the deletion before the home
did, and the home took "no group" for a loss. The right answer was `ESTALE`.

Three in 100,000 is too rare to rely on, so a quarter of the seeds now concentrate on repairs
(`--focus repair`). Each step below was judged by that bug, put back in:

| Plan | Repairs completed under load, per seed | Seeds that find the bug |
|---|--:|---|
| The general mix | | 3 of 100,000 |
| A loss after each repair, with short leases and frequent crashes | 0.5 | Not run |
| Longer runs and fewer crashes, so that repairs finish | 2.6 | 0 of 2,000 |
| A slow disk during half of the repairs | | 1 of 2,000 |
| Reads that race with each unlink; then of single bytes | 2.1 | 1 of 2,000, both times |
| A burst of calls when the rebuild starts (chosen) | 1.8 | 24 of 8,000: 100 times as many, at about 2.5 times the CPU time for each seed |

The first plan had the highest fault rate and the fewest repairs: each crash made a server wait out its
lease. The state has to be reached and then *used*; most of the gain came from aiming calls at it.

One more lost disk at the end of a run tests one server of six. An audit of the indexes now checks
all of them at once.

The new mix, and reading the code around each failure, found these within two hours. Each has a directed
test that fails without its fix, except where noted.

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| EIO for a read that races with a truncate or overwrite | Reading | A pass frees a dead fragment's group before the fragment. | The read looks the range up again. |
| **An acknowledged write was lost** | 1 in 1,500 | The [stable position](catch-up.md) advanced on `is_live`, which stays true while the metadata service is down. A rollback by less than a heartbeat then went unnoticed. | A barrier proves that every server has published. |
| Data without parity | Reading | Parity that a repair had just built was lost in such a rollback, and no server listed the file as recent. | A repair makes the file recent. |
| **Zeros** for a read that races with an unlink | 1 in about 8,000 | A file that was deleted during a catch-up was missing from the list of files to mark as damaged. | Deletions are applied after the listing. |
| **Zeros**, likewise | Reading | The scan after a crash left deleted files out. | It reports them. |
| Members missing from a scan, likewise | Reading | The deletion committed between the listing of the file and that of its members. | The state is read again. |
| **Permanent EIO** after one lost disk | 1 in 20,000 | A replaced disk that had nothing to restore still ended before the published position, so it counted as lost again at its next start. | A repair appends a record. |
| Permanent EIO for a failed write's range | 1 in about 10,000 | The placeholder of a handed-off fragment with a transient read error did not name the delegate. | It does. |
| The same | 1 in about 25,000 | Any pass gave an unreadable fragment a placeholder, although without a pending repair elsewhere it was never acknowledged. | Only during such a repair. |
| Overwritten data was never freed | 1 in 4,000 | A job that became due early sent a negative age, which any cached pass satisfied. | The age is at least 0. |
| The same | Reading a failure that the row above may explain too | Two dead, missing members in different windows each counted as live in the other's. | A dead missing member is freed. |
| Duplicate parity was never freed | 1 in 1,000 | Nothing asked for a pass after a client had sent a group twice. | The client says so. |
| A repair never ended, and reads of one range timed out | 1 in about 30,000 | The delegate had lost a fragment, and a copy at a second delegate prevented the revocation. | The home takes that copy. |
| A repair took over 300 s (no directed test) | 3 in 10,000, all with pages of one fragment | Every window compared the digests again, and lost members were restored one call at a time. | Once for each range; 512 in a call. |
| A write timed out on a nearly full disk (no directed test) | 1 in 2,000 | It waited 15 s for reclamation, with a `version_lifetime` of 10 s. | At most half the lifetime. |

Four of these bugs, with the first one, have the same root: servers learn of a deletion at different times, and an
absence looked like a fact about the data.

Two failures were mistakes in the new plan. Disks of 16 MiB filled up with overwritten data, which stays
while any server is down; they now have 128 MiB, and the runs with small disks still check ENOSPC. And the
simulated operator did not empty a damaged index again, as the real server does.

A weakness remains. With the notes of [recent ranges](catch-up.md) removed, 2,000 repair seeds still
passed, because overwrites have nearly every range reconciled anyway. Only a directed test covers that code.

## Results with both mixes

On commit 05e39dc, 100,000 seeds from 6,000,001 with the default focus. None gave a wrong byte or size. Two
failed a check of progress and one gave a wrong error. All are fixed, the first [later](full-disks.md#a-repairs-passes-over-garbage):

| Seed | Failure | What is known |
|---|---|---|
| 6032496 | A repair took over 300 s. | It was freeing about 2,000 overwritten fragments steadily, about one for each home and pass. A repair walks the garbage that it meets, so it takes longer with a backlog. |
| 6058117 | Overwritten data was not freed within 20 version lifetimes. | One home kept about 60 KiB of dead fragments. It pulled handed-off data back while a pass freed it, and the pulled copy committed after the free. Nothing examined the range again until its next write or the next start. The return of a fragment now requests that. |
| 6089182 | `EIO` for acknowledged bytes, with flipped bits on one disk only. | A defect of the product: every write of the range was acknowledged. After a power loss, a flipped header ended the replay at an early batch. Fixed; see below. |

Seed 7835 then failed the same way in the suite. The early replay brought back a corrupt original whose trimmed copy had
replaced it, and whose group was freed. The scan restored the copy as missing, but the original won because it was
cheaper to read, so the copy counted as dead and was never rebuilt. The latest copy now wins. Both seeds pass with that
one change, 6089182 on its own commit, and so do seeds 1 to 9,600. The 100,000 were not run again.

An earlier batch of 30,000 seeds on commit 71d05b2 had no failure.

On commit 48b9bad, 4 of 100,002 seeds failed, all because dead data stayed on completely full disks.
[full-disks.md](full-disks.md#a-reserve-that-is-used-up) has the seeds and their fixes (5a79e84, ccd5673).
