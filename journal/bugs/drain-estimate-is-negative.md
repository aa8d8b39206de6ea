# A drain was refused for 16384 PiB

**Found by** a model-run test of the operator's tools. Release 0.5.0 has it too.

**Symptom.** On a nearly empty cluster with `parity2`, `server drain --migrate` of a disk in the host with the most disks failed with "the drain would fill server 1: it gets about 16384 PiB".

**Cause.** The estimate adds the difference between the parity after and before the drain. Without that disk, new groups need less, so the sum was negative, and it was cast to an unsigned size.

**Fix.** That difference counts as at least 0, since the stored groups stay. The tester's script then passed 5 of 5 runs. A search for other casts of a negative floating-point size found none.

**Test.** `DrainEstimateTest.ADiskOfTheLargestDomainIsDrained`.
