# `run` missed three calls of the C library

**Found by** an independent model-run attempt to break the earlier fixes of `run`.

**Symptom.** A job exited with 0 after `pwritev2` with a flag, or `dprintf`, had failed past `ulimit -f`. It did so too if its first call after an unmount was `mkstemps`, whose file then lay in the bare mount point.

**Cause.** The kernel answers these without a request, so only the preload library can see them. `pwritev2` skipped the check, and the other two make their system calls inside the C library.

**Fix.** The library checks them, with their fortified and 64-bit forms.

**What remains.** No interposer sees every call that the C library makes for itself, such as the file actions of `posix_spawn`, or `glob`. That is a limit of the same kind as static programs. A seccomp filter would see them all, but needs `no_new_privs`, which changes what a job can run.

**Tests.** `JobTest.OtherCallsBeyondTheFileSizeLimitFailTheJob` and `UnservedCallTest`.
