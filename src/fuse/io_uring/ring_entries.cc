#include "fuse/io_uring/ring_entries.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/file_descriptor.h"
#include "fuse/callers/caller.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {
namespace {

constexpr std::string_view kRingName = "anon_inode:[io_uring]";
// 32,768 entries of 128 bytes.
constexpr std::size_t kMaxArraySize = std::size_t{4} << 20;
constexpr std::size_t kMinArraySize = 4096;

// Returns a pidfd. That of the process has no descriptors once its main thread has exited.
FileDescriptor OpenThread(pid_t thread_id) {
  constexpr int kThreadFlag = O_EXCL;  // PIDFD_THREAD of Linux 6.9.
  const long descriptor = ::syscall(SYS_pidfd_open, thread_id, kThreadFlag);
  return FileDescriptor(static_cast<int>(
      descriptor >= 0 ? descriptor : ::syscall(SYS_pidfd_open, ReadProcessId(thread_id), 0)));
}

// Only the process's mapping table has the size of the array, and that is slow to read. But the
// kernel either refuses a larger mapping, or leaves the rest of it without pages.
void AppendEntries(const FileDescriptor& ring, std::vector<io_uring_sqe>& entries) {
  for (std::size_t size = kMaxArraySize; size >= kMinArraySize; size /= 2) {
    void* const array = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, ring.get(), IORING_OFF_SQES);
    if (array == MAP_FAILED) continue;
    for (std::size_t offset = 0; offset < size;) {
      const std::size_t old_count = entries.size();
      const std::size_t part_size = std::max(offset, kMinArraySize);
      entries.resize(old_count + part_size / sizeof(io_uring_sqe));
      const iovec target{&entries[old_count], part_size};
      const iovec source{static_cast<std::byte*>(array) + offset, part_size};
      // A load past the array would raise SIGBUS.
      const ssize_t read_size = ::process_vm_readv(::getpid(), &target, 1, &source, 1, 0);
      entries.resize(old_count + std::max<ssize_t>(read_size, 0) / sizeof(io_uring_sqe));
      if (read_size != static_cast<ssize_t>(part_size)) break;
      offset += part_size;
    }
    ::munmap(array, size);
    return;
  }
}

}  // namespace

std::vector<io_uring_sqe> ReadRingEntries(pid_t thread_id) {
  std::vector<io_uring_sqe> entries;
  const FileDescriptor process = OpenThread(thread_id);
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
  std::error_code error;
  for (const int descriptor : ListNumbers(directory, error)) {
    const std::string path = fmt::format("{}/{}", directory, descriptor);
    if (std::filesystem::read_symlink(path, error) != kRingName) continue;
    // Linux 6.1 does not let process_vm_readv read the process's own mapping.
    const FileDescriptor ring(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
    const std::string own_path = fmt::format("/proc/thread-self/fd/{}", ring.get());
    if (std::filesystem::read_symlink(own_path, error) == kRingName) AppendEntries(ring, entries);
  }
  return entries;
}

bool MayHaveRing(pid_t thread_id) {
  const std::string process = fmt::format("/proc/{}", thread_id);
  std::error_code error;
  // Unlike an empty table, this link tells a kernel thread from an inaccessible process.
  if (std::filesystem::read_symlink(process + "/root", error).empty()) return true;
  if (ReadMappingTable(thread_id).find(kRingName) != std::string::npos) return true;
  const std::vector<int> descriptors = ListNumbers(process + "/fd", error);
  return error || std::ranges::any_of(descriptors, [&](int descriptor) {
           const std::string path = fmt::format("{}/fd/{}", process, descriptor);
           return std::filesystem::read_symlink(path, error) == kRingName;
         });
}

}  // namespace stripeflow::mount
