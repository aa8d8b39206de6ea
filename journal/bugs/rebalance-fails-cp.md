# A rebalance failed a running `stripeflow cp`

**Found** in the list of known limits.

**Symptom.** `cp` failed with `ESTALE` if its source moved during the copy, and with "was replaced during the copy" if it moved after the listing.

**Cause.** Reads followed the move, but the checks of the source used the id from the listing.

**Fix.** They follow the same record of the move. A file that a user has replaced still fails the copy.

**Cost.** One more metadata call for each check of a moved file.

**Test.** `MovedSourceTest`.
