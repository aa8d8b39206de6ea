# Two random runs miss acknowledged writes, and one hangs

**Found by** `simulate --seeds 100000` on 3e1ec41. All three have parity. `simulate --replay SEED` repeats each on that commit.

| Seed | Failover | Disk damage in the plan | Symptom |
|--:|---|---|---|
| 29715 | On | Beyond the redundancy | An older write, after a failover |
| 64939 | On | None | A size below an acknowledged write's end, after two shards had failed over |
| 54730 | On | Beyond the redundancy | A server stays `starting`, and the others never become healthy |

**Open.** The causes are unknown, and may lie in the product or in the checker. No fix has been tried, and no run on real processes has shown them.

**Tests.** `ExpectedFailure.seed_*` expect these failures. They are not directed tests, so a change to the code can hide them.
