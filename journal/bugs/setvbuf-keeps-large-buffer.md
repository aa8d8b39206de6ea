# `setvbuf` without a buffer did not override `--buffer-size`

**Found by** a model-run test of the clients.

**Symptom.** A program that asked for 8 KiB with a null buffer, and was killed, lost up to the 4 MiB of `run --buffer-size 4MiB`.

**Cause.** For a null buffer, glibc ignores the size and keeps the stream's present buffer.

**Fix.** The preload library interposes `setvbuf`, and replaces its own buffer if the program asks for a smaller one.
The first version always allocated 8 KiB, as glibc does. A second model-run test showed that a program that asks for 16 MiB then took ten times as long.

**Test.** `StreamBufferTest`.
