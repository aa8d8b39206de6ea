# Bounds on input without the key

## Problem

One chunked `POST` to a server's metrics port took the process to 2.1 GB. The listener set
`payload_max_length` to 0, which cpp-httplib 0.11 applies only to `Content-Length`. The same version
also reads a request line and any number of headers into memory, and queues accepted sockets without
limit behind its two threads, so two slow senders made `/health` hang.

The data port had a related gap. Its frames before the handshake are bounded (256 bytes, 20 s), but
connections that never authenticate could take every descriptor, and keep real clients out for 20 s at a time.

## Options for HTTP

| Option | Verdict |
|---|---|
| Refuse `POST` before routing | Leaves the request line, the headers and the queue unbounded. |
| Subclass the server and give it a stream with a byte limit | Bounds memory, but overrides a private method, and two slow senders still block the threads. |
| libevent's `evhttp` | Has header and body limits, but no connection limit in 2.1. |
| libmicrohttpd | One fixed buffer for each connection, limits in total and for each address, and a response that is queued before the body closes the connection unread. Chosen. |

None of these was timed: the endpoint is not on a data path. `EndlessRequestTest` sends each part of a
request without end, and requires that the connection is cut before the socket buffers' size. cpp-httplib
remains for the check before an etcd member starts, whose listener requires a client certificate.

## Connections at the descriptor limit

There were two limits: a session count derived from `RLIMIT_NOFILE`, past which a connection was closed
in silence, and a reserve in the listener, past which connections waited in the backlog. Which one came
first depended on the limit's size, and neither was visible: `cluster status` said `healthy` or `unreachable`.

Now the listener alone decides. At the limit, a new connection gets an error frame that names the limit, so even a
refused status query reports the cause. Connections that have not authenticated are [closed earlier](bugs/unauthenticated-connections-exclude-clients.md). The status also carries the last refusal for five minutes.

The first version admitted the new connection at once, on a margin of the reserve. A closed session frees its
descriptor only later, so a burst filled the margin for good and the listener stopped accepting. The test found that.

A fixed cap on handshakes was the first idea. It was dropped because thousands of ranks that link the
library connect at once, and would evict each other far below the limit.

## Damaged files in the status

Listing them scans every file state of every server, which a monitoring loop must not do during a
checkpoint. A counter in the store would need a migration of existing disks. Instead each server remembers up to which
file id it has found no mark, and forgets that when it commits one. A healthy server thus scans once after its start.
