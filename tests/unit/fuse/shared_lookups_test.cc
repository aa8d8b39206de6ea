#include "fuse/names/shared_lookups.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace stripeflow::mount {
namespace {

class SharedLookupsTest : public testing::Test {
 protected:
  static constexpr Duration kLatency = 20ms;
  static constexpr Duration kTimeout = 10s;

  // A result has the time of its request as its change time, and its base as its id.
  Task<Result<FileInfo>> SendLookup(PathReference path, TimePoint deadline) {
    ++sent_count_;
    const FileInfo file{.id = path.base, .change_time_ns = GetTimeNs()};
    if (silent_count_ != 0) {
      --silent_count_;
      co_await SleepUntil(loop_, deadline);
      co_return Status(ETIMEDOUT, "no reply");
    }
    co_await SleepFor(loop_, AddJitter(loop_, kLatency));
    co_return file;
  }
  std::int64_t GetTimeNs() const { return loop_.Now().time_since_epoch().count(); }

  Task<> ExpectCurrentResult(FileId id, Duration delay, Duration max_latency) {
    co_await SleepFor(loop_, delay);
    const std::int64_t start_time_ns = GetTimeNs();
    const PathReference path{id, "name"};
    const Result<FileInfo> file = co_await lookups_.LookUp(path, loop_.Now() + kTimeout);
    EXPECT_EQ(file.ok() ? file->id : 0, id);
    EXPECT_GE(file.ok() ? file->change_time_ns : 0, start_time_ns);
    EXPECT_LE(GetTimeNs() - start_time_ns, max_latency.count());
    ++finished_count_;
  }
  Task<> StartSilentLookup() {
    ++silent_count_;
    const PathReference path{1, "name"};
    std::ignore = co_await lookups_.LookUp(path, loop_.Now() + kTimeout);
  }

  simulator::Simulator simulator_{1};
  simulator::Process process_{simulator_, "host"};
  EventLoop& loop_ = process_.loop();
  SharedLookups lookups_{loop_, std::bind_front(&SharedLookupsTest::SendLookup, this)};
  std::size_t sent_count_ = 0;
  std::size_t silent_count_ = 0;
  std::size_t finished_count_ = 0;
  TaskScope tasks_;
};

TEST_F(SharedLookupsTest, ManyCallersShareFewLookupsThatFollowTheirCalls) {
  constexpr int kCallerCount = 2000;
  for (int index = 0; index < kCallerCount; ++index)
    tasks_.Spawn(ExpectCurrentResult(1 + index % 2, index * 100us, 3 * kLatency));
  simulator_.RunFor(1s);
  EXPECT_EQ(finished_count_, kCallerCount);
  EXPECT_LT(sent_count_, kCallerCount / 10);
}

TEST_F(SharedLookupsTest, ACallerDoesNotDependOnSilentOrCancelledLookups) {
  TaskScope silent_lookups;
  for (std::size_t count = 0; count < SharedLookups::kMaxRunningCount; ++count)
    silent_lookups.Spawn(StartSilentLookup());
  tasks_.Spawn(ExpectCurrentResult(1, 1ms, SharedLookups::kMaxWaitTime + 2 * kLatency));
  simulator_.RunFor(2s);
  tasks_.Spawn(ExpectCurrentResult(1, 0ms, 3 * kLatency));
  simulator_.RunFor(1ms);
  silent_lookups.CancelAll();
  simulator_.RunFor(1s);
  EXPECT_EQ(finished_count_, 2);
}

}  // namespace
}  // namespace stripeflow::mount
