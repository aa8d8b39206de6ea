#pragma once

#include <fuse_lowlevel.h>

namespace stripeflow::mount {

// Serves the ioctls of mount_protocol/shim_protocol.h. It runs on a reader thread.
void ServeIoctl(fuse_req_t raw, fuse_ino_t id, unsigned command, void* argument,
                fuse_file_info* file, unsigned flags, const void* input, size_t input_size,
                size_t output_size);

}  // namespace stripeflow::mount
