# How `stripeflow bench` measures

## Problem

The benchmark is the instrument for every other decision, so its own cost and bias had to be small:
4,000 real processes on one host, one client at 3.2 GB/s, and 1,000 hosts without a common clock.

## Data

Every byte must be verifiable by a process that did not write it, with another process count and
transfer size. So a byte is a function of the run's seed and its offset in the checkpoint.

GB per CPU second into a 1 MiB buffer, three alternating runs on a shared, busy machine:

| Generator | GB/s | Seekable |
|---|---|---|
| `std::mt19937_64` | 1.1 to 1.2 | No |
| ChaCha20 (libsodium) | 1.8 | Yes |
| SplitMix64 of each word's index | 9.1 to 10.4 | Yes |
| **A random 4 KiB table, added to and XORed with two keys for each block** | 42 to 47; verification 28 to 29 | Yes |

The table is not cryptographic, but `zstd -9 --long` (on 64 MiB) and `xz -6` (on 8 MiB) both make its
output larger. A buffer that exceeds the CPU's cache is limited by memory bandwidth instead.

With one rank, even a fast generator is serial with the call: at 10 GB/s it would cap a 3.2 GB/s client
at 2.4 GB/s. When a host has two cores for each rank, a second thread prepares the next buffer, or
verifies the previous one, during the call. It is off otherwise, because 4,000 ranks with two 4 MiB
buffers each need 32 GiB, and on a saturated host it gains nothing.

## Processes

Ranks are forked without `exec`, and report through shared memory: one histogram and one timeline,
updated atomically, and one futex to start. Pipes would need 8,000 descriptors in the parent, and
4,000 writes to start the ranks. A finished rank blocks until the parent kills it, because its exit
(unmapping, and closing 64 connections) would otherwise compete with the slowest ranks, which set the
result.

The ranks, not the parent, fill the timeline: a sampling parent is descheduled exactly when the host
is saturated. A call is spread over its duration. Counting it at completion would draw a job whose
calls last for seconds as a row of spikes.

## Several hosts

Taking the longest host's own elapsed time ignores the skew of the start and flatters the result.
Instead each report carries its age, and the coordinator derives the host's start from the report's
arrival. The error is one transit time, and always makes the result worse.

Wrong guess: that a coordinator's address identifies a run. In the first scripted runs on separate
machines, a fast host began run 2 while host 0 was still in run 1, and was refused for having other
options. A coordinator whose run has started now tells newcomers to retry.
