# A checkpoint to 95% can get `ENOSPC` beside the repair of an emptied disk (open)

**Found by** other seeds of `CheckpointSpaceTest`, with `EmptiedDisk` on 4 hosts of 4 disks: 3 of 40 at 851343e0, and 1 of 59 at f8f4d004. The test's own seed passes.

**Symptom.** In the last tenth of the checkpoint, ten disks were full, with all that they could borrow. Five others had 18% free. Only those five had handed data off.

**Cause,** inferred from those counts. The repair's reads made five servers slow at once. A slow server gets no parity, and at most a third of the servers count as overfull, so the other ten took all of it.

**Not tried.** A server could stop reporting itself slow once its peers have nearly used what they may borrow, or a full home could hand its data off.
