# The verification of a log returns a freed status

**Found by:** AddressSanitizer, in a model-run pass over the store's unit tests.

**Symptom:** A use after free at the start of a server, if one of the older segments that it samples does not match the index. The error's
message was copied from freed memory, so the server could log garbage or crash instead of rebuilding its index. Without the
sanitizer, the test passed.

**Cause:** `SF_CO_RETURN_IF_ERROR` binds its argument to a reference. The argument was `status()` of a temporary `Result`, which
returns a reference and so does not extend the temporary's life.

**Fix:** The macro gets the `Result` itself. A search found no other such argument.

**Test:** `LogVerificationTest.ALogWhoseEndIsFromAnOldCopyDoesNotMatchItsIndex`, under `make test-asan`.
