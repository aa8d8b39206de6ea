#include "etcd/etcd_store.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <set>

#include "base/failover.h"
#include "base/run_on_executor.h"
#include "base/thread_pool.h"
#include "etcd/etcd_client.h"
#include "etcd/member_http.h"
#include "protocol/meta_types.h"

namespace stripeflow {
namespace {

constexpr Duration kHedgeDelay = 400ms;
constexpr Duration kMaxHedgeDelay = 6s;
// A follower loses the proposals that it forwards to a dead leader, and reports that 7 s later.
constexpr Duration kFirstAttemptTimeout = 1s;
// The leader forwards nothing. After this time, it reports a failure by itself.
constexpr Duration kLeaderAttemptTimeout = 7s;
constexpr Duration kTransactionTimeout = 12s;
constexpr Duration kMemberPollInterval = 500ms;
constexpr Duration kMetricsPollInterval = 5s;
// While writes take longer, the leader's flushes are measured with each poll of that member.
constexpr Duration kSlowWriteLatency = 150ms;
constexpr Duration kLeaderTransferTimeout = 3s;

std::optional<Duration> GetMeanFlushLatency(const std::optional<FlushTotals>& previous,
                                            const std::optional<FlushTotals>& current) {
  if (!previous || !current || current->count <= previous->count ||
      current->seconds < previous->seconds) {
    return std::nullopt;
  }
  return std::chrono::duration_cast<Duration>(1s * (current->seconds - previous->seconds) /
                                              (current->count - previous->count));
}

class EtcdStore final : public KeyValueDatabase {
 public:
  EtcdStore(EventLoop& loop, std::unique_ptr<EtcdClient> client, std::vector<std::string> addresses,
            std::string certificate_directory)
      : loop_(loop),
        client_(std::move(client)),
        addresses_(std::move(addresses)),
        certificate_directory_(std::move(certificate_directory)),
        failover_(loop, addresses_.size(), kHedgeDelay,
                  [](const Status& error) { return error.code() == kMetaUnavailableError; }),
        quotas_(addresses_.size()),
        member_ids_(addresses_.size()),
        flush_totals_(addresses_.size()),
        leader_selector_(addresses_.size()),
        threads_(loop, "etcd-http", addresses_.size()) {}

  Task<Result<TransactionResult>> Execute(Transaction transaction) override {
    const TimePoint start_time = loop_.Now();
    auto call = CallAnyMember<TransactionResult>([&](std::size_t index, Duration timeout) {
      return client_->Execute(index, transaction, timeout);
    });
    Result<TransactionResult> result = co_await call;
    if (result.ok() && transaction.has_writes())
      write_latency_ = std::max(write_latency_ * 7 / 8, loop_.Now() - start_time);
    co_return result;
  }

  Task<Result<DatabaseStatus>> GetStatus() override {
    StartTracking();
    return CallAnyMember<DatabaseStatus>(std::bind_front(&EtcdStore::GetMemberStatus, this));
  }

  std::optional<Duration> GetFlushLatency() const override { return flush_latency_; }

  Task<Status> Compact(Revision revision) override {
    auto call = CallAnyMember<EmptyReply>(
        [&](std::size_t index, Duration timeout) -> Task<Result<EmptyReply>> {
          SF_CO_RETURN_IF_ERROR(co_await client_->Compact(index, revision, timeout));
          co_return EmptyReply();
        });
    co_return (co_await call).status();
  }

  Task<Status> TransferLeadership() override {
    std::optional<std::size_t> leader_index;
    std::optional<std::uint64_t> follower_id;
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      const auto status = co_await client_->GetStatus(index, kFirstAttemptTimeout);
      if (status.ok() && status->IsLeader()) leader_index = index;
      if (status.ok() && !status->IsLeader() && status->leader_id != 0)
        follower_id = status->member_id;
    }
    if (!leader_index || !follower_id)
      co_return Status(ENOTSUP, "etcd has no leader with a follower");
    co_return co_await client_->MoveLeader(*leader_index, *follower_id, kLeaderTransferTimeout);
  }

  void AnnounceProgress(const EtcdProgress& progress) override {
    announced_progress_ = progress;
    StartTracking();
  }

 private:
  void StartTracking() {
    if (tasks_.size() != 0) return;
    for (std::size_t index = 0; index < addresses_.size(); ++index)
      tasks_.Spawn(TrackMember(index));
  }

  template <typename T>
  Task<Result<T>> CallAnyMember(Function<Task<Result<T>>(std::size_t, Duration)> send) {
    const TimePoint start_time = loop_.Now();
    // All members wait for the same disks, so on slow ones a copy only adds load. Its comparisons
    // also fail once the original is applied, which the caller takes for a conflict.
    const Duration extra_delay =
        std::clamp(3 * write_latency_, kHedgeDelay, kMaxHedgeDelay) - kHedgeDelay;
    Task<Result<T>> call = failover_.Call<T>(
        [&](std::size_t index) {
          // The timeout grows, so that a slow cluster still makes progress.
          const Duration timeout =
              kFirstAttemptTimeout + extra_delay + (loop_.Now() - start_time) / 2;
          return send(index,
                      index == leader_index_ ? std::max(timeout, kLeaderAttemptTimeout) : timeout);
        },
        start_time + kTransactionTimeout, [&](std::size_t) { return start_time + extra_delay; });
    Result<T> result = co_await call;
    if (result.status().code() != ETIMEDOUT) co_return result;
    co_return MakeError(kMetaUnavailableError, "etcd is unavailable: {}",
                        result.status().message());
  }

