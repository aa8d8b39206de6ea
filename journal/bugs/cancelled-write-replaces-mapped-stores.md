# A cancelled write replaced later mapped stores

**Found by** a model-run test that recorded the clients' calls, in most runs with mappings. A write timed out or was cancelled 20 to 80 ms before a store began, and replaced about one in 256 of its bytes. `msync` succeeded.

**Cause.** A successful write returns after the mounts have updated their pages, but a failed one returned at once. The update then took [a store of a byte's old value](late-write-replaces-mapped-stores.md) for no store.

**Fix.** A write that ends early fences each home that has given it a version, and waits for that home's notices. The library and the mount report the failure only after that (`specs/page_life_cycle.pml`).
This covers cancellations, timeouts, errors, signals and the death of a process that writes through a mount. It needs no new message.

A write that was cancelled after its data had become durable also never reached the mappings of its own mount, which get no notice. It now does.

**Cost.** Two round trips for a failed write that has a version. It fails up to 1 s later if such a home has fallen silent, or 2 s after its acknowledgement, and at most 10 s later behind a slow mount.
The first version also waited for a home that refused connections, so a write beside a dead server returned 2 s after its timeout, which `PartialFailureTest` found.
An engine has at most one such fence in progress for each file and home.

**A killed writer** cannot wait, but its home sees the connection close. The home then repeats each pending notice with a flag, which release 0.5.0 ignores. The mount fails the next `msync` if a page of that write is dirty,
or has a write-back whose fence has not returned (`specs/abandoned_write.pml`). That error is false for a host that only shares the page.

**Remaining.** A writer that is cut off from the home cannot wait either, and the home does not learn of that in time. Nor does a home that fails too. Four refused connections in a row, about 70 ms, count as that. Neither can a library client whose last handle is destroyed.
No order of events can then be right: the kernel reports only that the page is dirty, so the mount cannot tell a store of the old value from a byte that the program has not touched, and a read may already have returned the new one.

| Option for that case | Why it was not built |
|---|---|
| One mount owns a writable page, and a write recalls it before `Ready` | FUSE sends no request for a store, so only dropping the page blocks one. Each write would then [lose the reads that have pinned it](page-drop-loses-read.md). |
| Block the stores by delaying a write-back | A blocked store holds the page's lock, which the update needs. |
| Restore the old bytes if the writer is dead | That loses the stores of the new value instead, and undoes a read. |
| The writer confirms that it outlived the update, and otherwise `msync` gives `EIO` | It is the only way to be never silent. It needs a new format, and a home that fails loses the confirmations, so two hosts that share a page would get `EIO` in a failover. |

**Test.** `FailedWriteMappingTest`.
