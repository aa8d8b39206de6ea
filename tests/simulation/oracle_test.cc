#include <gtest/gtest.h>

#include "simulation/oracle/history.h"

namespace stripeflow::simulation {
namespace {

constexpr std::uint64_t kSize = 100;

class FileOracleTest : public testing::Test {
 protected:
  Mutation& Start(Mutation::Type type, std::uint64_t size) {
    const Tick start = ++tick_;
    Mutation mutation = {.type = type, .size = size, .client_id = start, .start = start};
    if (type == Mutation::Type::kWrite) mutation.extents = {{0, size}};
    return oracle_.AddMutation(mutation);
  }
  Mutation& StartWrite(std::uint64_t size = kSize) { return Start(Mutation::Type::kWrite, size); }
  Mutation& StartTruncate(std::uint64_t size) { return Start(Mutation::Type::kTruncate, size); }
  PatternId Fail(Mutation& mutation) {
    mutation.end = ++tick_;
    return mutation.start;
  }
  PatternId Acknowledge(Mutation& mutation) {
    mutation.is_acknowledged = true;
    return Fail(mutation);
  }
  Query MakeQuery() { return {.start = ++tick_, .end = ++tick_}; }
  bool AcceptsBytes(PatternId pattern) {
    ByteVector bytes(kSize);
    FillPattern(pattern, 0, bytes);
    return oracle_.CheckBytes(MakeQuery(), 0, bytes).ok();
  }
  bool AcceptsSize(std::uint64_t size) { return oracle_.CheckSize(MakeQuery(), size, size).ok(); }

  Tick tick_ = 0;
  FileOracle oracle_;
};

TEST_F(FileOracleTest, AcknowledgedWriteReplacesHolesAndOlderWrites) {
  const PatternId older = Acknowledge(StartWrite());
  const PatternId newer = Acknowledge(StartWrite());
  EXPECT_FALSE(AcceptsBytes(0));
  EXPECT_FALSE(AcceptsBytes(older));
  EXPECT_FALSE(AcceptsBytes(/*pattern=*/1000));
  EXPECT_TRUE(AcceptsBytes(newer));
}

TEST_F(FileOracleTest, FailedWriteShowsOldOrNewButDoesNotGoBack) {
  const PatternId older = Acknowledge(StartWrite());
  const PatternId failed = Fail(StartWrite());
  EXPECT_TRUE(AcceptsBytes(older));
  EXPECT_TRUE(AcceptsBytes(failed));
  EXPECT_FALSE(AcceptsBytes(older));
}

TEST_F(FileOracleTest, FailedWriteNeverReplacesALaterOne) {
  const PatternId failed = Fail(StartWrite());
  Acknowledge(StartWrite());
  EXPECT_FALSE(AcceptsBytes(failed));
}

TEST_F(FileOracleTest, WriteThatWasReadDoesNotReturnAfterALaterOne) {
  const Mutation& running = StartWrite();
  EXPECT_TRUE(AcceptsBytes(running.start));
  Acknowledge(StartWrite());
  EXPECT_FALSE(AcceptsBytes(running.start));
}

TEST_F(FileOracleTest, ConcurrentWritesOfOneClientAreOrdered) {
  Mutation& first = StartWrite();
  Mutation& second = StartWrite();
  Acknowledge(second);
  Acknowledge(first);
  EXPECT_TRUE(AcceptsBytes(first.start));
  second.client_id = first.client_id;
  EXPECT_FALSE(AcceptsBytes(first.start));
}

TEST_F(FileOracleTest, SizeIsTheLargestAcknowledgedEndSinceTheLastTruncate) {
  const PatternId truncated = Acknowledge(StartWrite());
  Acknowledge(StartWrite(50));
  EXPECT_FALSE(AcceptsSize(50));
  EXPECT_TRUE(AcceptsSize(kSize));
  Acknowledge(StartTruncate(0));
  Acknowledge(StartWrite(20));
  EXPECT_FALSE(AcceptsSize(kSize));
  EXPECT_FALSE(AcceptsSize(0));
  EXPECT_TRUE(AcceptsSize(20));
  EXPECT_FALSE(AcceptsBytes(truncated));
}

TEST_F(FileOracleTest, ExtensionRevealsNoByteThatWasPastTheSize) {
  Mutation& write = StartWrite();
  Acknowledge(StartTruncate(0));
  Acknowledge(write);
  EXPECT_TRUE(AcceptsBytes(write.start));
  EXPECT_TRUE(AcceptsSize(0));
  Acknowledge(Start(Mutation::Type::kExtend, kSize));
  EXPECT_FALSE(AcceptsBytes(write.start));
  EXPECT_TRUE(AcceptsBytes(0));
}

TEST_F(FileOracleTest, FailedTruncateDoesNotShrinkALaterWrite) {
  Fail(StartTruncate(0));
  Acknowledge(StartWrite());
  EXPECT_FALSE(AcceptsSize(0));
  EXPECT_FALSE(AcceptsBytes(0));
}

TEST_F(FileOracleTest, FailedWriteThatExtendsTheFileMustBeComplete) {
  const PatternId failed = Fail(StartWrite());
  EXPECT_TRUE(AcceptsSize(0));
  EXPECT_TRUE(AcceptsSize(kSize));
  EXPECT_FALSE(AcceptsBytes(0));
  EXPECT_TRUE(AcceptsBytes(failed));
}

TEST(HistoryTest, FailedUnlinkMayRemoveOnlyTheFileThatItSaw) {
  History history;
  history.AddFile("/a", {.id = 5});
  history.StartMove("/a", kNoName);
  history.FinishMove("/a", kNoName, ETIMEDOUT);
  history.CheckLookup("/a", 5);
  history.AddFile("/a", {.id = 6});
  EXPECT_FALSE(history.violation());
  history.CheckLookup("/a", 0);
  EXPECT_TRUE(history.violation());
}

}  // namespace
}  // namespace stripeflow::simulation
