#include "fuse/connection/handshake.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "base/bytes.h"
#include "base/text_file.h"

namespace stripeflow::mount {
namespace {

// The version of libfuse 3.10, whose structures every later libfuse also uses.
constexpr std::uint32_t kMinorVersion = 31;
// The protocol of Linux 6.18. Linux 6.12 still has the lock in fuse_flush.
constexpr std::uint32_t kLocklessFlushMinorVersion = 45;
constexpr std::size_t kDefaultPageLimit = 256;
// Larger requests would mainly add memory.
constexpr std::size_t kMaxRequestSize = 16 * kMiB;
// Of the requests for the page cache. Past this count the kernel reads ahead less. It must not
// queue them, since those that wait for one server would block all others, and all releases.
constexpr std::uint16_t kCongestionRequestCount = 192;
// Without HANDLE_KILLPRIV, the kernel would clear privilege bits by setting a whole, older mode.
// Left out: ATOMIC_O_TRUNC, so that the kernel sends setattr; and
// READDIRPLUS, whose attributes would expire at once.
constexpr std::uint32_t kFeatures = FUSE_ASYNC_READ | FUSE_EXPLICIT_INVAL_DATA | FUSE_BIG_WRITES |
                                    FUSE_FLOCK_LOCKS | FUSE_MAX_PAGES | FUSE_PARALLEL_DIROPS |
                                    FUSE_POSIX_LOCKS | FUSE_HANDLE_KILLPRIV | FUSE_INIT_EXT;
// A default ACL replaces the umask, so the kernel must not apply that.
constexpr std::uint32_t kAclFeatures = FUSE_POSIX_ACL | FUSE_DONT_MASK;
// Without FUSE_DIRECT_IO_ALLOW_MMAP, only backing files have shared mappings. With it, each mmap of
// another file would drop the pages that reads are filling.
// FUSE_PASSTHROUGH, and the field max_stack_depth, which follows flags2.
constexpr std::uint32_t kPassthroughFlag2 = 1 << 5;
constexpr std::uint32_t kMaxStackDepth = 1;
constexpr std::size_t kMaxStackDepthOffset =
    offsetof(fuse_init_out, flags2) + sizeof(std::uint32_t);

// Linux 6.13 made the limit configurable.
std::size_t ReadPageLimit() {
  const Result<std::string> text = ReadTextFile("/proc/sys/fs/fuse/max_pages_limit");
  return text.ok() ? std::strtoul(text->c_str(), nullptr, 10) : kDefaultPageLimit;
}

// The mount holds a buffer for each request in progress, and a caller can pass the same memory to
// any number of calls. Past this count, submissions wait in the kernel.
std::uint16_t ChooseMaxAsyncRequestCount(std::size_t max_request_size) {
  const auto memory_size = static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES)) * ::getpagesize();
  return std::clamp<std::size_t>(memory_size / 4 / max_request_size,
                                 std::size_t{2} * kCongestionRequestCount, UINT16_MAX);
}

}  // namespace

std::size_t GetMaxTransferSize() {
  const auto page_size = static_cast<std::size_t>(::getpagesize());
  // A buffer that is not aligned needs one more page.
  return std::min(ReadPageLimit(), kMaxRequestSize / page_size + 1) * page_size;
}

Result<KernelProperties> AnswerInitRequest(fuse_session* session, RequestedFeatures features) {
  const int descriptor = fuse_session_fd(session);
  struct {
    fuse_in_header header;
    fuse_init_in body;
    std::byte spare[FUSE_MIN_READ_BUFFER];
  } request{};
  const ssize_t request_size = ::read(descriptor, &request, sizeof(request));
  if (request_size < 0) return MakeSystemError("read FUSE_INIT");
  if (request.header.opcode != FUSE_INIT || request.body.major != FUSE_KERNEL_VERSION) {
    return MakeError(EPROTO, "the kernel sent opcode={} with FUSE version={}",
                     request.header.opcode, request.body.major);
  }

  const std::uint32_t kernel_minor_version = request.body.minor;
  const std::uint32_t requested_flags = kFeatures | (features.has_acls ? kAclFeatures : 0) |
                                        (features.has_async_io ? FUSE_ASYNC_DIO : 0);
  const std::size_t max_size = GetMaxTransferSize();
  struct {
    fuse_out_header header;
    fuse_init_out body;
  } reply{{.len = sizeof(reply), .unique = request.header.unique},
          {.major = FUSE_KERNEL_VERSION,
           .minor = kMinorVersion,
           .max_readahead = request.body.max_readahead,
           .flags = request.body.flags & requested_flags,
           .max_background = features.has_async_io ? ChooseMaxAsyncRequestCount(max_size)
                                                   : std::uint16_t{UINT16_MAX},
           .congestion_threshold = kCongestionRequestCount,
           .max_write = static_cast<std::uint32_t>(max_size),
           .time_gran = 1,
           .max_pages = static_cast<std::uint16_t>(max_size / ::getpagesize())}};
  if (features.has_passthrough) {
    reply.body.flags2 |= request.body.flags2 & kPassthroughFlag2;
    std::memcpy(reinterpret_cast<std::byte*>(&reply.body) + kMaxStackDepthOffset, &kMaxStackDepth,
                sizeof(kMaxStackDepth));
  }
  if (::write(descriptor, &reply, sizeof(reply)) < 0) return MakeSystemError("answer FUSE_INIT");

  // libfuse serves nothing before it has seen this request. The kernel ignores its second reply.
  const fuse_buf buffer{.size = static_cast<std::size_t>(request_size), .mem = &request};
  fuse_session_process_buf(session, &buffer);
  return KernelProperties{max_size, kernel_minor_version < kLocklessFlushMinorVersion};
}

Result<dev_t> ReadDeviceNumber(const std::string& path) {
  struct statx root {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &root) != 0) {
    return MakeSystemError(fmt::format("statx of {}", path));
  }
  return makedev(root.stx_dev_major, root.stx_dev_minor);
}

FileDescriptor CloneDevice(int fuse_descriptor) {
  FileDescriptor clone(::open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (::ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &fuse_descriptor) != 0) return {};
  return clone;
}

bool IsAborted(int fuse_descriptor) {
  pollfd event{.fd = fuse_descriptor};
  return ::poll(&event, 1, 0) > 0;
}

}  // namespace stripeflow::mount
