#include "cli/server_description.h"

#include <nlohmann/json.hpp>

#include "config/units.h"

namespace stripeflow {
namespace {

Json DescribeFlows(const FlowStatus& flows) {
  return {{"bytes", flows.byte_count},
          {"completed_count", flows.completed_count},
          {"failed_count", flows.failed_count},
          {"busy_count", flows.busy_count},
          {"active_count", flows.active_count},
          {"buffer_used_bytes", flows.buffer_used_bytes},
          {"queue_delay_us", flows.load.queue_delay_us},
          {"rate_kib_per_s", flows.load.rate_kib_per_s}};
}

}  // namespace

Json DescribeServer(const ServerSnapshot& server) {
  Json description = {{"id", server.info.id},           {"state", server.GetState()},
                      {"address", server.info.address}, {"incarnation", server.info.incarnation},
                      {"is_slow", server.IsSlow()},     {"is_draining", server.info.is_draining}};
  description["is_short_of_space"] = server.info.is_short_of_space;
  description["placement_weight"] = 1.0 * server.info.placement_weight / kMeanPlacementWeight;
  if (server.info.pool != kNoPool) description["pool"] = server.info.pool;
  description["failure_domain"] = server.info.domain.configured_name;
  if (server.info.IsActing()) description["acting_owner"] = server.info.shard.acting_owner;
  if (!server.status.ok()) {
    description["error"] = server.status.status().message();
    return description;
  }
  const ServerStatus& status = *server.status;
  description.update(DescribeSpace(status.space));
  description.update({{"metrics_address", status.metrics_address},
                      {"uptime_seconds", status.uptime_us / 1'000'000},
                      {"connection_count", status.session_count},
                      {"handed_off_bytes", status.handoff.handed_off_bytes},
                      {"delegated_bytes", status.handoff.delegated_bytes},
                      {"returned_bytes", status.handoff.returned_bytes},
                      {"rebuilt_bytes", status.rebuild.rebuilt_bytes},
                      {"rebuild_remaining_bytes", status.rebuild.remaining_bytes},
                      {"rewrite_remaining_bytes", status.disk.rewrite_remaining_bytes},
                      {"disk_cleaned_bytes", status.disk.cleaned_bytes},
                      {"disk_written_bytes", status.disk.written_bytes},
                      {"disk_read_bytes", status.disk.read_bytes},
                      {"disk_flush_count", status.disk.flush_count},
                      {"checksum_error_count", status.disk.checksum_error_count},
                      {"writes", DescribeFlows(status.writes)},
                      {"reads", DescribeFlows(status.reads)}});
  return description;
}

Json DescribeSpace(const SpaceStatus& space) {
  return {{"capacity_bytes", space.capacity_bytes},
          {"used_bytes", space.used_bytes},
          {"available_bytes", space.available_bytes},
          {"reserved_bytes", space.reserved_bytes}};
}

std::string FormatServerNotes(const ServerSnapshot& server) {
  std::vector<std::string> notes;
  if (server.IsSlow()) notes.emplace_back("SLOW");
  if (server.info.IsActing())
    notes.push_back(fmt::format("served by server {}", server.info.shard.acting_owner));
  if (server.info.is_short_of_space) notes.emplace_back("gets no new files");
  if (server.info.is_draining) notes.emplace_back("draining");
  if (server.status.ok()) {
    const ServerStatus& status = *server.status;
    if (!server.info.IsActing() &&
        status.handoff.handed_off_bytes > status.handoff.returned_bytes) {
      notes.push_back(FormatSize(status.handoff.handed_off_bytes - status.handoff.returned_bytes) +
                      " handed off");
    }
    if (status.rebuild.remaining_bytes > 0) {
      notes.push_back(fmt::format("{} rebuilt, {} left", FormatSize(status.rebuild.rebuilt_bytes),
                                  FormatSize(status.rebuild.remaining_bytes)));
    }
    if (status.disk.checksum_error_count > 0) {
      notes.push_back(fmt::format("{} checksum errors", status.disk.checksum_error_count));
    }
  }
  return fmt::format("{}", fmt::join(notes, ", "));
}

std::string FormatUsedPercent(const SpaceStatus& space) {
  const std::uint64_t usable_size = space.used_bytes + space.available_bytes;
  return usable_size == 0 ? "-" : fmt::format("{:.0f}%", 100.0 * space.used_bytes / usable_size);
}

}  // namespace stripeflow
