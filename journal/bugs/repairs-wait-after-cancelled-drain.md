# Open: repairs wait for room after a cancelled drain

**Found by** seeds 24793 and 53672 of `simulate` on 904aa23, the only failures among seeds 1 to 100,000.

**Symptom.** Both runs have two failure domains, nearly full disks, lost disks and a cancelled drain. 300 s after the last fault, the server of that drain is
still `withdrawn`, and three others are `rebuilding` with "a disk has no room for data or parity". No read was wrong.

**Cause.** It is not established, and no fix has been tried. It is not known whether earlier commits have it, and no run on real processes has shown it.

**Tests.** `ExpectedFailure.seed_24793` and `seed_53672`. They are not directed tests, so a change to the code can hide them.
