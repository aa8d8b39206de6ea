#include "fuse/io_uring/ring_probe.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <future>

#include "base/file_descriptor.h"
#include "base/scope_exit.h"
#include "fuse/connection/hidden_directory.h"
#include "fuse/detached_thread.h"
#include "fuse/io_uring/ring_poll.h"
#include "mount_protocol/private_descriptors.h"

namespace stripeflow::mount {
namespace {

constexpr FileId kProbeFileId = kHiddenDirectoryId - 1;
constexpr std::string_view kProbeFileName = "probe";
constexpr std::size_t kRingMappingSize = 4096;

std::atomic<bool> was_polled = false;

template <typename Body>
void SendReply(int descriptor, const fuse_in_header& request, Body body, int error = 0,
               std::uint32_t body_size = sizeof(Body)) {
  fuse_out_header header{static_cast<std::uint32_t>(sizeof(header) + body_size), -error,
                         request.unique};
  const std::array<iovec, 2> parts = {{{&header, sizeof(header)}, {&body, body_size}}};
  std::ignore = ::writev(descriptor, parts.data(), parts.size());
}

fuse_attr MakeProbeAttributes() {
  return {.ino = kProbeFileId,
          .size = 1,
          .mode = S_IFREG | S_IRUSR,
          .nlink = 1,
          .uid = ::geteuid(),
          .gid = ::getegid()};
}

// Returns whether one byte was read at the file offset.
bool ReadThroughRing(int descriptor) {
  io_uring_params parameters{};
  const FileDescriptor ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  const auto map = [&](off_t offset) {
    return ::mmap(nullptr, kRingMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(),
                  offset);
  };
  void* const queues = map(IORING_OFF_SQ_RING);
  void* const entries = map(IORING_OFF_SQES);
  const ScopeExit unmap([&] {
    for (void* address : {queues, entries}) {
      if (address != MAP_FAILED) ::munmap(address, kRingMappingSize);
    }
  });
  if (queues == MAP_FAILED || entries == MAP_FAILED) return false;
  static std::byte buffer;  // The read may outlive a failed wait.
  io_uring_sqe& entry = *static_cast<io_uring_sqe*>(entries);
  entry.opcode = IORING_OP_READ;
  entry.fd = descriptor;
  entry.off = UINT64_MAX;
  entry.addr = reinterpret_cast<std::uintptr_t>(&buffer);
  entry.len = 1;
  std::byte* const fields = static_cast<std::byte*>(queues);
  *reinterpret_cast<std::uint32_t*>(fields + parameters.sq_off.tail) = 1;
  return ::syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0) == 1 &&
         reinterpret_cast<io_uring_cqe*>(fields + parameters.cq_off.cqes)->res == 1;
}

}  // namespace

std::optional<RingBehavior> ProbeRingBehavior(const KernelConnection& connection, int open_flags) {
  const std::string path = fmt::format("{}/{}", connection.hidden_directory, kProbeFileName);
  std::packaged_task<std::optional<RingBehavior>()> probe([=]() -> std::optional<RingBehavior> {
    if (!IsolateDescriptors()) return std::nullopt;
    const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | open_flags));
    was_polled = false;
    if (!file.is_valid() || !ReadThroughRing(file.get())) return std::nullopt;
    return RingBehavior{::lseek(file.get(), 0, SEEK_CUR) == 1, was_polled};
  });
  std::future<std::optional<RingBehavior>> result = probe.get_future();
  return StartDetachedThread(std::move(probe)) ? result.get() : std::nullopt;
}

bool ServeProbeRequest(int descriptor, ByteView request) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  if (header.nodeid == kHiddenDirectoryId && header.opcode == FUSE_LOOKUP &&
      AsString(request.subspan(sizeof(header))).starts_with(kProbeFileName)) {
    SendReply(descriptor, header,
              fuse_entry_out{.nodeid = kProbeFileId, .attr = MakeProbeAttributes()});
    return true;
  }
  if (header.nodeid != kProbeFileId || header.opcode == FUSE_FORGET) return false;
  switch (header.opcode) {
    case FUSE_GETATTR:
      SendReply(descriptor, header, fuse_attr_out{.attr = MakeProbeAttributes()});
      break;
    case FUSE_OPEN:
      SendReply(descriptor, header, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
      break;
    case FUSE_POLL: {
      fuse_poll_in poll{};
      std::memcpy(&poll, &request[sizeof(header)], sizeof(poll));
      if (ClassifyPoll(poll.events) == RingPoll::kAttempt) was_polled = true;
      SendReply(descriptor, header, fuse_poll_out{.revents = POLLIN});
      break;
    }
    case FUSE_READ:
      SendReply(descriptor, header, std::byte());
      break;
    default:
      const bool is_close = header.opcode == FUSE_FLUSH || header.opcode == FUSE_RELEASE;
      SendReply(descriptor, header, std::byte(), is_close ? 0 : EPERM, /*body_size=*/0);
  }
  return true;
}

}  // namespace stripeflow::mount
