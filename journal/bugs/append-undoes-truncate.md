# An append undid another host's truncate

**Found by:** two independent model-run tests, of the mount and of a recorded history.

**Symptom:** After 82 of 100 truncates of a log, it had its old size again and began with NUL bytes.

**Cause:** An append was a size query followed by a plain write, which got a version above the truncate's.

**Fix:** An append takes its versions first, and then checks the size again. That alone misses a truncate that
has its versions but has not committed. A grant shows whether any truncate has taken a version since the
previous append. If so, the append rewrites a key on which every truncate's commit is conditional, and reads
the last truncate in that transaction. The truncate has then committed, and the append starts again, or it
must take new versions. Its hold on writes doubles each time, so appends cannot starve it.

Taking the append lock for truncates was rejected: the library has no session, and thousands of ranks truncate
one file at once.

**Cost:** Two more round trips to the servers for each append. One etcd write for a mount's first append to
each home of a file, and after each truncate. The wire format changes.

**Test:** `AppendOrderTest.AnAppendNeverUndoesAConcurrentTruncate`.
