#include <gmock/gmock.h>

#include <functional>

#include "check/checked_caller.h"
#include "check/random.h"

namespace stripeflow::check {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Range kRange{5, 100};

Call CreateWrite(WriteId id, Range range = kRange) {
  return {.kind = CallKind::kWrite, .ranges = {range}, .write_id = id};
}
Call CreateTruncate(std::uint64_t size) { return {.kind = CallKind::kTruncate, .size = size}; }
std::string GetData(WriteId id, Range range = kRange) {
  return CreateBuffer(CreateWrite(id, range));
}

// Builds synthetic histories, and offers results to the checker.
class HistoryTest : public ::testing::Test, private Executor {
 protected:
  explicit HistoryTest(bool splits_calls = false) : history_(splits_calls) {}

  void Acknowledge(const Call& call) { history_.EndMutation(*history_.BeginMutation(call), true); }
  void Fail(const Call& call) { history_.EndMutation(*history_.BeginMutation(call), false); }

  // `run_concurrently` runs while the call is in progress.
  bool AcceptsOutcome(const Call& call, Outcome outcome,
                      std::function<void()> run_concurrently = nullptr) {
    outcome_ = std::move(outcome);
    run_concurrently_ = std::move(run_concurrently);
    const std::uint64_t previous_count = recorder_.GetReport().violation_count;
    caller_.MakeFileCall(call, history_);
    return recorder_.GetReport().violation_count == previous_count;
  }
  bool AcceptsRead(const std::string& data, Range range = kRange,
                   std::function<void()> run_concurrently = nullptr) {
    return AcceptsOutcome({.kind = CallKind::kRead, .ranges = {range}},
                          {.value = data.size(), .data = data}, std::move(run_concurrently));
  }
  std::vector<std::uint64_t> ListAcceptedSizes() {
    std::vector<std::uint64_t> sizes;
    for (std::uint64_t size = 0; size <= 400; ++size) {
      if (AcceptsOutcome({.kind = CallKind::kGetSize}, {.value = size})) sizes.push_back(size);
    }
    return sizes;
  }

  FileHistory history_;
  Recorder recorder_;
  CheckedCaller caller_{0, *this, recorder_};

 private:
  Outcome Execute(const Call& /*call*/) override {
    if (run_concurrently_) run_concurrently_();
    return outcome_;
  }

  Outcome outcome_;
  std::function<void()> run_concurrently_;
};

TEST_F(HistoryTest, FlagsALostOrStaleWriteAndNamesBothIds) {
  Acknowledge(CreateWrite(71));
  Acknowledge(CreateWrite(72));
  EXPECT_TRUE(AcceptsRead(GetData(72)));
  EXPECT_FALSE(AcceptsRead(GetData(71)));
  EXPECT_FALSE(AcceptsRead(GetData(kHoleId)));
  EXPECT_THAT(recorder_.GetReport().violations,
              ElementsAre(HasSubstr("the data of write id=71; expected in [5,105): write id 72"),
                          HasSubstr("offset=5 has zeros")));
}

TEST_F(HistoryTest, FlagsEachFlippedBitAndMisplacedData) {
  constexpr Range kLongRange{5, 9000};
  Acknowledge(CreateWrite(1, kLongRange));
  for (std::size_t index = 0; index < kLongRange.size; ++index) {
    std::string data = GetData(1, kLongRange);
    data[index] ^= 1;
    ASSERT_FALSE(AcceptsRead(data, kLongRange)) << "index=" << index;
  }
  EXPECT_FALSE(AcceptsRead(GetData(1, {kRange.offset + 4096, kRange.size})));
}

TEST_F(HistoryTest, FailedWriteMayMixOldAndNewBytesButNoOthers) {
  Acknowledge(CreateWrite(1));
  Fail(CreateWrite(2));
  EXPECT_TRUE(AcceptsRead(GetData(1).substr(0, 33) + GetData(2).substr(33)));
  EXPECT_FALSE(AcceptsRead(GetData(3)));
  EXPECT_FALSE(AcceptsRead(GetData(kHoleId)));
}

TEST_F(HistoryTest, FailedWriteMustNotReplaceAWriteThatBeganAfterItReturned) {
  Fail(CreateWrite(1));
  const auto overlapping = history_.BeginMutation(CreateWrite(2));
  Acknowledge(CreateWrite(3));
  history_.EndMutation(*overlapping, false);
  EXPECT_FALSE(AcceptsRead(GetData(1)));
  EXPECT_TRUE(AcceptsRead(GetData(3)));
  EXPECT_TRUE(AcceptsRead(GetData(2)));
}

TEST_F(HistoryTest, ReadMayReturnAnyWriteThatItOverlapsInTime) {
  for (const WriteId id : {1, 2, 3}) {
    Acknowledge(CreateWrite(1));
    EXPECT_TRUE(AcceptsRead(GetData(id), kRange, [&] {
      Acknowledge(CreateWrite(2));
      Acknowledge(CreateWrite(3));
    }));
  }
  EXPECT_FALSE(AcceptsRead(GetData(2)));
}

TEST_F(HistoryTest, WinnerOfConcurrentWritesMustNotChange) {
  const auto first = history_.BeginMutation(CreateWrite(1));
  Acknowledge(CreateWrite(2));
  EXPECT_TRUE(AcceptsRead(GetData(2)));
  history_.EndMutation(*first, true);
  EXPECT_TRUE(AcceptsRead(GetData(1)));
  EXPECT_FALSE(AcceptsRead(GetData(2)));
}

TEST_F(HistoryTest, HolesAndTruncatedBytesMustBeZero) {
  Acknowledge(CreateWrite(1));
  Acknowledge(CreateTruncate(50));
  Acknowledge({.kind = CallKind::kExtend, .size = 300});
  EXPECT_TRUE(AcceptsRead(GetData(1).substr(0, 45) + std::string(55, 0)));
  EXPECT_FALSE(AcceptsRead(GetData(1)));
  EXPECT_FALSE(AcceptsRead(GetData(1, {200, 50}), {200, 50}));
}

TEST_F(HistoryTest, ByteCountMustMatchTheSize) {
  Acknowledge(CreateWrite(1));
  EXPECT_TRUE(AcceptsRead(GetData(1), {5, 200}));
  EXPECT_FALSE(AcceptsRead(GetData(1).substr(0, 99), {5, 200}));
  EXPECT_FALSE(AcceptsRead(GetData(1) + '\0', {5, 200}));
  EXPECT_FALSE(AcceptsRead(""));
}

TEST_F(HistoryTest, SizeIsTheLargestAcknowledgedEndSinceTheLastTruncate) {
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(0));
  Acknowledge(CreateWrite(1, {100, 100}));
  Acknowledge(CreateWrite(2, {0, 50}));
  Acknowledge(CreateWrite(3, {300, 0}));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(200));
  Fail(CreateWrite(4, {250, 50}));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(200, 300));
  Acknowledge(CreateTruncate(20));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(20));
}

