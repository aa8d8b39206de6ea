#include "fuse/io_uring/ring_entries.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cinttypes>
#include <filesystem>
#include <map>
#include <sstream>

#include "base/file_descriptor.h"
#include "fuse/callers/caller.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {
namespace {

constexpr std::string_view kRingName = "anon_inode:[io_uring]";
// 32,768 entries of 128 bytes.
constexpr std::size_t kMaxArraySize = std::size_t{4} << 20;

// Returns the size of each ring's array of entries, by the ring's inode number.
std::map<std::uint64_t, std::size_t> ReadEntryArraySizes(pid_t thread_id) {
  std::map<std::uint64_t, std::size_t> sizes;
  std::istringstream lines(ReadMappingTable(thread_id));
  for (std::string line; std::getline(lines, line);) {
    if (!line.ends_with(kRingName)) continue;
    std::size_t start = 0;
    std::size_t end = 0;
    std::size_t offset = 0;
    std::uint64_t inode = 0;
    std::sscanf(line.c_str(), "%zx-%zx %*s %zx %*s %" SCNu64, &start, &end, &offset, &inode);
    if (offset == IORING_OFF_SQES) sizes[inode] = end - start;
  }
  return sizes;
}

}  // namespace

std::vector<io_uring_sqe> ReadRingEntries(pid_t thread_id) {
  std::vector<io_uring_sqe> entries;
  auto sizes = ReadEntryArraySizes(thread_id);
  const FileDescriptor process(
      static_cast<int>(::syscall(SYS_pidfd_open, ReadProcessId(thread_id), 0)));
  const std::string directory = fmt::format("/proc/{}/fd", thread_id);
  std::error_code error;
  for (const int descriptor : ListNumbers(directory, error)) {
    if (sizes.empty()) break;
    const std::string path = fmt::format("{}/{}", directory, descriptor);
    if (std::filesystem::read_symlink(path, error) != kRingName) continue;
    // Linux 6.1 does not let process_vm_readv read the process's own mapping.
    const FileDescriptor ring(
        static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
    const std::string own_path = fmt::format("/proc/thread-self/fd/{}", ring.get());
    const Result<FileIdentity> identity = ReadFileIdentity(own_path);
    if (!identity.ok() || std::filesystem::read_symlink(own_path, error) != kRingName) continue;
    const auto size = sizes.extract(identity->inode);
    if (!size) continue;
    void* const array =
        ::mmap(nullptr, size.mapped(), PROT_READ, MAP_SHARED, ring.get(), IORING_OFF_SQES);
    if (array == MAP_FAILED) continue;
    const std::size_t old_count = entries.size();
    entries.resize(old_count + std::min(size.mapped(), kMaxArraySize) / sizeof(io_uring_sqe));
    const iovec target{&entries[old_count], (entries.size() - old_count) * sizeof(io_uring_sqe)};
    const iovec source{array, target.iov_len};
    // A mapping can be larger than the array, and a load past that would raise SIGBUS.
    ::process_vm_readv(::getpid(), &target, 1, &source, 1, 0);
    ::munmap(array, size.mapped());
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
