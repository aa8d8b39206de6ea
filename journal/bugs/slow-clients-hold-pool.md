# Clients on slow links delayed a fast one

**Found by** an independent model-run test of the storage servers.

**Symptom.** Beside 48 clients at 256 KiB/s, a 64 KiB write took 20 s.

**Cause.** Older flows got full rings whatever their rate, and a client that sends anything never counts as stalled.

**Fix.** While a quarter of the pool has waited for peers for 100 ms, the second half is lent only in proportion to each
client's recent rate. The slowest write then took 1.1 s.

**Cost.** Calls do not finish strictly oldest first while that applies. Each slow client still gets one buffer.

**Test.** `OverloadTest.ClientsOnSlowLinksDoNotDelayAFastOne`
