# The handshake against inline data for small writes

## Problem

Each write waits for READY before it sends data. OrangeFS and Lustre put up to 16 KiB into the
request instead. Should Stripeflow?

## What it could gain

`experiments/receive_roofline` does only the unavoidable work of a server, with and without
`--inline`. Quiet 32-core virtual machine, loopback, one network thread; medians of 6 runs.

| Workload | Handshake | Inline | Gain |
|---|--:|--:|--:|
| 1 writer, 8 KiB, no disk | 209 µs a call | 105 µs | 2.0x |
| 1 writer, 8 KiB, durable | 454 µs (416 to 534) | 442 µs (345 to 449) | within the range |
| 64 writers, 8 KiB, durable | 0.20 GB/s (0.17 to 0.22) | 0.38 GB/s (0.35 to 0.43) | 1.9x |
| 4,000 writers, 64 KiB, no disk | 1.40 GB/s, 0.71 CPU s/GB | 2.13 GB/s, 0.47 CPU s/GB | 1.5x |

We expected one writer to gain most. It gains nothing measurable on loopback, because the flush
dominates. The gain is in server CPU, where each message costs a wake-up of the client
([server-roofline.md](server-roofline.md)). On a real network a writer would also save one round
trip; that was not measured. These are upper bounds: the real server does more work for each call.

## What it would cost

Inline data has no version until it arrives, so a delayed request could overwrite a newer write.
`experiments/inline_write/inline_write.pml` models the weakest rule that we found to be safe:

1. The request carries an expiry on the home's clock, and the home refuses it after that.
2. A client without an answer waits until the expiry has certainly passed.
3. Before it resends, it asks the home whether the first attempt committed.

spin verifies it (267,945 states). Without any one of the three steps it finds a stale write. So
the inline path needs a bound on clock rates for *ordering*, an index by request id that survives a
lost disk, and a second retry protocol. It also sends data without a credit, so a full server must
discard payloads, and 4,000 retrying clients would fill its link with them.

## Decision

Keep the handshake. The inline path is not in the product. A checkpoint is bound by its disks, and
programs with many small writes gain more from write-behind, which batches them into one flow.
