# Connections without the key could keep clients out

**Found by** reading the listener, then reproduced in a test of the transport.

**Symptom.** While silent peers kept connecting, a client with the key was refused at the connection limit.

**Cause.** Handshakes were closed only at the limit, where the new connection is refused as well. A peer could take the freed slot before the client's retry.

**Fix.** From 75% of the limit, handshakes may be only an eighth of the sessions. The service admits the new connection, and closes the
oldest handshakes of the hosts that have the most. The status reports this like the limit itself.

**Cost.** A burst of real clients that takes a process past 75% of its limit makes some of them reconnect.

**Test.** `TransportTest.SilentPeersThatKeepConnectingDoNotKeepAClientOut`.
