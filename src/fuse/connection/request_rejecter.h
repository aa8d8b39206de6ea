#pragma once

#include <linux/fuse.h>

#include <thread>

#include "base/bytes.h"
#include "base/function.h"

namespace stripeflow::mount {

using RequestObserver = Function<void(const fuse_in_header&)>;

// Waits up to `timeout_ms` for a request on the non-blocking `fuse_descriptor`, passes it to the
// optional `observer`, and fails it with ENOTCONN. Returns false if the connection has ended.
bool RejectNextRequest(int fuse_descriptor, ByteVector& buffer, int timeout_ms,
                       const RequestObserver& observer = nullptr);

// Fails each request on `fuse_descriptor` with ENOTCONN, until the result is destroyed. A thread
// that drops pages keeps the connection open, and may be waiting for one of those requests. The
// descriptor may be closed meanwhile.
std::jthread StartRequestRejecter(int fuse_descriptor, std::size_t buffer_size);

}  // namespace stripeflow::mount
