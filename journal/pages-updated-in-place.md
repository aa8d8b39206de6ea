# Mapped pages are updated in place

**Problem.** Every read of the mount pins its destination, and an invalidation removes pinned pages too. Each write, extension, `sendfile` and `SEEK_DATA` invalidated mapped pages, and so did
the limit of the copies. The [repair through `/proc`](bugs/page-drop-loses-read.md) missed reads without ptrace access and those of other file systems.

**Decision.** While a file is open for reading and writing, the mount reads the changed pages from the servers, and stores the bytes that differ from its copies with `FUSE_NOTIFY_STORE`.
`specs/page_update.pml` has a weakened variant for each rule:

| Rule | Reason |
|---|---|
| An update's comparison and a write-back exclude each other. | The update would restore the bytes from before the write-back. |
| It leaves out the bytes that the program has changed. | The write may have [failed before that store](bugs/late-write-replaces-mapped-stores.md). |
| The store itself excludes nothing. | It needs the page's lock, which `fuse_page_mkwrite` holds while it waits for a write-back. |
| A write-back of an updated page reads that page from the kernel again. | Its request may have the bytes from before the update. |
| It leaves out the bytes of a running store, and the update writes them afterwards. | It cannot tell whether the store has happened. |

My first version wrote the pages back before each update. Two mounts deadlocked in a stress test: that write-back can need the inode's lock, which `msync` holds while it waits for the other mount's update.

| Other cause of a drop | Replacement |
|---|---|
| The limit of the copies | An evicted copy leaves a hash that is linear in the bytes. Prefix sums then find, in one pass, the combination of the file's and the kernel's bytes that has this hash. Interleaved changes give `EIO`. |
| `splice` and `sendfile` | [Stores wait](splice-of-mapped-pages.md) while the front inode has the page. |
| `SEEK_DATA` | A write-back. |
| An extension within the last page | An update after the inode's size is raised. |

## A silent server

The mount may be the only client that cannot reach it, so it must stop serving the pages. I found no call that unmaps another process's pages and keeps them in the cache.
So this drop stays, and with it the repair, which now fails with `EIO` where it cannot see a read's destination.

| Option | Why it was not built |
|---|---|
| Keep the pages | A mount that is cut off would serve old bytes. |
| Fail `msync` after each such drop, and delete the repair | A server's pause of 0.5 s would fail calls. |
| Keep references to the dropped pages in pipes, and merge their later changes | Nothing reports the end of a pin, so the memory has no bound, and a page that is read again meanwhile lacks the bytes. |
| Accept the old or the new value of a byte until a write-back has ended | A program that sees the new value and stores the old one, as for a flag, would lose its store. |

## Cost

Counted: a write to a cached, writable page adds one read from its server and one thread start on each host that has the page, before the write returns. That read used to follow at the next fault.
A write-back of an updated page starts a thread, and one of a page without a copy adds a read. Hashes take about 9 bytes for each page that was read. Write-backs no longer make reads inspect `/proc`.
