#include "check/namespace_cycle.h"

#include <gtest/gtest.h>

#include "support/test_helpers.h"

namespace stripeflow::check {
namespace {

// Makes its calls on a local directory, but acknowledges those of one kind without making them.
class LossyExecutor final : public Executor {
 public:
  explicit LossyExecutor(std::optional<CallKind> lost_kind) : lost_kind_(lost_kind) {}

  Outcome Execute(const Call& call) override {
    return call.kind == lost_kind_ ? Outcome() : executor_->Execute(call);
  }

 private:
  const std::optional<CallKind> lost_kind_;
  const test::TemporaryDirectory directory_;
  const std::unique_ptr<Executor> executor_ = CreatePosixExecutor(directory_.path());
};

bool FindsViolation(std::optional<CallKind> lost_kind) {
  LossyExecutor executor(lost_kind);
  Recorder recorder;
  CheckedCaller caller(0, executor, recorder);
  CallGenerator generator(CheckOptions(), Random(1, 0), /*first_write_id=*/1);
  NamespaceCycle cycle("/worker", generator, caller, /*splits_calls=*/false);
  for (int step_count = 0; step_count < 30; ++step_count) cycle.RunStep();
  return recorder.HasViolation();
}

TEST(NamespaceCycleTest, AcceptsALocalFileSystem) { EXPECT_FALSE(FindsViolation(std::nullopt)); }

TEST(NamespaceCycleTest, FlagsEachLostCall) {
  for (const CallKind kind :
       {CallKind::kCreate, CallKind::kWrite, CallKind::kRename, CallKind::kUnlink}) {
    EXPECT_TRUE(FindsViolation(kind)) << GetCallName(kind);
  }
}

}  // namespace
}  // namespace stripeflow::check
