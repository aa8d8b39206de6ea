# Another mount's stores fail a buffered write that is delayed by 5 s (open)

**Found by:** an independent model-run test of the fixes of write-behind and mappings, which caused it.

**Symptom:** A mount was paused for 6 s with a buffered write. Another wrote back many small stores to other
bytes of that page. The write was lost, and `fsync` gave `EIO`.

**Cause:** Such a page is written whole once the home has forgotten the buffered write, which cannot take a
new version.

**Fix:** None yet. The change stays, because repeating the write lost data silently.

**Test:** `tests/known_issues/stores_fail_delayed_buffered_write.py`.
