# Lost data with the checksum of zeros was read as zeros

**Found by** an independent model-run test of failover.

**Symptom.** A stripe unit that embeds its own CRC32C had a flipped bit, and the disk with its parity was emptied. The
read returned 65,536 zeros.

**Cause.** The placeholder group of a lost fragment stored zeros, and only a differing checksum tells it from a mirror.

**Fix.** If the checksums are equal, the placeholder has one bit set, which always changes a CRC. A placeholder of an
earlier release is recognized by its small id and its zeros, and is not used. New groups never get such an id.

**Cost.** One in a million of the older mirrors of all-zero data has such an id, and gives `EIO` if its home is lost. The next pass or `scrub` replaces it.

**Test.** `DamageTest.LostDataWithTheChecksumOfZerosIsNotReadAsZeros`, `OldPlaceholderTest.IsNotReadAsZeros`
