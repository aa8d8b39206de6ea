#include "meta/etcd_position_sampler.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMinSampleInterval = 5ms;
// A server's EtcdWitness is its first heartbeat after a change, so the position must cover that
// too.
constexpr Duration kSamplingDuration = 2 * kHeartbeatInterval;

bool IsChange(const Put& put) {
  return !put.key.starts_with(kServerLeases.prefix) && !put.key.starts_with(kSessionLeases.prefix);
}

}  // namespace

EtcdPositionSampler::EtcdPositionSampler(EventLoop& loop, RollbackGuard& guard,
                                         KeyValueDatabase& database, EtcdPositionExchange& exchange,
                                         std::uint64_t cluster_id)
    : loop_(loop),
      guard_(guard),
      database_(database),
      exchange_(exchange),
      cluster_id_(cluster_id),
      changed_(loop) {
  exchange.SetClusterId(cluster_id);
}

Task<Result<TransactionResult>> EtcdPositionSampler::Execute(Transaction transaction) {
  const bool is_change = std::ranges::any_of(transaction.puts, IsChange);
  Result<TransactionResult> result = co_await guard_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  if (!is_change && result->term == term_ && guard_.generation() == generation_) co_return result;
  term_ = result->term;
  generation_ = guard_.generation();
  change_revision_ = result->revision;
  change_time_ = loop_.Now();
  changed_.NotifyAll();
  if (worker_.size() == 0) worker_.Spawn(SampleAfterChanges());
  co_return result;
}

Task<> EtcdPositionSampler::SampleAfterChanges() {
  while (true) {
    const std::uint64_t generation = generation_;
    const Result<DatabaseStatus> status = co_await database_.GetStatus();
    if (guard_.is_rolled_back()) co_return;
    if (status.ok()) exchange_.Advance({cluster_id_, generation, status->revision, status->entry});
    if (loop_.Now() - change_time_ > kSamplingDuration) co_return;
    co_await SleepFor(loop_, kMinSampleInterval);
    // A member may answer before it has applied the change.
    if (!status.ok() || status->revision >= change_revision_) {
      co_await changed_.WaitUntil(loop_.Now() + kHeartbeatInterval);
    }
  }
}

}  // namespace stripeflow::meta
