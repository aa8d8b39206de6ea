# A large write that fails has stored bytes past its count

**Found by** a model-run reading of the manual. **Open.**

**Cause.** The call's parts go to all servers at once. If one fails, the others have stored theirs, and a count can only describe a prefix.

**Why it is not fixed.** Storing in order would make each write as slow as one server. Undoing the other parts needs their old bytes, and is a second write that can fail too or replace another host's.
The part of the server that timed out may also be stored or not, and nobody can tell which. The [guarantee](../../docs/guarantees.md) for a failed write is therefore that each byte of its whole range is old or new.

**Test.** `tests/known_issues/failed_write_stores_bytes_past_count.py` expects the failure.
