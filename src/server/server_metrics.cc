#include "server/server_metrics.h"

namespace stripeflow {
namespace {

constexpr double kSecondsPerMicrosecond = 1e-6;

void AddProcessMetrics(MetricList& list, const ServerStatus& status) {
  list.AddValue("incarnation", "Starts of this server id", status.incarnation);
  list.AddValue("uptime_seconds", "Time since the start",
                status.uptime_us * kSecondsPerMicrosecond);
  list.AddValue("connections", "Open connections", status.session_count);
  list.AddValue("revoked_credits_total", "Write credits revoked from stalled clients",
                status.revoked_credit_count);
}

void AddFlowMetrics(MetricList& list, std::string_view direction, const FlowStatus& flows,
                    const LatencyBuckets& latencies) {
  list.SetLabel("direction", direction);
  list.AddValue("flow_bytes_total", "Committed or sent payload", flows.byte_count);
  list.AddValue("flows_completed_total", "Flows that finished", flows.completed_count);
  list.AddValue("flows_failed_total", "Flows that failed or were cancelled", flows.failed_count);
  list.AddValue("flows_busy_total", "Requests answered with BUSY", flows.busy_count);
  list.AddValue("flows_active", "Admitted flows", flows.active_count);
  list.AddValue("pool_used_bytes", "Buffers lent to flows", flows.buffer_used_bytes);
  list.AddValue("pool_capacity_bytes", "Size of the buffer pool", flows.buffer_capacity_bytes);
  list.AddValue("queue_delay_seconds", "Expected completion time of a new request",
                flows.load.queue_delay_us * kSecondsPerMicrosecond);
  list.AddValue("service_rate_bytes_per_second", "Throughput while there is work",
                flows.load.rate_kib_per_s * kKiB);
  list.AddValue("slow", "1 while clients are told to bypass this server", flows.load.IsSlow());
  list.AddHistogram("flow_latency_seconds", "Time from request to last answer", latencies);
  list.ClearLabel();
}

void AddDiskMetrics(MetricList& list, const SpaceStatus& space, const DiskStatus& disk) {
  list.AddValue("space_capacity_bytes", "Size limit of the log", space.capacity_bytes);
  list.AddValue("space_used_bytes", "Live records", space.used_bytes);
  list.AddValue("space_available_bytes", "Space for new data", space.available_bytes);
  list.AddValue("space_reserved_bytes", "Free space kept for a rebuild", space.reserved_bytes);
  list.AddValue("disk_written_bytes_total", "Log writes", disk.written_bytes);
  list.AddValue("disk_read_bytes_total", "Log reads", disk.read_bytes);
  list.AddValue("disk_cleaned_bytes_total", "Live data moved by cleaning", disk.cleaned_bytes);
  list.AddValue("rewrite_remaining_bytes", "Log not yet rewritten by file",
                disk.rewrite_remaining_bytes);
  list.AddValue("disk_flushes_total", "Flushes", disk.flush_count);
  list.AddValue("disk_flush_seconds_total", "Time in flushes",
                disk.flush_time_us * kSecondsPerMicrosecond);
  list.AddValue("disk_write_busy_seconds_total", "Time with a write or flush in progress",
                disk.write_busy_time_us * kSecondsPerMicrosecond);
  list.AddValue("disk_read_busy_seconds_total", "Time with a read in progress",
                disk.read_busy_time_us * kSecondsPerMicrosecond);
  list.AddValue("cache_hits_total", "Reads served from the cache", disk.cache_hit_count);
  list.AddValue("cache_misses_total", "Reads that waited for the disk", disk.cache_miss_count);
  list.AddValue("checksum_errors_total", "Damaged records found", disk.checksum_error_count);
}

void AddHandoffMetrics(MetricList& list, const HandoffStatus& handoff) {
  list.AddValue("handed_off_bytes_total", "Data of this home that went to delegates",
                handoff.handed_off_bytes);
  list.AddValue("delegated_bytes_total", "Data accepted for other homes", handoff.delegated_bytes);
  list.AddValue("returned_bytes_total", "Data pulled back from delegates", handoff.returned_bytes);
}

void AddRedundancyMetrics(MetricList& list, const RedundancyStatistics& statistics) {
  list.AddValue("rebuilt_bytes_total", "Missing data repaired", statistics.rebuilt_bytes);
  list.AddValue("rebuild_remaining_bytes", "Missing data not yet repaired",
                statistics.remaining_bytes);
  list.AddValue("rebuild_remaining_files", "Files not yet protected again",
                statistics.remaining_file_count);
  list.AddValue("repaired_bytes_total", "Damaged data replaced", statistics.repaired_bytes);
  list.AddValue("protected_bytes_total", "Parity computed here", statistics.protected_bytes);
  list.AddValue("freed_records_total", "Obsolete fragments and parity freed",
                statistics.freed_record_count);
  list.AddValue("unrecoverable_fragments", "Fragments known to be lost",
                statistics.unrecoverable_fragment_count);
}

}  // namespace

MetricList ListMetrics(const ServerMetrics& metrics) {
  const ServerStatus& status = metrics.status;
  MetricList list(GetStateName(status.state), {{"server", std::to_string(status.server_id)}});
  AddProcessMetrics(list, status);
  AddFlowMetrics(list, "write", status.writes, metrics.write_latencies);
  AddFlowMetrics(list, "read", status.reads, metrics.read_latencies);
  AddDiskMetrics(list, status.space, status.disk);
  AddHandoffMetrics(list, status.handoff);
  AddRedundancyMetrics(list, metrics.redundancy);
  for (const auto& [shard, statistics] : metrics.acting_owners) {
    list.SetFixedLabels({{"server", std::to_string(shard)}});
    AddRedundancyMetrics(list, statistics);
  }
  return list;
}

}  // namespace stripeflow
