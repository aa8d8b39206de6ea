# Repairs that end under load

## The problem

Under the history checker's overwrites, the rebuild of 10 MB had not ended after 192 s, and ended within 1 s once the
clients paused. A drain of 55 MiB had not ended after 300 s. The cluster was unprotected meanwhile. The random
simulations could not see it, because their load stops before they wait for a healthy cluster.

## The cause

`tests/simulation/sustained_load_test.cc` keeps 24 writers on 12 files running. It confirmed the suspect, which was three
things together:

- A reclamation pass took its lock and then waited for a slot. With clients, a coordinator of up to 8 servers has one
  slot, which is busy or paused all the time.
- Slots went to whichever waiter woke first, so that wait had no bound.
- A narrow request reserved nothing, so the next reclamation pass could overtake a repair again and again.

| Virtual seconds until the end | Before | After |
|---|--:|--:|
| Rebuild, with the lease of 4 s | over 40 | 19.4 |
| Drain | over 40 | 9.1 |
| Return | over 40 | 18.0 |
| Empty disk | 35.5 | 15.2 |
| Power loss on all servers | 12.4 | 13.8 |

With half the writers and half the file size, only the drain starved. That is why light tests passed.

| Option | Verdict |
|---|---|
| Take the slot before the lock | The lock is what merges the requests of all homes for one overwrite, so each would occupy a slot. |
| A repair preempts a pass that waits for a slot | The preempted pass needs a second state, and can starve in turn. |
| **A pass that blocks a repair starts at once** | Chosen. It still occupies a slot afterwards, so the budget is repaid. |

Slots now go in arrival order, and the first waiter inherits the highest share. A repair reserves its scope against
reclamation at its first conflict, and any other request at its third. A repair no longer fails with the error of a
reclamation pass.

## Its siblings

| Task | How it could fail to end | Now |
|---|---|---|
| Rebuild, regrouping, repair of a stale disk | The listing followed new files. | It stops at the id limit of its first page. |
| Scrub | The same, and easily: it takes one throttled call for each file. | It stops at the server's highest id at the start. |
| Scan after a return | It waited for an absent disk because of a peer whose repair had ended. That disk's rebuild waited for the scan, so neither ended. | It asks the peer again. |
| Any repair | A crawling server gave up its shard meanwhile, and every pass started again. | It waits for the repairs of others. |

A pass over a file that grows faster than passes advance follows its end, but only until the writer or the disk stops.

## A fragment in two groups

While a disk is absent, a dead fragment was freed once a pass had seen an original group of it. The known gap was a
failed pass that leaves two such groups. Reading the planner showed that no failure is needed. A repair groups a write in
flight provisionally with older fragments, the writer's group arrives, and both stay because each protects some other
member. If the first is on the absent disk, freeing the fragment destroys the only parity of those members. It takes a
second lost disk to notice, so we reproduced only the freeing, not the loss.

| Option | Verdict |
|---|---|
| Order the steps so that no state has two groups | Impossible without marking the old group first, which is one more commit on every holder. |
| Remember unfinished passes | Misses the case above. |
| Store in the file's state that a pass has regrouped it | Exact across restarts, but a format change, and silent about existing data. |
| **The home remembers below which version passes may have grouped** | Chosen. After a restart, that is everything. |

The price is space: data older than that version is not freed before the rebuild or the return. A truncate to size 0 is
exempt, because a group from before it has no live member.
