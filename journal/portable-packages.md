# Packages for Rocky Linux

Most HPC sites run Rocky Linux or a relative, and the build needs Debian's RocksDB, gRPC and a dozen other libraries.

| Option | Result |
|---|---|
| Build on Rocky Linux | No such host or repository was available, so the recipe could not be tested. |
| Build everything against conda-forge's libraries and its glibc 2.28, for Rocky Linux 8 | Not built. The latest versions on offer were etcd 3.4.16, below our minimum, and libfuse 3.10.4. With RocksDB 11 for 7.8, it would be a second product that no test runs. |
| Carry glibc too | The two libraries run on the glibc of users' programs anyway, and user and host names need the host's NSS modules. |
| **Pack the Debian 12 build with its libraries, for glibc 2.34** | Chosen. The code and the libraries are those that the tests run. |

We expected that a build on glibc 2.36 needs 2.36. Of the 88 ELF files, only two need more than 2.34: `libstdc++` for `arc4random`, and `libgcc_s` for
`_dl_find_object`. The archive takes these from conda-forge. Many others need exactly 2.34, which merged `libpthread` into `libc`, so 2.28 is not cheap.
`make-archive` checks the symbol versions of every file. It refused Debian's `libstdc++`, and `libstripeflow.so` before the change below.

## What enters users' programs

- The preload library needs only `libc`, and `run` sets no `LD_LIBRARY_PATH`. The executable finds its libraries through `DT_RPATH`, which a child does not inherit and an environment module cannot override.
- A C++ program loads the host's `libstdc++` before `libstripeflow.so`, so a bundled one would not help. Rocky Linux 9 has that of GCC 11, and the library needed one symbol of GCC 12, `condition_variable::wait`.
  Its one use now calls `pthread_cond_wait`. The library's other dependencies (fmt, ISA-L, libsodium) are in a directory of their own, without a C++ runtime.

etcd is a separate RPM with `/usr/bin/etcd`, since the runbooks call `etcdctl`, and a site may have its own.

## Test

`make test-archive` unpacks the archive at another path, in a root directory with glibc 2.34, the `libstdc++` of GCC 11, ten tools and none of the host's other files, and binds all symbols at load time.
It starts four servers, mounts through the helper, writes a checkpoint under `run`, kills a server, verifies the checkpoint before and after that server's restart, and runs the C example. It passed.
The first attempt failed because Debian's `jq` needs glibc 2.35, which shows that the host's glibc is out of reach.

Not tested: a real Rocky Linux host, and with it Linux 5.14, SELinux, its systemd, `dnf` and its `fusermount3`. The test used Linux 7.3.
