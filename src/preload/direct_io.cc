#include "preload/direct_io.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>

#include "mount_protocol/job.h"

namespace stripeflow::preload {
namespace {

void ReportFailure(const DataCall& call, std::string_view cause) {
  const char* job_id = std::getenv(kJobVariable);
  if (job_id == nullptr) return;
  std::array<char, PATH_MAX> path{};
  const std::string link = fmt::format("/proc/self/fd/{}", call.descriptor);
  const ssize_t path_size = ::readlink(link.c_str(), path.data(), path.size());
  ReportJobFailure(job_id, fmt::format("{} of size={} on {} by pid={}: {}",
                                       call.is_write ? "write" : "read", GetTotalSize(call.buffers),
                                       std::string_view(path.data(), std::max(path_size, 0L)),
                                       ::getpid(), cause));
}

}  // namespace

std::size_t GetTotalSize(std::span<const iovec> buffers) {
  std::size_t size = 0;
  for (const iovec& buffer : buffers) {
    if (__builtin_add_overflow(size, buffer.iov_len, &size)) return SIZE_MAX;
  }
  return size;
}

void ReportIfMountIsDead(const DataCall& call) {
  const int error = errno;
  if (error == ENOTCONN || error == ECONNABORTED) ReportFailure(call, "the mount has exited");
  errno = error;
}

}  // namespace stripeflow::preload
