#include "store/io/log_device.h"

#include <atomic>

#include "net/epoll_loop.h"
#include "store/io/block_buffer.h"
#include "store/io/file_disk.h"
#include "support/test_helpers.h"
#include "unit/store/simulated_store.h"

namespace stripeflow::store_test {
namespace {

class PostCountingLoop final : public EventLoop {
 public:
  explicit PostCountingLoop(EventLoop& loop) : loop_(loop) {}

  TimePoint Now() const override { return loop_.Now(); }
  std::int64_t GetUnixTimeNs() const override { return loop_.GetUnixTimeNs(); }
  void Defer(Callback callback) override { loop_.Defer(std::move(callback)); }
  void Post(Callback callback) override {
    ++post_count;
    loop_.Post(std::move(callback));
  }
  TimerId StartTimer(TimePoint expiry, Callback callback) override {
    return loop_.StartTimer(expiry, std::move(callback));
  }
  void CancelTimer(TimerId id) override { loop_.CancelTimer(id); }
  std::uint64_t GenerateRandom() override { return loop_.GenerateRandom(); }
  void FillSecureRandom(MutableByteView bytes) override { loop_.FillSecureRandom(bytes); }

  std::atomic<int> post_count = 0;

 private:
  EventLoop& loop_;
};

class LogDeviceTest : public testing::Test {
 protected:
  // Returns the outcomes of the write and of the flush, in the order of their completions.
  std::vector<int> WriteAndFlush(std::uint64_t offset, std::size_t size) {
    const BlockBuffer buffer(size);
    std::ranges::fill(buffer.view(), std::byte{1});
    std::vector<int> codes;
    const Promise<Status> flushed(loop_);
    device_.WriteAndFlush(
        offset, {buffer.view()}, [&](const Status& status) { codes.push_back(status.code()); },
        [flushed](const Status& status) { flushed.Set(status); });
    const Status status = epoll_loop_->RunTask(flushed.Wait());
    codes.push_back(status.code());
    return codes;
  }

  const test::TemporaryDirectory directory_;
  const std::unique_ptr<EpollLoop> epoll_loop_ = test::GetValue(EpollLoop::Create());
  PostCountingLoop loop_{*epoll_loop_};
  const std::unique_ptr<Disk> disk_ =
      test::GetValue(OpenFileDisk(loop_, directory_.GetPath("log")));
  LogDevice device_{loop_, *disk_};
};

TEST_F(LogDeviceTest, ASmallCommitWakesTheLoopOnce) {
  EXPECT_EQ(WriteAndFlush(0, 64 * kKiB), (std::vector{0, 0}));
  EXPECT_EQ(loop_.post_count, 1);
  StoreStatistics statistics;
  device_.ReportStatistics(statistics);
  EXPECT_EQ(statistics.written_bytes, 64 * kKiB);
  EXPECT_TRUE(device_.scheduler().IsIdle());
}

TEST_F(LogDeviceTest, ALargeWriteCompletesBeforeItsFlush) {
  EXPECT_EQ(WriteAndFlush(0, kMiB), (std::vector{0, 0}));
  EXPECT_EQ(loop_.post_count, 2);
}

TEST_F(LogDeviceTest, AFailedSmallWriteFailsItsFlush) {
  constexpr std::uint64_t kInvalidOffset = std::uint64_t{1} << 63U;
  EXPECT_EQ(WriteAndFlush(kInvalidOffset, kBlockSize), (std::vector{EIO, EIO}));
}

}  // namespace
}  // namespace stripeflow::store_test
