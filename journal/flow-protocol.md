# The flow protocol

## Problem

A server sees 4,000 writers at once, each with a small share of a call. It must bound its memory,
keep control messages moving, and make a failed write harmless when its data arrives late. The
comparison below comes from reading the peers' sources and documents. Nothing in it was run.

## What the peers do

| | OrangeFS | Lustre | DAOS | Homa | Stripeflow |
|---|---|---|---|---|---|
| Handshake | Request, ready, push; inline up to about 16 KiB | Request, server pulls; inline up to 16 KiB | Request, server pulls | One round trip of data unasked, then grants | Request, ready, push under credits |
| Memory bound | 8 buffers for each flow, none for the server | Threads times RPC size | A DMA pool | Unasked bytes are unbounded across senders | One pool; a credit is a buffer |
| No buffer free | Stops reading the socket | Queues the request | Queues, then answers overload | Withholds grants | Queues, then answers BUSY |
| Late data of a failed write | No defence found | Connection generation and request id | Epoch and transaction id | Not its layer | Version assigned at READY |
| Bad checksum | No checksum found | Commits, then reports | Optional | Not its layer | Refused before the append |

Sources: OrangeFS `src/io/flow/flowproto-bmi-trove/flowproto-multiqueue.c`, `src/server/io.sm` and
`src/io/bmi/bmi_tcp/bmi-tcp.c`; Lustre `lustre/target/tgt_handler.c` and `lustre/ptlrpc/service.c`;
DAOS `src/engine/sched.c`, `src/bio/bio_buffer.c` and `src/vos/README.md`; HomaModule `protocol.md`.
They were read for the project's initial survey; this entry relies on its notes.

## Decisions

- **From OrangeFS: request, ready and a ring of 8 buffers.** Not its allocation: it sends ready before
  it has buffers, so 2,000 flows take about 4 GiB. Here READY is sent only with buffers, and the
  same load takes 109 MiB ([admission-and-scheduling.md](admission-and-scheduling.md)).
- **Explicit credits, not TCP back-pressure.** One connection carries all of a client's flows. If the
  server stopped reading it, a size query would wait behind data that has nowhere to go.
- **From Homa: the receiver grants to many senders at once,** because a granted sender may be
  descheduled. Not its shortest-first order: a checkpoint ends with its last rank, so the oldest
  call goes first.
- **From DAOS: versioned extents, and a retry that keeps its queue position.** The position travels as
  an age in the request, so the server keeps no ticket table. The version comes with READY, so it
  needs no duplicate table either (`specs/write_ordering.pml`).
- **Not Lustre's pull.** Over TCP a pull is a credit under another name, and it would tie a thread to
  each transfer.

## Details that turned out to matter

- **A credit first reserved a count, not an address,** which was chosen when the frame's header arrived.
  Network threads need the address beforehand, so it is now chosen with the credit, still most recently
  used first. An idle server had 28 MiB resident with a 64 MiB pool.
- **A buffer is released at commit, not when the write call returns.** One counter then bounds both
  memory and the store's queue.
- **The size mark rides the last chunk's flush** when the flow is the whole write and there is no
  parity. That is safe only if no chunk can still fail with ENOSPC, so on a nearly full disk the
  mark waits for the data's commit.
- **Reads pin at most one cache slot for each chunk.** The first version sent every whole fragment
  of 4 KiB or more from the cache. Eight readers of small, scattered fragments then pinned the whole
  cache and waited for each other until their timeout.
  `ReadFlowTest.SmallScatteredFragmentsCannotPinTheWholeCache` reproduces it. Fragments of up to half
  a chunk are now copied, and keep the writer's checksum.

## A bug that no test saw

`queue_.insert(&flow).first == queue_.begin()` evaluated `begin()` first, so a lone flow was not
dispatched until the next 100 ms scan. Every test passed, because the scan hid the lost wake-up, and
the first end-to-end run showed 100 ms for each call. A periodic fallback hides this kind of bug, so
`WriteFlowTest.IdleServerGrantsWithinOneRoundTrip` now checks the delay in virtual time.
