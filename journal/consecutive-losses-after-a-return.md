# Consecutive disk losses during the catch-up after a return

Simulator seed 25114031 (at 8fcb456) read `EIO` from a file that had lost nothing.

Server 1 returned from a failover and scanned server 0 while that was repairing a replaced disk. The
repair ended 0.1 s later, since server 0 was in no file's server set. Five seconds after that, server 3
lost its disk, and server 1, whose scan was still waiting for it, counted two lossy domains. It declared its own
records lost and stored damage marks, which are permanent. The two repairs had never overlapped.

| Option | Result |
|---|---|
| Mark only files that have both peers | Not enough: the server still reports lost records, so the second peer marks their shared files. |
| Look the first repair up in the cluster view | The view may be older than the loss, which would hide a real double loss. |
| Ask both peers again before the second one counts | Chosen. It costs one scan page each, and only after a second loss. |

A repaired peer may be forgotten because its repair needs a pass over each of its files, and a pass waits
until the returning server has caught up on the file. The first version of the test showed that by
accident: with the peer as a spare of the file, its repair did not end.

With the fix, the seed's log is the same until the second peer is scanned, and the seed passes.

Not changed: `CheckScanNeeded` still waits for an absent disk if a peer was lossy earlier in the same
catch-up, even if that peer has been repaired since.
