#include "fuse/pages/write_back_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "fuse/connection/child_process.h"
#include "fuse/pages/page_extents.h"

namespace stripeflow::mount {
namespace {

// A worker's exit waits for all dirty pages of its file, and so for a silent server.
constexpr int kMaxWorkerCount = 256;
constexpr int kReapIntervalMs = 100;
// The child's descriptors.
constexpr int kSocket = 0;
constexpr int kRootDirectory = 1;

struct Command {
  FileId file = 0;
  Extent extent;
};

bool IsUnderWriteBack(int file, Extent extent) {
  // cachestat of Linux 6.5, whose range has the layout of an Extent.
  constexpr long kCacheStatCall = 451;
  struct {
    std::uint64_t cached_count, dirty_count, write_back_count, evicted_count, recent_count;
  } counts{};
  return ::syscall(kCacheStatCall, file, &extent, &counts, 0) == 0 && counts.write_back_count != 0;
}

[[noreturn]] void RunWorker(const Command& command) {
  ::close(kSocket);
  std::array<char, 32> name{};
  std::to_chars(name.data(), &name.back(), command.file);
  const int file = ::openat(kRootDirectory, name.data(), O_RDWR);
  const auto offset = static_cast<off_t>(command.extent.offset);
  const std::size_t size = command.extent.size;
  void* pages = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file, offset);
  if (pages == MAP_FAILED) ::_exit(1);
  for (std::size_t start = 0; start < size; start += kPageSize) {
    // The fault would wait for a write-back that the mount is already delaying.
    if (IsUnderWriteBack(file, {command.extent.offset + start, kPageSize})) continue;
    // It changes no byte, and fails past the end of the file.
    if (::madvise(static_cast<std::byte*>(pages) + start, kPageSize, MADV_POPULATE_WRITE) != 0)
      break;
  }
  ::_exit(::sync_file_range(file, offset, static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE));
}

[[noreturn]] void ServeCommands() {
  ::setpgid(0, 0);
  int worker_count = 0;
  while (true) {
    while (::waitpid(-1, nullptr, worker_count < kMaxWorkerCount ? WNOHANG : 0) > 0) --worker_count;
    pollfd entry{.fd = kSocket, .events = POLLIN};
    if (::poll(&entry, 1, worker_count != 0 ? kReapIntervalMs : -1) <= 0) continue;
    Command command;
    if (::recv(kSocket, &command, sizeof(command), 0) != sizeof(command)) ::_exit(0);
    const pid_t worker_id = ::fork();
    if (worker_id == 0) RunWorker(command);
    if (worker_id > 0) ++worker_count;
  }
}

}  // namespace

WriteBackProcess::WriteBackProcess(int root_descriptor) {
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  process_id_ = StartChildProcess("sf-fuse-pages", child_socket.get(), root_descriptor);
  if (process_id_ == 0) ServeCommands();
}

WriteBackProcess::~WriteBackProcess() { StopChildProcess(process_id_); }

Status WriteBackProcess::StartWriteBack(FileId file, Extent extent) const {
  const Command command{file, extent};
  if (::send(socket_.get(), &command, sizeof(command), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0 ||
      errno == EAGAIN) {
    return {};
  }
  return MakeSystemError("send a command to the process sf-fuse-pages", EIO);
}

bool WriteBackProcess::IsWorker(pid_t thread_id) const {
  return process_id_ > 0 && ::getpgid(thread_id) == process_id_;
}

}  // namespace stripeflow::mount
