# 4,000 creates at once

## Problem

A checkpoint starts with 4,000 creates in one directory, or 4,000 opens with `O_CREAT` of one name.
They should take about a second. Each needs a few reads and one transaction, and an etcd round trip
took about 2 ms here.

## No shared key is compared

- A create compares only that its parent exists. The directory's times are a separate key that is
  written without a comparison; `rmdir` compares that key to notice a new entry.
- File ids come from blocks that each service reserves.
- Events have no sequence counter. A transaction writes its event under a random key, and a
  background step moves it to a key that holds its revision. Filtering one table by revision was
  rejected because etcd reads every key of a range before it filters. A watch was rejected because
  its mirror of the log grows without bound while a server is down.

## Merging requests

`BatchingStore` merges the transactions that arrive while earlier ones are in flight: identical reads
once, and writes as one transaction with the union of their comparisons. If that fails, its members
run alone; a large batch now [first reads its comparisons](open-storms.md#a-failed-batch). Nested transactions would give each its own outcome, but make the interface and the
in-memory store larger for a rare case.

4,000 connections from one process, three etcd members, three services and 64 registered servers,
all on one busy 32-core machine (load average 30 to 95). The variants ran alternately, three times
each. Times include connecting and authenticating.

| Variant | 4,000 creates (ms) | 4,000 opens of one name (ms) | 4,000 unlinks (ms) |
|---|---|---|---|
| No merging | 16,797; 9,934; 12,411 | 14,249; 7,145; 4,341 | 20,370; 5,934; 10,758 |
| Reads merged | 1,050; 930; 1,028 | 887; 809; 818 | 1,318; 1,251; 1,197 |
| Reads and writes merged | 595; 429; 424 | 500; 405; 435 | 733; 591; 570 |

The unmerged times exceed the delays after which clients and services send copies of a request, so
they include that extra load. To repeat the last row, run `CreateStormTest` with
`STRIPEFLOW_TEST_RANK_COUNT=4000`.

A single call gains nothing: a create took 11 to 18 ms and a two-component lookup 7 to 11 ms on that
machine, with one round trip for each path component. [Hints](metadata-round-trips.md) later
removed those.

## Storing errors too

At first only successes were to be stored under the request id. But then one copy of an `rmdir` can
return `ENOTEMPTY` while another, delayed in a paused service, applies after the directory has been
emptied. So every mutation commits its outcome, and an open of an existing file costs a write. The
middle column shows that merging makes this affordable.

## gRPC or the JSON gateway

gRPC, chosen without a measurement. The gateway is a proxy in front of the same gRPC call, and needs
base64 for our binary keys and values. The service uses one call, `Txn`, so its `.proto` file has
70 lines and needs no generated stub. The price is gRPC's threads and libraries in the executable;
the client library does not link it.

Debian's Abseil has deadlock detection on, which showed up in ThreadSanitizer's reports. We guessed
that it caused the 2 ms round trip. It does not. Turning it off, in three alternating pairs of runs
with one etcd member at a load average of about 80, took a lookup from 4.6, 3.0 and 4.7 ms to 2.8,
2.6 and 4.0 ms, and made no difference to 4,000 creates that the noise did not hide. It stays off.

gRPC and its dependencies are not instrumented, so ThreadSanitizer builds suppress reports from
inside them.

## Leases behind a burst

With 40,000 unlinks in flight, all four servers of a test cluster lost their leases: a heartbeat makes
several transactions in sequence, and each waited behind the whole burst in the store's queues. A service now
runs at most 1,024 namespace operations at a time, and renewals bypass that limit. On a machine with a load
average of about 100 (three etcd members, one run each, `metadata_benchmark --files 40000 --concurrency 40000`),
no lease was lost, the creates took 6.6 s instead of 11.3 s, and the unlinks 13.1 s instead of 21.1 s.
4,000 unlinks took 1.4 s.

## Copies behind a burst

With three services, 40,000 unlinks took 22 to 28 s against 1 to 3 s for 4,000, on an 8-core virtual machine. Once the queue is longer than
750 ms, clients send each request to every service. A copy of an applied request fails its batch, whose members then run alone, so each
service made 37,000 transactions. A mutation that has waited for 250 ms now first reads its stored outcome. That leaves 3,400 transactions,
and 6.6 to 11.6 s against 0.3 to 1.0 s. The copies' lookups still triple the reads.
