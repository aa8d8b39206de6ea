#include "mount_protocol/user_ioctls.h"

#include <fcntl.h>

#include "base/file_descriptor.h"

namespace stripeflow {

Status CallMountIoctl(const std::string& path, unsigned command, void* message,
                      std::string_view action) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  if (file.is_valid() && ::ioctl(file.get(), command, message) == 0) return {};
  const int code = errno;
  if (code == ENOTTY) return MakeError(code, "{} is not on a Stripeflow mount", path);
  return MakeSystemError(fmt::format("cannot {} {}", action, path), code);
}

}  // namespace stripeflow
