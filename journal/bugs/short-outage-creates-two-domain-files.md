# A short outage gave new files two domains, and they stopped a later rebuild

**Found by** an independent model-run test of the core.

**Symptom.** Two of four servers restarted, or six lost the metadata service for 5 s, while a job created files. Some files got two servers.
After the loss of one of those, their writes timed out, and the rebuild never ended.

**Cause.** A create waited for missing servers only after a restarted one had returned, and not after they went down.
The rebuild retried each such file without a limit. One of them stopped it at the end of its page of files, and 128 at once, so later files stayed without parity.

**Fix.** A create waits if its layout lacks a third domain that a down server would add, until no disk has gone down or returned for a lease.
The rebuild processes the files with one remaining domain last.

**Cost.** Such a create waits for up to a lease after each change. The acting owner keeps the layouts of the deferred files in memory.

**Second fix.** After that lease, a file still got two domains for good, while `is_protected` was true. The create now waits until a third domain returns, or the operator drains the dead servers.
That removed the timer. The alternative was to add the dead servers as spares, but every truncate of the file would then wait for them. The wait needs two absent domains, which parity does not cover:
one absent domain becomes a spare, since it can fail over.

**Tests.** `TwoDomainFileTest`.
