# `setvbuf` without a buffer did not override `--buffer-size`

**Found by** a model-run test of the clients.

**Symptom.** A program that asked for 8 KiB with a null buffer, and was killed, lost up to the 4 MiB of `run --buffer-size 4MiB`.

**Cause.** For a null buffer, glibc ignores the size and keeps the stream's present buffer.

**Fix.** The preload library interposes `setvbuf`, and replaces its own buffer by one of the C library's usual size.

**Test.** `StreamBufferTest`.
