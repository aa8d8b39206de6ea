#include "meta/restore/etcd_progress_sampler.h"

#include "meta/restore/shown_revision.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kRetryDelay = 5ms;
// A member reports no status while it flushes its database, which can take seconds.
constexpr Duration kSampleTimeout = 7s;

bool IsChange(const Put& put) {
  return !put.key.starts_with(kServerLeases.prefix) &&
         !put.key.starts_with(kSessionLeases.prefix) && !put.key.starts_with(kLogPositions.prefix);
}

}  // namespace

EtcdProgressSampler::EtcdProgressSampler(EventLoop& loop, RollbackGuard& guard,
                                         KeyValueDatabase& database, EtcdProgressExchange& exchange,
                                         std::uint64_t cluster_id)
    : loop_(loop),
      guard_(guard),
      database_(database),
      exchange_(exchange),
      cluster_id_(cluster_id),
      writer_id_(loop.GenerateRandom()),
      sampled_(loop) {
  exchange.SetClusterId(cluster_id);
}

Task<Result<TransactionResult>> EtcdProgressSampler::Execute(Transaction transaction) {
  const bool is_change = std::ranges::any_of(transaction.puts, IsChange);
  transaction.reads.insert(transaction.reads.end(), {{kWitnessesKey}, {kLastWriterKey}});
  if (is_change) {
    transaction.puts.push_back({kLastWriterKey, EncodeValue(writer_id_)});
    transaction.puts.push_back({kWriters.GetKey(writer_id_), EncodeValue(Marker())});
  }
  const std::uint64_t generation = guard_.generation();
  Result<TransactionResult> result = co_await guard_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  // The reads of a transaction precede its writes.
  SF_CO_ASSIGN_OR_RETURN(const auto writer, DecodeStored<std::uint64_t>(result->ranges.back()));
  result->ranges.pop_back();
  EtcdChange change{generation, writer.revision, writer.value};
  if (change.writer_id != writer_id_ && change > last_foreign_change_) {
    last_foreign_change_ = change;
    ++foreign_change_count_;
  }
  if (is_change) change = {generation, result->revision, writer_id_};
  SF_CO_ASSIGN_OR_RETURN(auto witnesses, DecodeStored<WitnessRecord>(result->ranges.back()));
  result->ranges.pop_back();
  if (result->term != term_ || guard_.generation() != generation_) {
    term_ = result->term;
    generation_ = guard_.generation();
    // After a restore, the revision may be lower than before.
    required_revision_ = sampled_revision_ = 0;
    sampled_term_ = 0;
    latest_observation_.reset();
  }
  if (std::exchange(start_revision_, guard_.start_revision()) != start_revision_)
    latest_observation_.reset();
  const bool has_new_witnesses =
      !latest_observation_ || witnesses.revision > latest_observation_->witnesses.revision;
  if (has_new_witnesses) announced_revision_.reset();
  if (has_new_witnesses || change > latest_observation_->change) {
    latest_observation_ = std::make_shared<Observation>(Observation{change, std::move(witnesses)});
    is_latest_announced_ = false;
  }
  co_return result;
}

Task<Status> EtcdProgressSampler::WaitForChanges(Revision revision, std::uint64_t term) {
  const std::shared_ptr<const Observation> observation = latest_observation_;
  if (term != term_ || !observation)
    co_return MakeError(kMetaUnavailableError, "etcd has left term={}", term);
  if (is_latest_announced_ || announced_revision_ >= revision) co_return Status();
  const auto& [change, witnesses] = *observation;
  // Each term gets progress, even if the database has no kLastWriterKey yet.
  SF_CO_RETURN_IF_ERROR(co_await WaitForSample(std::max<Revision>(change.revision, 1)));
  if (!guard_.NoteChange(change)) co_return Status();
  exchange_.NoteWitnessRecord(witnesses.value, {change.generation, witnesses.revision});
  exchange_.Advance({.cluster_id = cluster_id_, .last_change = change});
  if (term == term_ && change.generation == generation_) {
    announced_revision_ = std::max(announced_revision_.value_or(0), change.revision);
    is_latest_announced_ |= observation == latest_observation_;
  }
  co_return Status();
}

Task<Status> EtcdProgressSampler::WaitForSample(Revision revision) {
  if (sampled_revision_ >= revision) co_return Status();
  const TimePoint deadline = deadline_ = loop_.Now() + kSampleTimeout;
  required_revision_ = std::max(required_revision_, revision);
  if (worker_.size() == 0) worker_.Spawn(SampleProgress());
  for (const std::uint64_t term = term_; sampled_revision_ < revision;) {
    if (loop_.Now() >= deadline) {
      co_return MakeError(kMetaUnavailableError,
                          "etcd has not reported the progress of revision={}", revision);
    }
    co_await sampled_.WaitUntil(deadline);
    // The next leader may have given `revision` to another transaction.
    if (term_ != term || sampled_term_ > term)
      co_return MakeError(kMetaUnavailableError, "etcd has left term={}", term);
  }
  co_return Status();
}

Task<> EtcdProgressSampler::SampleProgress() {
  while (sampled_revision_ < required_revision_ && loop_.Now() < deadline_) {
    const std::uint64_t generation = generation_;
    const Revision expected_revision = required_revision_;
    const Result<DatabaseStatus> status = co_await database_.GetStatus();
    if (guard_.is_rolled_back()) co_return;
    if (status.ok()) exchange_.Advance({cluster_id_, generation, status->revision, status->entry});
    if (status.ok() && generation == generation_) {
      sampled_revision_ = std::max(sampled_revision_, status->revision);
      sampled_term_ = std::max(sampled_term_, status->entry.term);
      sampled_.NotifyAll();
    }
    // A member may answer before it has applied the change.
    if (!status.ok() || status->revision < expected_revision) co_await SleepFor(loop_, kRetryDelay);
  }
}

Task<Result<TransactionResult>> SampledStore::Execute(Transaction transaction) {
  const ShownRevisionFinder finder(transaction);
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied) co_return result;
  SF_CO_RETURN_IF_ERROR(
      co_await sampler_.WaitForChanges(finder.FindRevision(*result), result->term));
  co_return result;
}

}  // namespace stripeflow::meta
