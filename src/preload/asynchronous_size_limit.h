#pragma once

// The part of size_limit.h for POSIX aio and libaio. The program may never ask for the result of an
// asynchronous write, so the library predicts it. An append's offset depends on the writes before
// it, so the library also reads its result.
namespace stripeflow::preload {

// Reports the POSIX aio appends that have ended at the limit. Call it before the program can reuse
// their control blocks or descriptors. It is async-signal-safe, and preserves errno.
void CheckQueuedAppends();

}  // namespace stripeflow::preload
