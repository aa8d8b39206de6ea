#include "meta/etcd_position_sampler.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kRetryDelay = 5ms;
// A server's EtcdWitness is its first heartbeat after a change, so the position must cover that
// too.
constexpr Duration kSamplingDuration = 2 * kHeartbeatInterval;

bool IsChange(const Put& put) {
  return !put.key.starts_with(kServerLeases.prefix) && !put.key.starts_with(kSessionLeases.prefix);
}

// A retried request succeeds by reading the record of its first attempt. Returns 0 if none was
// read.
Revision GetMaxRequestRevision(const TransactionResult& result) {
  Revision revision = 0;
  for (const RangeResult& range : result.ranges) {
    for (const KeyValue& entry : range.entries) {
      if (entry.key.starts_with(kRequests.prefix)) revision = std::max(revision, entry.revision);
    }
  }
  return revision;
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
      changed_(loop),
      sampled_(loop) {
  exchange.SetClusterId(cluster_id);
}

Task<Result<TransactionResult>> EtcdPositionSampler::Execute(Transaction transaction) {
  const bool has_change = std::ranges::any_of(transaction.puts, IsChange);
  Result<TransactionResult> result = co_await guard_.Execute(std::move(transaction));
  if (!result.ok()) co_return result;
  const bool is_change = has_change && result->is_applied;
  const Revision required_revision = is_change ? result->revision : GetMaxRequestRevision(*result);
  if (result->term != term_ || guard_.generation() != generation_) {
    term_ = result->term;
    generation_ = guard_.generation();
    // After a restore, the revision may be lower than before.
    change_revision_ = sampled_revision_ = 0;
  } else if (!is_change && required_revision <= sampled_revision_) {
    co_return result;
  }
  change_revision_ = std::max(change_revision_, result->revision);
  change_time_ = loop_.Now();
  changed_.NotifyAll();
  if (worker_.size() == 0) worker_.Spawn(SampleAfterChanges());
  SF_CO_RETURN_IF_ERROR(co_await WaitForSample(required_revision));
  co_return result;
}

Task<Status> EtcdPositionSampler::WaitForSample(Revision revision) {
  const TimePoint deadline = loop_.Now() + kSamplingDuration;
  while (sampled_revision_ < revision) {
    if (loop_.Now() >= deadline) {
      co_return MakeError(kMetaUnavailableError,
                          "etcd has not reported the log position of revision={}", revision);
    }
    co_await sampled_.WaitUntil(deadline);
  }
  co_return Status();
}

Task<> EtcdPositionSampler::SampleAfterChanges() {
  while (true) {
    const std::uint64_t generation = generation_;
    const Revision expected_revision = change_revision_;
    const Result<DatabaseStatus> status = co_await database_.GetStatus();
    if (guard_.is_rolled_back()) co_return;
    if (status.ok()) exchange_.Advance({cluster_id_, generation, status->revision, status->entry});
    if (status.ok() && generation == generation_) {
      sampled_revision_ = std::max(sampled_revision_, status->revision);
      sampled_.NotifyAll();
    }
    if (loop_.Now() - change_time_ > kSamplingDuration) co_return;
    // A member may answer before it has applied the change.
    if (!status.ok() || status->revision < expected_revision) {
      co_await SleepFor(loop_, kRetryDelay);
    } else if (sampled_revision_ >= change_revision_) {
      co_await changed_.WaitUntil(loop_.Now() + kHeartbeatInterval);
    }
  }
}

}  // namespace stripeflow::meta
