# How `run` learns of a call that no mount serves

## Problem

A mount connected to `run` at the job's first `open`, after its lookup. In a stress test, 3 of 21 jobs that a killed mount had failed exited with 0.
A job whose first call followed the death, a `umount -f` or an unmount did so too. The kernel keeps no record of such a call.

## Options

| Option | Verdict |
|---|---|
| Every dead mount fails every job of the host | Not built. One stale mount point would fail unrelated jobs. |
| Trace the job with ptrace or seccomp | Not built. The first excludes debuggers, the second disables set-user-ID programs, and both stop the job at each call. |
| **The mount connects before it serves the first request** | Chosen. It misses requests that the mount has not read. |
| **A child process keeps a clone of the FUSE device** | Chosen. After the mount's death it reports each request, and then answers `ENOTCONN`. That covers static programs and a mount that was paused. It does not survive an abort or an unmount. |
| **An unmount fails the running jobs that have used the mount** | Chosen, except for a job that has started the mount itself. |
| **The library watches the calls with a path** | Chosen for the rest, such as the time between a crash and systemd's restart. Those calls give `ENOENT`, or succeed in the bare mount point. |

## False failures

A model-run test found three healthy jobs that exited with 74, and a loaded machine a fourth.

| Job | Cause | Now |
|---|---|---|
| A process cannot search the mount point's parents | The library took its failed `statx` for an unmount. | `EACCES` is none: the process cannot reach the directory below the mount either. |
| A process has covered the mount point, or lacks it in its own mount namespace | The library cannot tell that from an unmount. | `run` checks the report against its own mount table. It compares mount ids, since the next mount gets the same device. |
| `df` had seen another mount, which was then unmounted | The `stat` of a mount point connected the job for good. | That request connects it only until the reply. |
| It unmounted its own mount and ended | The mount recognized the job by its name, which `run` gives up at the end. | It compares process ids. It also compares mount ids to tell an unmount from an abort. |

## Limit

A job's first call is missed if neither the library nor a process of the mount sees it. The library sees no static program, raw system call or
other network namespace than that of `run`. No process sees a call after an abort, an unmount or the death of the child too, or one that the
mount has read in the instant before its death. Only the first two options could report those.

## Cost, counted

- The mount reads `/proc/PID/status` of each ancestor once a second for each thread that makes calls on names or attributes,
  and once more for the `stat` of the mount point that precedes them.
- The library makes one local `statx` for each mount after a call with a path, except after a successful `stat`, `access` or `readlink`.
  While a mount is absent, it also makes one `readlink` for each name in the path.
- A killed mount leaves one process until the unmount. If the mount cannot exit, its waiting calls end after 2 s instead of at once.
- A job that no longer needs a mount exits with 74 if that is unmounted.

## Test

`tests/mount/programs/dead_mount_test.cc`
