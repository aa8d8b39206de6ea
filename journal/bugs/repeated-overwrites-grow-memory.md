# Repeated strided overwrites grew a server without a bound

**Found by** an independent model-run test of the storage servers.

**Symptom.** Eight clients that kept rewriting their columns of a 64 KiB array took a server past 1 GiB.

**Cause.** Each search for dead data loaded every fragment that overlapped its range.

**Fix.** The query drops hidden fragments as it scans. The same case peaked at 189 MiB in 50 s.

**Cost.** None measured. The time of a query still grows with the overwrites that are not freed yet.

**Test.** `FragmentWindowTest.AListingDoesNotLoadEveryOverwriteOfItsRange`
