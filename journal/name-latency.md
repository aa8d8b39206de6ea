# Latency of names

## Problem

On an idle host with 64 servers, 64 threads created 452 files a second (target 2,000), and `rm -r` removed 131 (target 500).
Both rates are set by what waits under the kernel's directory lock.
