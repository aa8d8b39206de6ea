# Calls waited after a change of keys if their server also had a new address

**Found** in the list of known issues, where [an earlier fix](foreign-server-at-old-address-fails-calls.md) had left it.

**Symptom.** A call on a file that had stayed open waited for its timeout instead of giving `EACCES`.

**Cause.** Nothing listened at the old address, and the metadata services refused the refresh of the view, whose error was ignored.

**Fix.** After such a refusal, a request that cannot connect asks the metadata services again, and returns their `EACCES`.

**Test.** `UsageTest.AnOpenFileGivesAnErrorAfterAChangeOfKeysAndOfItsServersAddress`.
