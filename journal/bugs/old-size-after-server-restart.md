# Reads ended at an old size after a server restart

**Found by** an independent model-run test of the mount. 4 of 40 new mappings ended before an acknowledged extension.

**Cause.** A restart or failover loses the size watches, and the new incarnation acknowledged writes before the mounts had renewed them.

**Fix.** A new incarnation treats all earlier watchers as silent: it acknowledges no change in its first second. Within that time a mount has
watched again, or has dropped its pages and inflated the inode. It also watches again while its size query still waits for a server's catch-up;
without that, 2 of 5 runs still failed.

**Cost.** Writes resume 0.75 s later after a restart or failover.

**Test.** `NewMappingTest.ShowsAnExtensionDirectlyAfterTheServersHaveRestarted`.
