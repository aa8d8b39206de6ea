# Lost data with the checksum of zeros was read as zeros

**Found by** an independent model-run test of failover.

**Symptom.** A stripe unit that embeds its own CRC32C had a flipped bit, and the disk with its parity was emptied. The
read returned 65,536 zeros.

**Cause.** The placeholder group of a lost fragment stored zeros, and only a differing checksum tells it from a mirror.

**Fix.** If the checksums are equal, the placeholder has one bit set, which always changes a CRC. Placeholders that
earlier releases have stored are unchanged.

**Cost.** None.

**Test.** `DamageTest.LostDataWithTheChecksumOfZerosIsNotReadAsZeros`
