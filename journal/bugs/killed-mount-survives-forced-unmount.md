# A killed mount survived `umount -f`

**Found by** a model-run check of a recorded history. After SIGKILL of the mount's process group, its threads and the processes that had a file mapped stayed in uninterruptible sleep.

**Cause.** The update of mapped pages reads the page cache, and an evicted page sends a request to the mount. That thread shared the process's descriptors, so it kept the FUSE device open that had read its request.
The signal had also killed `sf-fuse-abort`, and `umount -f` does not reach the backing connection.

**Fix.** The update runs on a thread whose only descriptor is a clone of the device. Closing the original fails the requests that were read from it.
`sf-fuse-abort` also has its own process group now.

`cachestat` before each read would leave a window, and FUSE refuses `RWF_NOWAIT`.

**Cost.** A thread's start for each update.

**Open.** A signal to the whole control group kills `sf-fuse-abort` too. A thread that drops a page then still waits for the page's read or write-back, until the connection is aborted through fusectl.
On Linux 7.3 that wait is killable, so no test here shows it; on [Linux 6.1](killed-mount-hangs.md) it is not.
A private descriptor table would not help it, since the kernel queues such a request while any device is open.

**Tests.** `EvictionTest.AMountThatIsKilledWithItsChildrenExitsDuringAnUpdateOfEvictedPages` and `ASignalToTheMountsProcessGroupLeavesOutItsAbortProcesses`.
