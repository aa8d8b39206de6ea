# A buffered write replaced a later write of another mount

**Found by** an independent model-run test of the clients. With write-behind, parallel HDF5's fill values from one mount replaced the data of another,
and `run` exited with 0. HDF5 orders the two with a barrier, without `fsync`.

**Cause.** A batch took its versions when it was sent, up to 100 ms after its writes had returned. The data of an io_uring registered file, which gets no flush
at exit, could take them after its process had ended.

**Fix.** Each buffered write takes a version from its homes before it returns (I6). It joins the open batch, and uses that batch's version, only if the home
reports that nothing else has taken a version of the file since. A batch has a size mark for each home, because a truncate can fall between two homes' versions.

A lease for the sole writer would save the round trip. It was not built: each new writer would wait for it, and it depends on clocks.

**Cost.** One round trip for each buffered write. On a loaded host, 8 KiB took 147 and 212 us instead of 120 and 98 us; unbuffered, about 1 ms.
While several hosts write through one home, their writes are not merged.
A write to a paused or absent home waits like an unbuffered one, since nothing else can order it.

**Test.** `WriteBehindOrderTest`.
