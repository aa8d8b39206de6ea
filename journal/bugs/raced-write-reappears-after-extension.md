# Bytes of a write that raced a truncate reappeared after an extension

**Found by** a model's reading of the code. A directed simulation showed it.

**Symptom.** A write over two servers and a truncate to 0 both succeeded, and the size was 0. After an extension, the file had the write's first stripe unit instead of zeros.

**Cause.** The size mark had only the version of the write's last byte. The truncate removed that mark, but another home had given its part a later version.

**Fix.** Each part that may follow such a truncate gets a mark of its own, with the write's end, in the same request. The truncate's second round raises
`mark_version` on every home after the last byte has its version. A part therefore needs no mark if its `mark_version` is at most a version that the client
knew before the write: from an earlier write, or from the home's incarnation. `specs/share_marks.pml` verifies that rule. A buffered write has a mark for each home,
and an append already excludes truncates between its versions.

| Option | Assessment |
|---|---|
| Write again after such a truncate | Not built. Bytes that were read and then truncated would return, and a buffered write cannot take a new version. |
| A mark with each part's own end | Not built. The size would be neither that of the write nor that of the truncate. |
| A mark for each home in every write | Not built. On 64 servers it adds 1.3 KB to each mark request and to the state of each file. |
| Marks only where `mark_version` is new to the client | Chosen. It needs no clock and no new field. |

The simulator's checker had treated the size and each byte separately. It now remembers which bytes of an acknowledged write a query has found past the size.
With it, 4 of the first 1,000 seeds failed before the fix, and none after.

**Cost.** Counted: no round trip or flush with parity, and 20 bytes for each home in a client's first writes after a truncate or a server's restart, and in buffered writes.
Without parity, those writes also cannot omit a covered mark.

**Tests.** `TruncateRaceTest.ExtensionReveals*`, `.SizeCoversTheBytesOfABufferedWriteThatWasCutOnOneServer` and `FileOracleTest.ExtensionRevealsNoByteThatWasPastTheSize`.
