#include "store/io/file_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <algorithm>
#include <cstring>
#include <mutex>

#include "base/file_descriptor.h"
#include "base/thread_pool.h"

namespace stripeflow {
namespace {

// Above the number of operations that the store issues at once, so that none waits for a thread.
constexpr std::size_t kMaxThreadCount = 32;
// XFS needs as much free space as a call of fallocate covers, even where the file has blocks.
constexpr std::uint64_t kMaxReallocationSize = 8 * kMiB;

// Adjacent buffers become one element.
template <typename View>
std::vector<iovec> MakeIoVectors(const std::vector<View>& buffers) {
  std::vector<iovec> vectors;
  const std::byte* previous_end = nullptr;
  for (const View& buffer : buffers) {
    if (buffer.data() == previous_end) {
      vectors.back().iov_len += buffer.size();
    } else {
      vectors.push_back({const_cast<std::byte*>(buffer.data()), buffer.size()});
    }
    previous_end = buffer.data() + buffer.size();
  }
  return vectors;
}

// Calls preadv or pwritev until it has transferred everything or returns 0. Leaves the remainder
// in `vectors`. Returns false on an error, with errno set.
bool TransferVectors(decltype(&::preadv) transfer, int descriptor, std::uint64_t offset,
                     std::span<iovec>& vectors) {
  while (!vectors.empty()) {
    const ssize_t result = transfer(descriptor, vectors.data(), static_cast<int>(vectors.size()),
                                    static_cast<off_t>(offset));
    if (result < 0 && errno == EINTR) continue;
    if (result <= 0) return result == 0;
    offset += result;
    for (auto remaining = static_cast<std::size_t>(result); remaining > 0;) {
      iovec& first = vectors.front();
      const std::size_t size = std::min(remaining, first.iov_len);
      first = {static_cast<std::byte*>(first.iov_base) + size, first.iov_len - size};
      remaining -= size;
      if (first.iov_len == 0) vectors = vectors.subspan(1);
    }
  }
  return true;
}

// The operations of one job.
struct Chain {
  // On the loop. The job has finished the first `count` operations.
  void Complete(std::size_t count) {
    while (completed_count < count) {
      const std::size_t index = completed_count++;
      std::exchange(operations[index].on_done, nullptr)(std::move(outcomes[index]));
    }
  }

  std::vector<DiskOperation> operations;
  std::vector<Status> outcomes = std::vector<Status>(operations.size());
  std::size_t completed_count = 0;
};

class FileDisk final : public Disk {
 public:
  FileDisk(EventLoop& loop, FileDescriptor file, std::string path, std::uint64_t initial_size)
      : loop_(loop),
        file_(std::move(file)),
        path_(std::move(path)),
        initial_size_(initial_size),
        space_(QueryDiskSpace(file_.get())),
        pool_(loop, "disk", kMaxThreadCount) {}

  // One job, so that no operation waits for two thread wake-ups.
  void Submit(std::vector<DiskOperation> operations) override {
    const auto chain = std::make_shared<Chain>(Chain{std::move(operations)});
    const std::size_t count = chain->operations.size();
    auto run = [this, chain, count] {
      for (std::size_t index = 0; index < count; ++index) {
        chain->outcomes[index] = std::visit([this](auto& request) { return Execute(request); },
                                            chain->operations[index].request);
        if (index + 1 == count || chain->operations[index].may_complete_with_next) continue;
        loop_.Post([reference = std::weak_ptr(chain), index] {
          if (const auto running = reference.lock()) running->Complete(index + 1);
        });
      }
    };
    pool_.Run(std::move(run), [chain, count] { chain->Complete(count); });
  }

  void Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) override {
    RunWithSpaceLock([this, offset, size] { return AllocateRange(offset, size); },
                     std::move(on_done));
  }

  void Truncate(std::uint64_t size, Completion on_done) override {
    const auto truncate = [this, size] {
      if (::ftruncate(file_.get(), static_cast<off_t>(size)) == 0) return Status();
      return DescribeError("truncate", size, errno);
    };
    RunWithSpaceLock(truncate, std::move(on_done));
  }

  std::uint64_t GetInitialSize() const override { return initial_size_; }
  std::uint64_t GetAllocatedSize() const override { return initial_size_; }
  bool HasUnwrittenExtents() const override {
    struct statfs file_system = {};
    return ::fstatfs(file_.get(), &file_system) == 0 &&
           (file_system.f_type == EXT4_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC);
  }
  std::optional<DiskSpace> GetSpace() const override { return space_; }

