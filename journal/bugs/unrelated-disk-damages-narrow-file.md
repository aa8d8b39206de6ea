# A lost disk outside a file's server set damaged the file

**Found by** an independent model-run test of failover.

**Symptom.** A narrow file's home was absent while one disk of its set and one outside it were emptied. After the
return, the file gave `EIO`.

**Cause.** Two lost peers made the returning server count as lost itself, so it marked every file that used either.
Likewise, a file that was created between two losses was marked although the first could not affect it.

**Fix.** Peers report which files their loss can affect, and the marker counts the losses in the server set of each
file.

**Cost.** None.

**Test.** `DamageMarkTest.LostDiskOutsideTheServerSetDamagesNothing`,
`DamageMarkTest.FileThatIsNewerThanTheFirstOfTwoLossesIsIntact`