TEST_F(HistoryTest, WinnerOfAWriteAndAConcurrentTruncateMustNotChange) {
  const auto truncate = history_.BeginMutation(CreateTruncate(10));
  Acknowledge(CreateWrite(1, {0, 300}));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(10, 300));
  history_.EndMutation(*truncate, true);
  EXPECT_TRUE(AcceptsOutcome({.kind = CallKind::kGetSize}, {.value = 300}));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(300));
}

TEST_F(HistoryTest, TruncateMustNotCutALaterWriteAndSpareAnEarlierOne) {
  const auto truncate = history_.BeginMutation(CreateTruncate(10));
  Acknowledge(CreateWrite(1, {0, 200}));
  Acknowledge(CreateWrite(2, {250, 50}));
  history_.EndMutation(*truncate, true);
  EXPECT_FALSE(AcceptsOutcome({.kind = CallKind::kGetSize}, {.value = 200}));
  EXPECT_TRUE(AcceptsOutcome({.kind = CallKind::kGetSize}, {.value = 10}));
}

TEST_F(HistoryTest, FailedTruncateMustNotCutALaterWrite) {
  Acknowledge(CreateWrite(1, {0, 300}));
  Fail(CreateTruncate(10));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(10, 300));
  Acknowledge(CreateWrite(2));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(105, 300));
  EXPECT_FALSE(AcceptsRead(GetData(2).substr(0, 5) + std::string(95, 0)));
}

TEST_F(HistoryTest, OnlyDocumentedErrorsAreAllowedAndNoneAfterTheFaults) {
  EXPECT_TRUE(AcceptsOutcome(CreateWrite(1), {ETIMEDOUT}));
  EXPECT_FALSE(AcceptsOutcome(CreateWrite(2), {ENOSPC}));
  caller_.set_may_fill_disks(true);
  EXPECT_TRUE(AcceptsOutcome(CreateWrite(2), {ENOSPC}));
  for (const int error_code : {EIO, ESTALE, ENOENT, ECANCELED, ECHILD, EDEADLK}) {
    EXPECT_FALSE(AcceptsOutcome(CreateWrite(3), {error_code})) << GetErrorName(error_code);
  }
  EXPECT_FALSE(AcceptsOutcome({.kind = CallKind::kGetSize}, {ENOSPC}));
  caller_.set_requires_success(true);
  EXPECT_FALSE(AcceptsOutcome(CreateWrite(4), {ETIMEDOUT}));
}

TEST_F(HistoryTest, MemoryDoesNotGrowWithTheNumberOfCalls) {
  Random random(1, 0);
  for (WriteId id = 1; id <= 200'000; ++id) {
    const Call call =
        CreateWrite(id, {random.DrawUniform(0, kMiB), random.DrawLogUniform(1, kMiB)});
    random.DrawPercent(10) ? Fail(call) : Acknowledge(call);
  }
  EXPECT_LT(history_.GetEntryCount(), 2000);
}

class SplitCallHistoryTest : public HistoryTest {
 protected:
  SplitCallHistoryTest() : HistoryTest(/*splits_calls=*/true) {}
};

TEST_F(SplitCallHistoryTest, OnlyAnUnfinishedWriteAllowsIntermediateSizes) {
  Acknowledge(CreateWrite(1, {0, 100}));
  const auto write = history_.BeginMutation(CreateWrite(2, {100, 3}));
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(100, 101, 102, 103));
  history_.EndMutation(*write, true);
  EXPECT_THAT(ListAcceptedSizes(), ElementsAre(103));
}

}  // namespace
}  // namespace stripeflow::check
