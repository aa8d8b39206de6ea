#pragma once

#include <aio.h>

// Requests of POSIX aio, without threads: the mount runs the transfer, and the next query of the
// request collects it. The result then goes to the control block, where the C library's aio_error
// and aio_return find it. These functions preserve errno.
namespace stripeflow::preload {

// Returns false if the C library has to serve the request.
bool StartAsynchronousTransfer(aiocb& block, bool is_write);

// Collects the finished transfers of `block`, or with a null `block` those on `descriptor`. Returns
// whether any is unfinished. Async-signal-safe.
bool PollAsynchronousTransfers(int descriptor, const aiocb* block);

// Waits for and collects all transfers on `descriptor`. Async-signal-safe.
void FinishAsynchronousTransfers(int descriptor);

}  // namespace stripeflow::preload
