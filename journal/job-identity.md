# How a mount finds a job

## Problem

The mount read a job's id from `/proc/PID/environ` and sent a datagram for each failure. That read can
[deadlock](bugs/mmap-writers-deadlock-mount.md), and it fails for an exiting, hidden or non-dumpable process. A missing
report looked like success.

## Options

| Option | Verdict |
|---|---|
| `run` registers with each mount through an ioctl, and asks for the result at its end | Not built. A paused or dead mount that the job never uses would delay or fail it, and the open descriptor prevents an unmount. |
| A tag in an unused resource limit | Not built. Any user could copy it. |
| **The mount finds `run` among the caller's ancestors, and connects to it** | Chosen. `/proc/PID/status` needs no mmap lock and no ptrace access. As a subreaper, `run` stays the ancestor of orphans. |

`src/mount_protocol/job.h` has the protocol. An open that could not be reported fails.

A closed socket alone does not prove a mount's death in time: after `umount -f`, calls fail while the mount still runs. So `run`
asks at its end, and the mount answers only while its FUSE connection is intact.

A mount in another PID namespace sees only the caller's user. Failing all jobs of that user was rejected where the file can decide:
the mount holds the failed call while each `run` searches its descendants' descriptors.

## Check

63 rounds of MPI-IO, HDF5, netCDF, PnetCDF and gfortran checkpoints under `run` on 4 servers, some with write-behind. Each killed a server,
the mount, the job, or a server and the job, and then wrote the file again through another mount. All 72 jobs that exited with 0 had every value right.

## Not covered

A call that the kernel fails by itself, such as a write beyond `ulimit -f` with SIGXFSZ ignored, never reaches the mount.
Only [the library](bugs/size-limit-not-reported.md) can report it.
