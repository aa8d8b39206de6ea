#pragma once

#include <memory>

#include "server/control/control_service.h"
#include "server/flows/read_service.h"
#include "server/flows/write_service.h"
#include "server/membership/membership.h"
#include "server/server_metrics.h"

namespace stripeflow {

// Everything that answers clients and peers for one incarnation. Destroy the service first.
class DataPath final : private RedundancyHost {
 public:
  struct Dependencies {
    Network& network;
    Service& service;
    Store& store;
    MetaClient& meta;
    Membership& membership;
    FileEventApplier& events;
    HealthMonitor& health;
    PositionPublisher& publisher;
    PeerPositionTable& peer_positions;
    // StorageServer::Host::set_data_path of an acting owner, and otherwise empty.
    std::function<void(RedundancyHost*)> set_data_path;
  };

  // Registers the handlers of every data message and starts the background work.
  DataPath(const Dependencies& dependencies, const ServerOptions& options,
           const RegisterReply& registration, std::shared_ptr<BufferPool> write_pool);
  ~DataPath() override;

  void UpdatePeers(const ClusterView& view) { redundancy_.UpdatePeers(view); }
  void NoteFileEvent(FileId file, const FileState& update);
  void PrepareShutdown() { redundancy_.PrepareShutdown(); }
  bool IsCaughtUp() const { return redundancy_.IsCaughtUp(); }
  bool LacksSpaceForCatchUp() const { return redundancy_.LacksSpaceForCatchUp(); }
  // Fills in the flow, handoff and redundancy fields.
  void CollectMetrics(ServerMetrics& metrics) const;
  const SizeWatchTable& size_watches() const { return size_watches_; }

 private:
  Version AllocateVersion() override { return versions_.IssueVersion(); }
  Version GetLastVersion() const override { return versions_.last_version(); }
  Version GetVersionFloor() const override { return store_.GetVariable(Variable::kVersionFloor); }
  TimePoint AnnounceChange(FileId file) override {
    changes_.RecordChange(file);
    return changes_.RevokeLeases(file);
  }
  void SendPageNotices(FileId file, Extent range) override {
    size_watches_.SchedulePageNotices(file, range);
  }
  std::optional<std::set<ServerId>> ListUnconfirmedDelegates(FileId file) const override {
    return redundancy_.ListUnconfirmedDelegates(file);
  }
  Task<Status> SyncFileEvents() override { return events_.Synchronize(); }
  Task<Status> WaitForFileEvents(Revision revision) override {
    return events_.WaitForRevision(revision);
  }
  Task<Status> RefreshView() override { return membership_.RenewLease(); }
  Task<Status> WaitUntilPublished(TimePoint deadline) override;
  Task<Status> FinishRepair() override { return membership_.FinishRepair(); }

  void RegisterSharedHandlers(Service& service);
  Task<> LogVersionFloor(Duration interval);

  EventLoop& loop_;
  Store& store_;
  std::function<void(RedundancyHost*)> set_data_path_;
  Membership& membership_;
  PositionPublisher& publisher_;
  FileEventApplier& events_;
  ExistenceChecker existence_;
  VersionAuthority versions_;
  ChangeTable changes_;
  ReportedTimeTable reported_times_;
  SealTable seals_;
  AppendTable appends_{loop_};
  SizeLeaseTable size_leases_;
  SizeWatchTable size_watches_;
  RedundancyManager redundancy_;
  const ServerContext context_;
  WriteService writes_;
  ReadService reads_;
  ControlService control_;
  TaskScope tasks_;
};

}  // namespace stripeflow
