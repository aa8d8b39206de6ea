#include "base/text_file.h"
#include "check/expectation.h"
#include "cluster/cluster_monitor.h"
#include "cluster_faults/sanitizers.h"
#include "support/test_cluster.h"

namespace stripeflow::test {
namespace {

using check::Range;
using check::WriteId;

constexpr std::uint32_t kServerCount = 4;
constexpr std::uint32_t kFailedServerId = 1;
constexpr Range kLargeRange{0, kIsSanitized ? 128 * kMiB : kGiB};
constexpr WriteId kOldId = 1;
constexpr WriteId kNewId = 2;

TimePoint GetTime() { return std::chrono::steady_clock::now(); }

class PartialFailureTest : public ::testing::TestWithParam<const char*> {
 protected:
  Operation StartWrite(WriteId id, Range range, const CallOptions& options = {}) {
    buffer_.resize(range.size);
    check::FillPattern(id, range.offset, buffer_);
    return file_.WriteAsync({{range.offset, buffer_}}, options);
  }

  // Returns how long the write took.
  Duration Write(WriteId id, Range range) {
    const TimePoint start_time = GetTime();
    EXPECT_TRUE(IsOk(StartWrite(id, range).Wait()));
    return GetTime() - start_time;
  }

  // Another client checks that each byte of `range` is from one of `ids`.
  void ExpectBytes(Range range, const std::vector<WriteId>& ids) {
    const File file = GetValue(cluster_.Connect().Open("/file"));
    for (std::uint64_t offset = range.offset; offset < range.end(); offset += 16 * kMiB) {
      ByteVector data(std::min(16 * kMiB, range.end() - offset));
      ASSERT_EQ(GetValue(file.Read(offset, data)), data.size());
      const check::Expectation expectation{{{{offset, data.size()}, ids}}, {range.end()}};
      ASSERT_EQ(check::FindReadViolation(expectation, AsString(data)), std::nullopt);
    }
  }

  // Kills a server once the servers have acknowledged 40% of the write, expects the error at the
  // deadline, and restarts the server.
  void FailWrite(Range range, Duration timeout) {
    const auto monitor = GetValue(ClusterMonitor::Create(cluster_.GetConfigPath()));
    const auto get_stored_size = [&] {
      std::uint64_t size = 0;
      for (const ServerSnapshot& server : monitor->TakeSnapshot(1min).servers) {
        size += GetValue(server.status).writes.byte_count;
      }
      return size;
    };
    const std::uint64_t kill_size = get_stored_size() + GetStoredSize(range.size) * 4 / 10;
    const Operation write =
        StartWrite(kNewId, range, {.timeout = std::chrono::ceil<std::chrono::seconds>(timeout)});
    const TimePoint deadline = GetTime() + std::chrono::ceil<std::chrono::seconds>(timeout);
    ASSERT_TRUE(WaitUntil([&] { return get_stored_size() >= kill_size; }, timeout, 1ms));
    cluster_.Kill(Server(kFailedServerId));
    const Status status = write.Wait().status();
    EXPECT_EQ(status.code(), ETIMEDOUT);
    EXPECT_THAT(status.message(), ::testing::HasSubstr(fmt::format("server {} ", kFailedServerId)));
    EXPECT_LT(std::chrono::abs(GetTime() - deadline), 1s);
    cluster_.Up();
  }

  static std::uint64_t GetStoredSize(std::uint64_t size) {
    return GetParam() == std::string("none") ? size : size * kServerCount / (kServerCount - 1);
  }

  // With failover, a write whose timeout exceeds a lease would succeed.
  const TestCluster cluster_{{"--servers", std::to_string(kServerCount), "--capacity", "2GiB",
                              "--redundancy", GetParam(), "--failover", "off"}};
  const File file_ =
      GetValue(cluster_.Connect().Open("/file", {.can_write = true, .creates = true}));
  ByteVector buffer_;
};

TEST_P(PartialFailureTest, ServerKilledAfter40PercentOfAnOverwriteAndOfAnAppend) {
  // Enough for the whole write, so that only the dead server causes the error.
  const Duration timeout = 2 * Write(kOldId, kLargeRange) + 2s;

  ASSERT_NO_FATAL_FAILURE(FailWrite(kLargeRange, timeout));
  EXPECT_EQ(GetValue(file_.GetSize()), kLargeRange.end());
  ExpectBytes(kLargeRange, {kOldId, kNewId});
  // The write really stopped part of the way.
  ExpectBytes({0, 64 * kKiB}, {kNewId});
  ExpectBytes({kLargeRange.end() - kMiB, kMiB}, {kOldId});
  Write(kNewId, kLargeRange);
  ExpectBytes(kLargeRange, {kNewId});

  const Range appended_range{kLargeRange.end(), kLargeRange.size};
  ASSERT_NO_FATAL_FAILURE(FailWrite(appended_range, timeout));
  EXPECT_EQ(GetValue(cluster_.Connect().Stat("/file")).size, kLargeRange.end());
  EXPECT_EQ(GetValue(file_.Read(appended_range.offset, buffer_)), 0);
}

TEST_P(PartialFailureTest, FailedFlushStopsTheServerAndIsNeverAcknowledged) {
  constexpr Range kRange{100, 2 * kMiB};
  const ProcessName name = Server(kFailedServerId);
  const std::string trigger_path = cluster_.GetScratchPath("trigger");
  cluster_.Stop(name);
  Subprocess server(
      {STRIPEFLOW_EXECUTABLE, "server", "--config", cluster_.directory().GetConfigPath(name)},
      {"LD_PRELOAD=" FAILING_FLUSH_LIBRARY, "FAILING_FLUSH_TRIGGER=" + trigger_path,
       "ASAN_OPTIONS=verify_asan_link_order=0"});
  cluster_.WaitUntilHealthy();
  Write(kOldId, kRange);

  ASSERT_TRUE(IsOk(WriteTextFile(trigger_path, "")));
  EXPECT_FALSE(StartWrite(kNewId, kRange, {.timeout = 3s}).Wait().ok());
  EXPECT_TRUE(FailsWith(server.Wait(), "Input/output error"));
  cluster_.Up();
  ExpectBytes(kRange, {kOldId, kNewId});
  Write(kNewId, kRange);
  ExpectBytes(kRange, {kNewId});
}

INSTANTIATE_TEST_SUITE_P(Redundancy, PartialFailureTest, ::testing::Values("parity", "none"));

}  // namespace
}  // namespace stripeflow::test
