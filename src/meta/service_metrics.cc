#include "meta/service_metrics.h"

#include <algorithm>
#include <functional>

#include "protocol/domain_exposure.h"

namespace stripeflow::meta {
namespace {

// Longer than an election in etcd.
constexpr Duration kAvailabilityTimeout = 3s;

}  // namespace

void CallCounter::AddMetrics(MetricList& list, std::string_view prefix) const {
  list.AddHistogram(fmt::format("{}_latency_seconds", prefix), "Time from request to reply",
                    latencies_);
  list.AddValue(fmt::format("{}_unavailable_total", prefix), "Requests that must be repeated",
                unavailable_count_);
}

Task<Result<TransactionResult>> MeasuredStore::Execute(Transaction transaction) {
  CallCounter& counter = transaction.has_writes() ? writes_ : reads_;
  Result<TransactionResult> result =
      co_await counter.Measure(clock_, store_.Execute(std::move(transaction)));
  if (result.ok()) answer_time_ = clock_.Now();
  if (result.status().code() == ENOSPC) refusal_time_ = clock_.Now();
  co_return result;
}

std::string_view MeasuredStore::GetState() const {
  const TimePoint recent_time = clock_.Now() - kAvailabilityTimeout;
  if (answer_time_ < recent_time) return "no-etcd";
  return refusal_time_ > recent_time ? "etcd-full" : "healthy";
}

void MeasuredStore::AddMetrics(MetricList& list) const {
  list.SetLabel("direction", "read");
  reads_.AddMetrics(list, "etcd");
  list.SetLabel("direction", "write");
  writes_.AddMetrics(list, "etcd");
  list.ClearLabel();
}

void AddSpaceMetrics(MetricList& list, const MetadataSpace& space) {
  list.AddValue("etcd_quota_bytes", "Size at which etcd refuses all writes", space.quota_bytes);
  list.AddValue("etcd_used_bytes", "Used part of etcd's database", space.used_bytes);
  list.AddValue("free_files", "Estimate of the files that can still be created",
                space.GetFreeFileCount());
}

void AddViewMetrics(MetricList& list, const ClusterView& view) {
  // A removed server stays in the view for as long as files name its shard.
  const auto count_servers = [&](auto condition) {
    return std::ranges::count_if(view.servers, [&](const ServerInfo& server) {
      return !server.shard.is_retired && std::invoke(condition, server);
    });
  };
  list.AddValue("servers", "Registered storage servers",
                count_servers([](const ServerInfo&) { return true; }));
  list.AddValue("servers_live", "Servers that send heartbeats and serve their own disks",
                count_servers(&ServerInfo::HasLiveDisk));
  list.AddValue("servers_degraded", "Servers whose rebuild is unfinished",
                count_servers(&ServerInfo::is_degraded));
  list.AddValue("servers_draining", "Servers that get no new files",
                count_servers(&ServerInfo::is_draining));
  const auto is_unprotected = [&](const ServerInfo& server) {
    const bool is_lost = server.IsActing()
                             ? server.HasAbsentDisk()
                             : !server.is_live || server.is_degraded || server.needs_repair;
    return is_lost || (view.settings.redundancy != Redundancy::kNone &&
                       !FindDomainExposure(view, server).empty());
  };
  list.AddValue("servers_unprotected", "Servers whose data lacks its full redundancy",
                std::ranges::count_if(view.servers, is_unprotected));
}

}  // namespace stripeflow::meta
