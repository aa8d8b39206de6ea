#include "preload/data_call.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <array>
#include <charconv>
#include <cstdlib>
#include <limits>

#include "mount_protocol/job_report.h"
#include "mount_protocol/shim_protocol.h"
#include "preload/next_function.h"
#include "preload/system_calls.h"

namespace stripeflow::preload {
namespace {

// Formats without allocating, and drops what does not fit.
template <std::size_t kCapacity>
class FixedString {
 public:
  FixedString& operator<<(std::string_view text) {
    const std::size_t size = std::min(text.size(), kCapacity - size_);
    std::copy_n(text.data(), size, text_.data() + size_);
    size_ += size;
    return *this;
  }
  FixedString& operator<<(std::size_t number) {
    std::array<char, std::numeric_limits<std::size_t>::digits10 + 1> digits;
    return *this << std::string_view(digits.data(),
                                     std::to_chars(digits.begin(), digits.end(), number).ptr);
  }
  std::string_view view() const { return {text_.data(), size_}; }
  const char* c_str() const { return text_.data(); }

 private:
  std::array<char, kCapacity + 1> text_{};
  std::size_t size_ = 0;
};

// Copied at load time, because getenv is not async-signal-safe.
const auto kJobId = [] {
  FixedString<kJobNameSize + kJobSecretSize + 1> job_id;
  if (const char* value = std::getenv(kJobVariable)) job_id << value;
  return job_id;
}();

}  // namespace

std::optional<std::uint32_t> GetTransferFlags(const DataCall& call) {
  const long flags = ::syscall(SYS_fcntl, call.descriptor, F_GETFL);
  if (flags < 0 || (flags & O_PATH) != 0) return std::nullopt;
  if (!call.is_write) return 0;
  if ((flags & O_APPEND) != 0) return std::nullopt;
  return kTransferWrites | ((flags & (O_DSYNC | O_DIRECT)) != 0 ? kTransferIsSynchronous : 0U);
}

bool IsEligibleRange(const DataCall& call, off_t offset) {
  off_t end_offset = 0;
  if (offset < 0 || __builtin_add_overflow(offset, call.size, &end_offset)) return false;
  rlimit limit{};
  return !call.is_write || (::getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
                            static_cast<rlim_t>(end_offset) <= limit.rlim_cur);
}

ssize_t RepeatThroughKernel(const DataCall& call, const FileKey& file, off_t offset) {
  if (IdentifyFile(call.descriptor, SIZE_MAX) != file) return FailWith(EBADF);
  const auto transfer = call.is_write ? SF_NEXT(pwritev) : SF_NEXT(preadv);
  return transfer(call.descriptor, call.buffers.data(), static_cast<int>(call.buffers.size()),
                  offset);
}

off_t ReserveRange(const DataCall& call) {
  const auto size = static_cast<off_t>(call.size);
  const off_t end_offset = ::lseek(call.descriptor, size, SEEK_CUR);
  return end_offset < 0 ? -1 : end_offset - size;
}

void ReturnUnusedRange(const DataCall& call, off_t offset, ssize_t result) {
  const auto size = static_cast<off_t>(call.size);
  if (call.offset || result == size) return;
  const ErrnoGuard errno_guard;
  // If another writer has taken the next range, its data must not be overwritten.
  if (call.is_write && ::lseek(call.descriptor, 0, SEEK_CUR) != offset + size) return;
  ::lseek(call.descriptor, std::max(result, 0L) - size, SEEK_CUR);
}

ssize_t RepeatReservedCall(const DataCall& call, const FileKey& file, off_t offset) {
  const ssize_t result = RepeatThroughKernel(call, file, offset);
  ReturnUnusedRange(call, offset, result);
  return result;
}

void ReportIfMountIsDead(const DataCall& call) {
  if (errno != ENOTCONN && errno != ECONNABORTED) return;
  const ErrnoGuard errno_guard;
  FixedString<32> link;
  link << "/proc/self/fd/" << call.descriptor;
  std::array<char, 512> path;
  const ssize_t path_size = ::readlink(link.c_str(), path.data(), path.size());
  FixedString<640> message;
  message << (call.is_write ? "write" : "read") << " of size=" << call.size << " on "
          << std::string_view(path.data(), std::max(path_size, 0L)) << " by pid=" << ::getpid()
          << ": the mount has exited";
  ReportJobFailure(kJobId.view(), message.view());
}

}  // namespace stripeflow::preload
