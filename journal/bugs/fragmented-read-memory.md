# Reads of a fragmented file took gigabytes

**Found by** an independent model-run test of the storage servers.

**Symptom.** 64 readers of a 1 MiB file of 1-byte extents took a server to 5.5 GiB, and timed out.

**Cause.** Resolving an extent takes about 100 bytes, which no pool counted.

**Fix.** A lookup only counts the extents beyond what the read's buffers cover. Such reads then share a budget of
extents, and resolve one chunk at a time if they have very many. The same case takes 164 MiB and 15 s.

**Cost.** A second lookup for data with a mean extent below 256 bytes.

**Test.** `ServerMemoryTest.ReadsOfManySmallExtentsStayWithinTheBound`