  void RefreshSpace(Completion on_done) override {
    const auto space = std::make_shared<std::optional<DiskSpace>>();
    const auto query = [this, space] {
      *space = QueryDiskSpace(file_.get());
      return Status();
    };
    RunWithSpaceLock(query, [this, space, on_done = std::move(on_done)](const Status& status) {
      if (*space) space_ = *space;
      on_done(status);
    });
  }

 private:
  template <typename Work>
  void RunWithSpaceLock(Work work, Completion on_done) {
    const auto status = std::make_shared<Status>();
    pool_.Run(
        [this, status, work] {
          const std::lock_guard lock(space_mutex_);
          *status = work();
        },
        [status, on_done = std::move(on_done)] { on_done(std::move(*status)); });
  }

  Status DescribeError(std::string_view operation, std::uint64_t offset, int code) const {
    return MakeSystemError(fmt::format("{} {} at offset={}", operation, path_, offset), code);
  }

  Status Execute(DiskRead& read) const {
    std::vector<iovec> vectors = MakeIoVectors(read.buffers);
    std::span<iovec> remainder = vectors;
    if (!TransferVectors(::preadv, file_.get(), read.offset, remainder)) {
      return DescribeError("read", read.offset, errno);
    }
    for (const iovec& vector : remainder) std::memset(vector.iov_base, 0, vector.iov_len);
    read.inspect();
    return {};
  }

  Status Execute(const DiskWrite& write) const {
    std::vector<iovec> vectors = MakeIoVectors(write.buffers);
    std::span<iovec> remainder = vectors;
    if (!TransferVectors(::pwritev, file_.get(), write.offset, remainder)) {
      return DescribeError("write", write.offset, errno);
    }
    return remainder.empty() ? Status() : DescribeError("write", write.offset, EIO);
  }

  Status Execute(const DiskFlush& /*flush*/) const {
    return ::fdatasync(file_.get()) == 0 ? Status() : MakeSystemError("fdatasync " + path_);
  }

  Status AllocateRange(std::uint64_t offset, std::uint64_t size) const {
    const std::optional<DiskSpace> space = QueryDiskSpace(file_.get());
    if (space && offset + size > space->size + space->free_size) {
      return DescribeError("allocate", offset, ENOSPC);
    }
    const std::uint64_t end = offset + size;
    struct stat file = {};
    if (::fstat(file_.get(), &file) != 0) return DescribeError("allocate", offset, errno);
    const std::uint64_t stored_end = std::clamp<std::uint64_t>(file.st_size, offset, end);
    // A copy of the file can be sparse.
    const bool has_holes = static_cast<std::uint64_t>(file.st_blocks) * S_BLKSIZE + offset <
                           static_cast<std::uint64_t>(file.st_size);
    for (; has_holes && offset < stored_end; offset += kMaxReallocationSize) {
      SF_RETURN_IF_ERROR(
          ReserveBlocks(offset, std::min(kMaxReallocationSize, stored_end - offset)));
    }
    return stored_end < end ? ReserveBlocks(stored_end, end - stored_end) : Status();
  }

  Status ReserveBlocks(std::uint64_t offset, std::uint64_t size) const {
    while (::fallocate(file_.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(size)) != 0) {
      // Without fallocate, the check of the free space is the only protection.
      if (errno == EOPNOTSUPP) break;
      if (errno != EINTR) return DescribeError("allocate", offset, errno);
    }
    return {};
  }

  EventLoop& loop_;
  const FileDescriptor file_;
  const std::string path_;
  const std::uint64_t initial_size_;
  std::optional<DiskSpace> space_;
  // Makes a query see the file's size and the free space at the same time.
  std::mutex space_mutex_;
  ThreadPool pool_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenFileDisk(EventLoop& loop, const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid()) return MakeSystemError("open " + path.string());
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) != 0) {
    if (errno != EINVAL) return MakeSystemError("enable direct I/O on " + path.string());
    // After a failed flush, the page cache can hold clean pages that never reached the disk.
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) return MakeSystemError("get the size of " + path.string());
  return std::make_unique<FileDisk>(loop, std::move(file), path.string(), size);
}

}  // namespace stripeflow
