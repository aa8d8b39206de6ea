#pragma once

#include "net/service.h"
#include "redundancy/redundancy_manager.h"
#include "server/control/append_table.h"
#include "server/control/change_table.h"
#include "server/control/reported_time_table.h"
#include "server/control/seal_table.h"
#include "server/control/size_watch_table.h"
#include "server/control/version_authority.h"
#include "server/events/existence_checker.h"
#include "server/events/file_event_applier.h"
#include "server/health/health_monitor.h"
#include "server/membership/lease.h"
#include "store/store.h"

namespace stripeflow {

class Membership;
class PeerPositionTable;
class PositionPublisher;

// What the request handlers of one registered server share.
struct ServerContext {
  EventLoop& loop;
  Service& service;
  Store& store;
  const Lease& lease;
  FileEventApplier& events;
  ExistenceChecker& existence;
  VersionAuthority& versions;
  ChangeTable& changes;
  ReportedTimeTable& reported_times;
  SealTable& seals;
  AppendTable& appends;
  SizeLeaseTable& size_leases;
  SizeWatchTable& size_watches;
  RedundancyManager& redundancy;
  HealthMonitor& health;
  const Membership& membership;
  PositionPublisher& publisher;
  PeerPositionTable& peer_positions;
  ServerId server_id = 0;
  bool is_acting = false;  // See ServerOptions::acting_owner.
  std::size_t chunk_size = 0;

  // Returns kRetryError unless the disk is known to be current for `file` within `timeout` (I11).
  Task<Status> WaitUntilCaughtUp(FileId file, Duration timeout) const;
  // See PositionPublisher.
  Task<Status> WaitUntilPublished() const;
  // A copy may have replaced a sealed file, and have newer bytes.
  bool NeedsExistenceCheck(FileId file, const FileState& state) const {
    return state.migration.IsSealed() || existence.NeedsCheck(file);
  }
  // Await this before answering from such a file. Returns ESTALE if it was replaced before the
  // call, or if etcd lacks it.
  Task<Status> CheckFileExists(FileId file, const FileState& state) const;
  SizeReply MakeSizeReply(FileId file, const FileSummary& summary) const;
  // Checks a client's descriptor, and its version if this server is the home.
  Status CheckFragment(const Fragment& fragment) const;
  Status CheckMark(const SizeMark& mark) const;
  // Returns the record of `marks` and, if it is positive, of `write_time_ns`.
  static UpdateFile MakeMarkRecord(FileId file, std::vector<SizeMark> marks,
                                   std::int64_t write_time_ns);
};

// Decodes the body of `frame`. A malformed body closes `session`.
template <typename Message>
std::optional<Message> DecodeOrClose(Session& session, const Frame& frame) {
  Result<Message> message = Decode<Message>(frame.body);
  if (message.ok()) return std::move(*message);
  session.Close(message.status().WithContext(fmt::format("message type={}", frame.type)));
  return std::nullopt;
}

}  // namespace stripeflow
