#include "redundancy/catch_up/stable_position.h"

#include <deque>

#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

constexpr int kSampleCount = 8;

}  // namespace

StablePosition::StablePosition(RedundancyContext& context, Function<bool()> has_backlog)
    : context_(context), has_backlog_(std::move(has_backlog)) {
  if (context.settings.redundancy == Redundancy::kParity && !context.IsActing())
    tasks_.Spawn(Run());
}

Task<> StablePosition::Run() {
  // The lease allows for clocks that run at different rates.
  const Duration delay =
      context_.settings.GetVersionLifetime() + context_.settings.GetLeaseDuration();
  std::deque<LogPosition> samples;
  while (true) {
    samples.push_back(SamplePosition());
    co_await SleepFor(context_.loop, delay / kSampleCount);
    if (samples.size() < kSampleCount) continue;
    if (!has_backlog_() &&
        samples.front() >= context_.store.GetVariable(Variable::kStablePosition)) {
      co_await Advance(samples.front());
    }
    samples.pop_front();
  }
}

LogPosition StablePosition::SamplePosition() {
  const LogPosition position = context_.store.GetPosition();
  if (position != variable_position_) sampled_position_ = position;
  return sampled_position_;
}

// Liveness and elapsed time prove nothing: while the metadata service is down, no server publishes
// its position and none is reported as down.
Task<> StablePosition::Advance(LogPosition position) {
  const ProgressBarrierRequest request{context_.server_id()};
  const auto reply = co_await context_.meta.Call(request, context_.loop.Now() + kMetaCallTimeout);
  if (!reply.ok() || (candidate_ && candidate_->barrier > reply->passed_barrier)) co_return;
  const std::optional<Candidate> passed =
      std::exchange(candidate_, Candidate{position, reply->new_barrier});
  if (!passed) co_return;
  if (passed->position == position) candidate_.reset();
  SamplePosition();
  const Record record = SetVariable{Variable::kStablePosition, passed->position + 1};
  const Status status = co_await AppendRecord(context_, record);
  if (!status.ok()) co_return;
  variable_position_ = context_.store.GetPosition();
  context_.recent_ranges.EraseStableRanges();
}

}  // namespace stripeflow
