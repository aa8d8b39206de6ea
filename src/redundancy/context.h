#pragma once

#include <set>

#include "protocol/peer_messages.h"
#include "redundancy/catch_up/recent_ranges.h"
#include "redundancy/layout_cache.h"
#include "redundancy/peers/peer_table.h"
#include "redundancy/redundancy_manager.h"
#include "redundancy/repair/repair_state.h"
#include "redundancy/throttle.h"

namespace stripeflow {

// What the components of one RedundancyManager share.
struct RedundancyContext {
  EventLoop& loop;
  Service& service;
  Store& store;
  MetaClient& meta;
  RedundancyHost& host;
  const RedundancyOptions options;
  const ClusterSettings settings;
  PeerTable peers;
  LayoutCache layouts;
  Throttle throttle;
  RecentRanges recent_ranges;
  RedundancyStatistics statistics;
  RepairState repair{options.repair_order.has_value()};
  std::uint64_t freed_group_count = 0;    // Those that passes have begun to free.
  std::uint64_t damage_record_count = 0;  // The committed records with a damage or loss mark.
  TimePoint next_warning_time;            // Limits the log messages of RetryUntilDone.
  std::set<std::pair<FileId, FragmentKey>> revoking_fragments;

  // Returns kRetryError while a new record or group of this fragment would race with its
  // revocation.
  Status CheckNotRevoking(FileId file, const FragmentKey& key) const {
    if (!revoking_fragments.contains({file, key})) return {};
    return MakeError(kRetryError, "the fragment at local_offset={} is being revoked", key.offset);
  }

  ServerId server_id() const { return options.server_id; }
  // Lower versions are from earlier incarnations.
  Version GetFirstVersion() const { return MakeStamp(options.incarnation, 0); }
  // Whether the pending repair is that of a disk which was found stale, rather than of a crash.
  bool HasStaleDisk() const {
    return options.repair_order && options.repair_order->stale_incarnation != 0;
  }
  // Nullopt unless the disk has lost records, or the view has a deferred loss.
  std::optional<RecordLoss> GetRecordLoss() const {
    if (!repair.has_lost_records()) {
      const ServerInfo* self = peers.view().FindServer(server_id());
      std::optional<RecordLoss> loss = self != nullptr ? self->deferred_loss : std::nullopt;
      const std::vector<FileIdRange>& recreated_ids = repair.recreated_ids();
      if (recreated_ids.empty()) return loss;
      if (!loss) loss = RecordLoss{GetFirstVersion(), {}};
      loss->file_ids.insert(loss->file_ids.end(), recreated_ids.begin(), recreated_ids.end());
      return loss;
    }
    if (!HasStaleDisk()) return RecordLoss{GetFirstVersion()};
    // A restart during the repair must not mark what was written since the loss.
    const PendingRepair& order = *options.repair_order;
    return RecordLoss{MakeStamp(order.stale_incarnation, 0), {{0, order.file_id_limit}}};
  }

  bool HasLostRecordsOf(FileId file) const {
    const std::optional<RecordLoss> loss = GetRecordLoss();
    return repair.has_lost_records() || (loss && loss->AffectsFile(file));
  }

  ShardState GetShardState() const {
    const ServerInfo* self = peers.view().FindServer(server_id());
    return self != nullptr ? self->shard : ShardState();
  }
  bool IsActing() const { return options.is_acting; }
  bool HasAbsentDisk() const { return IsActing() && !GetShardState().is_rebuilt; }

  // Serves a call with `component.*method`, which takes the request and, if it attaches
  // a payload, the CallContext.
  template <typename Component, typename Request>
  void HandleCalls(Component& component,
                   Task<Result<typename Request::Reply>> (Component::*method)(Request)) {
    service.HandleCalls<Request>([this, &component, method](CallContext&, Request request) {
      return RunHandler<Request>((component.*method)(std::move(request)));
    });
  }
  template <typename Component, typename Request>
  void HandleCalls(Component& component,
                   Task<Result<typename Request::Reply>> (Component::*method)(CallContext&,
                                                                              Request)) {
    service.HandleCalls<Request>([this, &component, method](CallContext& call, Request request) {
      return RunHandler<Request>((component.*method)(call, std::move(request)));
    });
  }
  Task<Status> WaitUntilPublished() const {
    return host.WaitUntilPublished(loop.Now() + kPublicationTimeout);
  }

 private:
  template <typename Request, typename Reply>
  Task<Result<Reply>> RunHandler(Task<Result<Reply>> handler) const {
    return kAwaitsPublication<Request> ? ReplyAfterPublication(std::move(handler))
                                       : std::move(handler);
  }
  // An error such as ENOENT describes the disk too.
  template <typename Reply>
  Task<Result<Reply>> ReplyAfterPublication(Task<Result<Reply>> handler) const {
    Result<Reply> reply = co_await handler;
    SF_CO_RETURN_IF_ERROR(co_await WaitUntilPublished());
    co_return reply;
  }
};

// Jobs and concurrent passes divide a file's local offsets into regions of this size. A window has
// room for a region's fragments and their replacements.
inline std::uint64_t GetRegionSize(const RedundancyContext& context) {
  return std::max<std::uint64_t>(context.options.page_size / 2, 1) * context.settings.chunk_size;
}

}  // namespace stripeflow
