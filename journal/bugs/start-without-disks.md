# One start before the disks were mounted made every file unreadable

**Found by** an independent model-run test of the tools. With the intact disks back, 64 of 64 stripe units gave `EIO`.

**Cause.** With parity, any number of empty disks could register. That overwrote their disk ids, so the right disks counted as
replaced too.

**Fix.** An empty or stale disk waits while a server of one of its files in another domain is down or lacks its disk, unless it
has `--accept-data-loss`. `cluster up` refuses empty directories in two domains at once. Undoing the loss when the right disk
returns was rejected, since the empty one may have acknowledged writes.

**Cost.** A loss beyond parity needs an explicit option. A replaced disk takes no writes while it waits.

**Test.** `DiskAdmissionTest.*`, `LifecycleTest.UpRefusesToStartWithoutTheDisks`.
