// The Disk on io_uring, for comparison with threads: see journal/disk-io.md. It treats a short
// write as an error, and a short read as the end of the file.

#include <fcntl.h>
#include <liburing.h>
#include <sys/epoll.h>

#include <algorithm>

#include "net/epoll_loop.h"
#include "simulator/sequential_disk.h"
#include "store/io/file_disk.h"

namespace stripeflow {
namespace {

constexpr unsigned kRingSize = 128;

class UringDisk final : public simulator::SequentialDisk {
 public:
  UringDisk(EpollLoop& loop, FileDescriptor file) : loop_(loop), file_(std::move(file)) {
    SF_CHECK(io_uring_queue_init(kRingSize, &ring_, 0) == 0);
    watch_ = *loop_.Watch(ring_.ring_fd, EPOLLIN, [this](std::uint32_t) { DeliverCompletions(); });
  }
  ~UringDisk() override {
    loop_.Unwatch(ring_.ring_fd, watch_);
    io_uring_submit_and_wait(&ring_, pending_count_);
    int result = 0;
    while (TakeCompleted(result) != nullptr) continue;
    io_uring_queue_exit(&ring_);
  }

  void Read(std::uint64_t offset, std::vector<MutableByteView> buffers, Callback inspect,
            Completion on_done) override {
    Transfer(IORING_OP_READV, offset, buffers,
             [inspect = std::move(inspect), on_done = std::move(on_done)](Status status) {
               if (status.ok()) inspect();
               on_done(std::move(status));
             });
  }
  void Write(std::uint64_t offset, std::vector<ByteView> buffers, Completion on_done) override {
    Transfer(IORING_OP_WRITEV, offset, buffers, std::move(on_done));
  }
  void Flush(Completion on_done) override {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_fsync(entry, file_.get(), IORING_FSYNC_DATASYNC);
    Submit(entry, std::make_unique<Operation>(Operation{std::move(on_done)}));
  }
  void Allocate(std::uint64_t offset, std::uint64_t size, Completion on_done) override {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_fallocate(entry, file_.get(), 0, offset, size);
    Submit(entry, std::make_unique<Operation>(Operation{std::move(on_done)}));
  }

 private:
  struct Operation {
    Completion on_done;
    std::vector<iovec> vectors;
    int min_result = 0;
  };

  template <typename View>
  void Transfer(int opcode, std::uint64_t offset, const std::vector<View>& buffers,
                Completion on_done) {
    auto operation = std::make_unique<Operation>(Operation{std::move(on_done)});
    for (const View& buffer : buffers) {
      operation->vectors.push_back({const_cast<std::byte*>(buffer.data()), buffer.size()});
      if (opcode == IORING_OP_WRITEV) operation->min_result += buffer.size();
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_rw(opcode, entry, file_.get(), operation->vectors.data(), buffers.size(), offset);
    Submit(entry, std::move(operation));
  }

  void Submit(io_uring_sqe* entry, std::unique_ptr<Operation> operation) {
    io_uring_sqe_set_data(entry, operation.release());
    ++pending_count_;
    if (io_uring_sq_ready(&ring_) == 1)
      loop_.Defer(guard_.Bind([this] { io_uring_submit(&ring_); }));
  }

  std::unique_ptr<Operation> TakeCompleted(int& result) {
    io_uring_cqe* completion = nullptr;
    if (io_uring_peek_cqe(&ring_, &completion) != 0) return nullptr;
    std::unique_ptr<Operation> operation(
        static_cast<Operation*>(io_uring_cqe_get_data(completion)));
    result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    --pending_count_;
    return operation;
  }

  void DeliverCompletions() {
    int result = 0;
    while (const std::unique_ptr<Operation> operation = TakeCompleted(result)) {
      auto remaining_size = static_cast<std::size_t>(std::max(result, 0));
      for (const iovec& vector : operation->vectors) {
        const std::size_t size = std::min(remaining_size, vector.iov_len);
        remaining_size -= size;
        if (operation->min_result == 0) {
          std::memset(static_cast<char*>(vector.iov_base) + size, 0, vector.iov_len - size);
        }
      }
      operation->on_done(result >= operation->min_result
                             ? Status()
                             : MakeSystemError("io_uring", result < 0 ? -result : EIO));
    }
  }

  EpollLoop& loop_;
  const FileDescriptor file_;
  io_uring ring_ = {};
  EpollLoop::WatchId watch_ = 0;
  unsigned pending_count_ = 0;
  LifetimeGuard guard_;
};

}  // namespace

Result<std::unique_ptr<Disk>> OpenFileDisk(EventLoop& loop, const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_DIRECT | O_CLOEXEC, 0600));
  if (!file.is_valid()) return MakeSystemError("open " + path.string());
  return std::make_unique<UringDisk>(dynamic_cast<EpollLoop&>(loop), std::move(file));
}

}  // namespace stripeflow