  Task<Result<DatabaseStatus>> GetMemberStatus(std::size_t index, Duration timeout) {
    SF_CO_ASSIGN_OR_RETURN(const auto status, co_await client_->GetStatus(index, timeout));
    if (min_quota_ == 0) SF_CO_RETURN_IF_ERROR(co_await UpdateMetrics(index));
    MetadataSpace space{min_quota_, status.used_bytes, status.has_space_alarm};
    unreachable_members_.erase(addresses_[index]);
    space.unreachable_members.assign(unreachable_members_.begin(), unreachable_members_.end());
    DatabaseStatus result{status.revision, std::move(space), status.entry};
    co_return result;
  }

  Task<Result<EtcdMetrics>> FetchMetrics(std::size_t index) {
    auto fetch =
        RunOnExecutor(loop_, threads_,
                      std::bind_front(FetchEtcdMetrics, addresses_[index], certificate_directory_));
    Result<EtcdMetrics> metrics = co_await fetch;
    std::optional<FlushTotals>& totals = flush_totals_[index];
    const std::optional<FlushTotals> previous =
        std::exchange(totals, metrics.ok() ? std::optional(metrics->log_flushes) : std::nullopt);
    if (index == leader_index_) flush_latency_ = GetMeanFlushLatency(previous, totals);
    co_return metrics;
  }

  Task<Status> UpdateMetrics(std::size_t index) {
    const Result<EtcdMetrics> metrics = co_await FetchMetrics(index);
    quotas_[index] = metrics.ok() ? std::optional(metrics->quota) : std::nullopt;
    leader_selector_.AddSample(index,
                               metrics.ok() ? std::optional(metrics->log_flushes) : std::nullopt);
    SF_CO_RETURN_IF_ERROR(metrics);
    // The first member to reach its own quota stops all of them.
    min_quota_ = metrics->quota;
    for (const auto& other : quotas_) min_quota_ = std::min(min_quota_, other.value_or(min_quota_));
    co_return Status();
  }

  Task<> ReplaceLeaderIfSlow(std::size_t index) {
    const std::optional<std::size_t> successor =
        leader_selector_.SelectSuccessor(index, loop_.Now());
    if (!successor) co_return;
    const Status status =
        co_await client_->MoveLeader(index, member_ids_[*successor], kLeaderTransferTimeout);
    spdlog::warn("the disk of etcd's leader at {} is slow; transfer to the member at {}: {}",
                 addresses_[index], addresses_[*successor],
                 status.ok() ? "done" : status.message());
  }

  Task<> TrackMember(std::size_t index) {
    for (TimePoint metrics_time = loop_.Now() + kMetricsPollInterval;;) {
      const auto status = co_await client_->GetStatus(index, kFirstAttemptTimeout);
      if (status.ok()) {
        member_ids_[index] = status->member_id;
        unreachable_members_.erase(addresses_[index]);
      } else {
        unreachable_members_.insert(addresses_[index]);
      }
      // A call to a follower takes one more round trip, to the leader.
      if (status.ok() && status->IsLeader()) {
        leader_index_ = index;
        failover_.Prefer(index);
        co_await ReplaceLeaderIfSlow(index);
      }
      if (!status.ok() && announced_progress_) {
        auto post = RunOnExecutor(loop_, threads_,
                                  std::bind_front(PostEtcdProgress, addresses_[index],
                                                  certificate_directory_, *announced_progress_));
        // It fails unless the member is waiting to start.
        std::ignore = co_await post;
      }
      co_await SleepFor(loop_, kMemberPollInterval);
      if (loop_.Now() < metrics_time) {
        if (index == leader_index_ && write_latency_ > kSlowWriteLatency)
          std::ignore = co_await FetchMetrics(index);
        continue;
      }
      metrics_time = loop_.Now() + kMetricsPollInterval;
      // GetMemberStatus reports a failure that matters.
      std::ignore = co_await UpdateMetrics(index);
    }
  }

  EventLoop& loop_;
  std::unique_ptr<EtcdClient> client_;
  const std::vector<std::string> addresses_;
  const std::string certificate_directory_;
  Failover failover_;
  Duration write_latency_{};                 // The highest of the recent writes.
  std::optional<std::size_t> leader_index_;  // Of the last member that has claimed to lead.
  std::vector<std::optional<std::uint64_t>> quotas_;  // Of the members that answer.
  std::uint64_t min_quota_ = 0;
  std::vector<std::uint64_t> member_ids_;
  std::vector<std::optional<FlushTotals>> flush_totals_;
  std::optional<Duration> flush_latency_;
  LeaderSelector leader_selector_;
  std::optional<EtcdProgress> announced_progress_;
  std::set<std::string> unreachable_members_;
  ThreadPool threads_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<KeyValueDatabase>> CreateEtcdStore(
    EventLoop& loop, const std::vector<std::string>& addresses,
    const std::string& certificate_directory) {
  SF_ASSIGN_OR_RETURN(auto client, EtcdClient::Create(loop, addresses, certificate_directory));
  return std::make_unique<EtcdStore>(loop, std::move(client), addresses, certificate_directory);
}

}  // namespace stripeflow
