#include "fuse/kernel_size.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>
#include <thread>

#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

bool QueryThroughDescriptors(pid_t thread_id, FileId file) {
  bool is_found = false;
  std::error_code error;
  std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", thread_id), error);
  for (; !error && link != std::filesystem::directory_iterator(); link.increment(error)) {
    struct statx attributes {};
    const auto query = [&](int flags) {
      return ::statx(AT_FDCWD, link->path().c_str(), flags, STATX_INO | STATX_SIZE, &attributes) ==
             0;
    };
    if (!query(AT_STATX_DONT_SYNC) || attributes.stx_ino != file) continue;
    // An older reply may still displace the first answer, but none can displace the second.
    is_found |= query(AT_STATX_FORCE_SYNC) && query(AT_STATX_FORCE_SYNC);
  }
  return is_found;
}

}  // namespace

bool RefreshKernelSize(pid_t thread_id, FileId file) {
  bool is_refreshed = false;
  // If this process is killed, a thread that waits for the mount ends only when the FUSE device is
  // closed. So that thread must not hold it open.
  std::thread([&] {
    is_refreshed = IsolateDescriptors() && QueryThroughDescriptors(thread_id, file);
  }).join();
  return is_refreshed;
}

}  // namespace stripeflow::mount
