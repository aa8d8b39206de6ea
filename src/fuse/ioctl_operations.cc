#include "fuse/ioctl_operations.h"

#include <cerrno>

#include "mount_protocol/shim_protocol.h"

namespace stripeflow::mount {

void ServeIoctl(fuse_req_t raw, fuse_ino_t /*id*/, unsigned command, void* /*argument*/,
                fuse_file_info* /*file*/, unsigned /*flags*/, const void* /*input*/,
                size_t /*input_size*/, size_t /*output_size*/) {
  if (command == kProbeIoctl) {
    fuse_reply_ioctl(raw, kShimProtocolVersion, nullptr, 0);
  } else {
    fuse_reply_err(raw, ENOTTY);
  }
}

}  // namespace stripeflow::mount
