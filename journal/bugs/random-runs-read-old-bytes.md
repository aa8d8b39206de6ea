# Six random runs miss acknowledged writes, and one hangs

**Found by** `simulate --seeds 100000` on 3e1ec41. All seven have parity. `simulate --replay SEED` repeats each on that commit.

| Seed | Failover | Disk damage in the plan | Symptom |
|--:|---|---|---|
| 11096 | Off | One disk at a time | A size below an acknowledged write's end, 1 ms after a server had caught up |
| 19159 | Off | One disk at a time | Zeros instead of an acknowledged write |
| 45647 | Off | One disk at a time | An older write, 12 ms after a server began to serve |
| 51009 | Off | One disk at a time | Zeros, 0.2 s after a server began to serve |
| 29715 | On | Beyond the redundancy | An older write, after a failover |
| 64939 | On | None | A size below an acknowledged write's end, after two shards had failed over |
| 54730 | On | Beyond the redundancy | A server stays `starting`, and the others never become healthy |

**Open.** The causes are unknown, and may lie in the product or in the checker. No fix has been tried, and no run on real processes has shown them.
The runs with [undetectable rollbacks](../../docs/testing.md#limits) are a first suspect for the four seeds without failover.

**Tests.** `ExpectedFailure.seed_*` expect these failures. They are not directed tests, so a change to the code can hide them.
