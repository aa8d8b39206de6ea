#pragma once

#include "preload/data_call.h"

namespace stripeflow::preload {

// Answers a small read from the windows that the mount has filled with leased bytes, and returns
// like the system call. Returns nullopt, with errno and the file offset unchanged, if the kernel
// has to serve the call.
std::optional<ssize_t> TryWindowRead(const DataCall& call, const FileKey& file);

}  // namespace stripeflow::preload
