#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/async.h"
#include "simulation/cluster/cluster.h"
#include "simulation/random_run/run_plan.h"
#include "simulation/random_run/workload.h"

namespace stripeflow::simulation {

// Injects random, overlapping faults, each of which ends by itself. It also acts as the operator
// and the service manager, which start servers that have exited.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, const RunPlan& plan, Workload& workload);

  // Starts no further fault.
  void Stop() { is_stopped_ = true; }
  bool has_active_faults() const { return faults_.size() > 0; }

 private:
  struct FaultKind {
    const char* name;
    Task<> (FaultInjector::*inject)();
  };
  // Keeps other faults from starting, stopping or pausing a node. Null if it is already reserved.
  using Reservation = std::unique_ptr<Node, std::function<void(Node*)>>;

  void ChooseFaultKinds();
  Task<> InjectFaults();
  Task<> SuperviseServers();
  bool IsDamageRepairable() const;
  // Call it before the rollback of a running server's disk.
  void KeepLossDetectable(ServerNode& server);
  Task<> WatchRepairs();
  void HandleServerExit(ServerNode& server);
  bool IsPredecessorRunning(ServerId id) const;
  Reservation Reserve(Node& node);
  // Leaves out the nodes that are already reserved.
  template <typename T>
  std::vector<Reservation> ReserveAll(const Cluster::NodeList<T>& nodes) {
    std::vector<Reservation> reservations;
    for (const auto& node : nodes) {
      if (Reservation reservation = Reserve(*node)) reservations.push_back(std::move(reservation));
    }
    return reservations;
  }
  Node& ChooseNode();
  ServerNode& ChooseServer() { return *random_.Choose(cluster_.servers()); }
  Task<> WaitForFaultEnd();
  Task<> WaitForDiskWrite(ServerNode& server);

  // process_faults.cc
  Task<> CrashServer() { return CrashAndRestart(ChooseServer()); }
  Task<> CrashDuringRepair();
  Task<> CrashAndRestart(ServerNode& server);
  Task<> StopServer();
  Task<> CutAllPower();
  Task<> CrashMeta();
  Task<> PauseAllMetas();
  Task<> CrashClient();
  Task<> PauseNode();
  Task<> PauseAllClients();
  Task<> StarveCpu();
  // network_faults.cc
  Task<> PartitionLink();
  Task<> IsolateNode();
  Task<> HoldBytes();
  Task<> DropConnections();
  Task<> SlowLink();
  Task<> FailEtcd();
  // failover_faults.cc
  Task<> WaitForOutageEnd();
  Task<> TakeServerAway(ServerNode& server);
  Task<> FlapServer();
  Task<> HangDisk();
  Task<> DrainServer() { return DrainUntil(WaitForOutageEnd()); }
  Task<> DrainUntil(Task<> wait);
  Task<> WaitUntilStopped();
  // clock_faults.cc
  Task<> StepClocks();
  // restore_fault.cc
  Task<> RestoreEtcd();
  // domain_faults.cc
  Task<> AssignDomains();
  // The servers that may lose their disks together with server `id`.
  std::vector<ServerId> ListServersLostWith(ServerId id) const;
  Task<> TakeDomainAway() { return TakeDomainOfServerAway(ChooseServer().id()); }
  Task<> TakeDomainOfServerAway(ServerId id);
  Task<> WipeDomain() { return WipeDomainOfServer(ChooseServer().id()); }
  Task<> WipeDomainOfServer(ServerId id);
  // Takes two domains away or wipes them, at once or during the first one's failover or repair.
  Task<> LoseTwoDomains();
  // disk_faults.cc
  Task<> SlowDisk();
  Task<> SlowDiskOf(ServerNode& server, Duration duration);
  Task<> KeepOneDiskSlow();
  Task<> FailDisk();
  Task<> FailReads();
  Task<> InjectIoErrors(double simulator::DriveOptions::*probability);
  Task<> LoseDisksInTurn();
  Task<> LoadRepair(ServerNode& server);
  Task<> WipeDisk() { return EraseDrive(ChooseServer(), /*keeps_log=*/false); }
  Task<> WipeTwoDisks();
  Task<> WipeIndex() { return EraseDrive(ChooseServer(), /*keeps_log=*/true); }
  Task<> EraseDrive(ServerNode& server, bool keeps_log);
  Task<> RollBackDisk() { return RollBackDiskBy(plan_.duration); }
  Task<> RollBackDiskBy(Duration max_age);
  Task<> KeepHolderAbsent(ServerPosition snapshot);
  Task<> EraseDriveIfPeerExpires(ServerNode& server);
  // Returns the server's drive with only some parts of `snapshot`, or with a truncated log.
  simulator::DriveContents RestorePartially(ServerNode& server,
                                            const simulator::DriveContents& snapshot);
  Task<> ReplaceServer();
  Task<> FlipBits();
  Task<> StartScrub();
  // Returns false if another disk loss would exceed what the plan permits.
  bool BeginDiskLoss(ServerId id);

  Cluster& cluster_;
  const RunPlan& plan_;
  Workload& workload_;
  simulator::Random& random_;
  simulator::Fabric& fabric_;
  EventLoop& loop_;
  std::vector<FaultKind> kinds_;
  std::set<const Node*> reserved_nodes_;  // Never iterated.
  const ServerId flipping_server_;
  std::size_t disk_loss_count_ = 0;  // Only beyond the redundancy.
  std::optional<ServerPosition> unpublished_loss_;
  // One server of each domain that has lost a disk and is not healthy yet, in the order of their
  // last losses.
  std::vector<ServerId> repairing_servers_;
  std::size_t pending_cancellation_count_ =
      0;  // Of drains. The operator starts no restore meanwhile.
  bool may_reject_index_ = false;
  bool is_stopped_ = false;
  TaskScope faults_;
  TaskScope scope_;
};

}  // namespace stripeflow::simulation
