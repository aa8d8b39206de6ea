#pragma once

#include <thread>

namespace stripeflow::mount {

// Fails each request on `fuse_descriptor` with ENOTCONN, until the result is destroyed. A thread
// that drops pages keeps the connection open, and may be waiting for one of those requests. The
// descriptor may be closed meanwhile.
std::jthread StartRequestRejecter(int fuse_descriptor, std::size_t buffer_size);

}  // namespace stripeflow::mount
