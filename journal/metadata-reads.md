# What a lookup waits for

## Problem

On 107 machines, 4,000 ranks needed 88 s for 100,000 files. Inside the metadata service a lookup took 100 ms, and 26 to 32 ms with only two mounts, where one round trip to etcd takes 8 to 10 ms.
Each lookup waited for its transaction, then for the status of a member, and then for the witnesses to flush the latest change of anyone.

## Changes

| Change | Reason |
|---|---|
| A lookup waits only for the changes that it shows (`specs/lookup_revision.pml`) | A rank mostly reads keys whose last change is its own, and was acknowledged. |
| The status call no longer holds a batch's worker | It was a third of each batch's time. |
| A server that has the last reply waits for the next one | Under load the progress had always advanced, so servers called without a pause. |
| A loaded service sends one batch at a time, unless it is full | A request costs the leader as much as 200 keys. |
| More than 256 keys are read outside the log | etcd applies the log on one core. |
