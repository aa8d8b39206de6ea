# The C API wrote its error text to freed memory

**Found by** an independent model-run test of the clients.

**Symptom.** A checkpoint that an `atexit` handler wrote contained an error message.

**Cause.** The text was a thread-local `std::string`, which is destroyed before those handlers run.

**Fix.** It is an array without a destructor. A search of the two libraries found no other thread-local object with one.

**Cost.** 9 KiB for each thread. Longer messages are truncated.

**Test.** `CApiTest.AFailureDuringExitChangesNoMemoryOfTheProgram`
