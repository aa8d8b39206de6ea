#include "simulation/cluster/meta_node.h"

#include "meta/schema.h"

#include "base/async.h"

namespace stripeflow::simulation {
namespace {

std::uint64_t GetReadSize(const TransactionResult& result) {
  std::uint64_t size = 0;
  for (const RangeResult& range : result.ranges) {
    for (const KeyValue& entry : range.entries) size += entry.key.size() + entry.value.size();
  }
  return size;
}

}  // namespace

void MetaNode::CreateProgram() {
  const ClusterConfig& config = environment().config;
  MetaServiceOptions options = {
      .listen_address = GetAddress(),
      .cluster_key = environment().cluster_key,
      .redundancy = config.redundancy,
      .parity_count = config.parity_count,
      .chunk_size = config.chunk_size,
      .version_lifetime_ms = config.version_lifetime / 1ms,
      .lease_duration_ms = config.lease_duration / 1ms,
      .has_failover = config.has_failover,
      .rebuild_delay = config.rebuild_delay,
      .pool_limits = config.pool_limits,
      .max_event_count = static_cast<std::uint32_t>(config.scan_page_size)};
  scope_.Spawn(MetaService::Create(process().loop(), process().network(), *this, options),
               [this](Result<std::unique_ptr<MetaService>> service) {
                 environment().history.Expect(service.status(), host());
                 if (service.ok()) service_ = std::move(*service);
               });
}

void MetaNode::DestroyProgram() {
  scope_.CancelAll();
  service_.reset();
}

void MetaNode::NoteShardUpdate(const Put& put) {
  const ShardState state = Decode<meta::ShardRecord>(AsBytes(put.value))->state;
  auto& shard_sets = environment().history.allowances().acting_shard_sets;
  std::set<ServerId> shards = shard_sets.back();
  const auto shard = static_cast<ServerId>(meta::kShards.ParseId(put.key));
  shards.erase(shard);
  if (state.acting_owner != kNoServer || state.has_returned) shards.insert(shard);
  if (shards != shard_sets.back()) shard_sets.push_back(std::move(shards));
  Coverage& coverage = environment().coverage;
  coverage.Add("shard.acting", state.acting_owner != kNoServer);
  coverage.Add("shard.rebuilt", state.is_rebuilt);
  coverage.Add("shard.drained", state.is_rebuilt && state.is_evacuating);
  coverage.Add("shard.returned", state.has_returned);
}

Task<Result<TransactionResult>> MetaNode::Execute(Transaction transaction) {
  simulator::Simulator& simulator = environment().simulator;
  simulator::Random& random = simulator.random();
  EventLoop& loop = process().loop();
  ++transaction_count_;
  for (const KeyRange& range : transaction.reads) {
    if (range.key.starts_with(meta::kFiles.prefix)) ++file_read_count_;
  }
  if (etcd_options_.stale_read_probability == 0) {
    stale_database_.reset();
  } else if (!stale_database_) {
    stale_database_ = *database_;
  } else if (!transaction.has_writes() && random.Draw(etcd_options_.stale_read_probability)) {
    Result<TransactionResult> stale_result = stale_database_->Apply(transaction);
    co_await SleepFor(loop,
                      random.GenerateSkewed(etcd_options_.min_latency, etcd_options_.max_latency));
    co_return stale_result;
  }
  for (const Put& put : transaction.puts) {
    if (put.key.starts_with(meta::kShards.prefix)) NoteShardUpdate(put);
    if (put.key.starts_with(meta::kServerLeases.prefix)) ++lease_write_count_;
  }
  const bool fails = random.Draw(etcd_options_.error_probability);
  const Duration max_delay = fails ? etcd_options_.max_late_delay : etcd_options_.max_latency;

  // The transaction is on its way, so it is applied even if this process dies.
  const auto result = std::make_shared<std::optional<Result<TransactionResult>>>();
  const Duration request_delay = random.GenerateSkewed(10us, max_delay);
  if (!fails || random.Draw(0.5)) {
    simulator.ScheduleAfter(request_delay,
                            [database = database_, transaction = std::move(transaction), result] {
                              *result = database->Apply(transaction);
                            });
  }
  co_await SleepFor(loop,
                    random.GenerateSkewed(etcd_options_.min_latency, etcd_options_.max_latency));
  if (fails) co_return MakeError(kMetaUnavailableError, "simulated etcd timeout");
  co_await SleepFor(loop, request_delay);
  if ((*result)->ok()) read_size_ += GetReadSize(***result);
  co_return std::move(**result);
}

}  // namespace stripeflow::simulation
