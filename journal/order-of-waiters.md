# The order of waiters

## Problem

On machines, the slowest call of 20,000 ranks took 43 s where the median took 5, and the last clients finished alone while the disks idled.
The sections on measurements follow.
