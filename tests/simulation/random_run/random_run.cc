#include "simulation/random_run/random_run.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include <set>
#include "protocol/placement.h"
#include "simulation/cluster/protection_audit.h"
#include "simulation/cluster/space_usage.h"
#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {
namespace {

// Without faults, no call comes near it.
constexpr Duration kCallTimeout = 2min;

class RandomRun {
 public:
  RandomRun(std::uint64_t seed, Focus focus)
      : plan_(GenerateRunPlan(seed, focus)),
        cluster_(seed, plan_.cluster),
        workload_(cluster_, plan_) {
    allowances_.is_disk_full = plan_.has_small_disks || plan_.may_fill_disks_during_faults;
  }

  RunResult Run() {
    spdlog::info("{}", DescribeRunPlan(plan_));
    for (const auto phase :
         {&RandomRun::RunWorkloadWithFaults, &RandomRun::CheckBuffersAreFree,
          &RandomRun::VerifyFiles, &RandomRun::CheckWritesSucceed, &RandomRun::CheckSpaceSettles,
          &RandomRun::CheckClientsAgree, &RandomRun::CheckOneMoreDiskLoss,
          &RandomRun::CheckServersThatStayAway, &RandomRun::CheckDeletionFreesEverything}) {
      if (!history_.violation()) (this->*phase)();
    }
    for (Node* node : cluster_.ListNodes()) node->Kill();
    cluster_.coverage.Add("simulator.steps", cluster_.simulator.step_count());
    return {history_.violation(), cluster_.simulator.trace_hash(), cluster_.coverage};
  }

 private:
  void RunWorkloadWithFaults() {
    if (!cluster_.RunUntilHealthy()) return;
    for (const auto& node : cluster_.clients()) workload_.StartActors(*node);
    FaultInjector injector(cluster_, plan_, workload_);
    cluster_.RunFor(plan_.duration);
    workload_.Stop();
    injector.Stop();
    const auto is_quiet = [&] {
      return !injector.has_active_faults() &&
             std::ranges::all_of(cluster_.clients(),
                                 [](const auto& node) { return node->scope().size() == 0; });
    };
    if (!cluster_.RunUntil(is_quiet, 10min, "expected the calls and faults to end")) return;
    spdlog::info("the faults have ended");
    // Late etcd transactions are applied, and a server that was asked to stop starts again.
    cluster_.RunFor(EtcdOptions().max_late_delay + 2 * kHeartbeatInterval);
    WaitForServers();
    allowances_.has_io_errors = false;
    allowances_.is_disk_full = plan_.has_small_disks;
    for (const auto& server : cluster_.replaced_servers()) {
      if (server->is_running()) {
        history_.ReportViolation(server->host() + " outlived its replacement");
      }
    }
  }

  // A leaked flow or buffer would shrink the server's capacity for good.
  void CheckBuffersAreFree() {
    const auto is_idle = [](const auto& server) {
      const ServerStatus status = server->GetStatus();
      return status.writes.active_count + status.writes.buffer_used_bytes == 0 &&
             status.reads.active_count + status.reads.buffer_used_bytes == 0;
    };
    cluster_.RunUntil([&] { return std::ranges::all_of(cluster_.servers(), is_idle); }, 5min,
                      "expected no flows and free buffers");
  }

  void VerifyFiles() {
    for (auto& [id, file] : history_.files()) {
      ExpectNoTimeout(cluster_.Run(ChooseClient().GetSize(file, kCallTimeout)).status());
      ExpectNoTimeout(ReadFile(ChooseClient(), file).status());
    }
  }

  void CheckWritesSucceed() {
    for (auto& [id, file] : history_.files()) {
      const std::vector<Extent> extents = workload_.GenerateExtents(file);
      const Status status = cluster_.Run(ChooseClient().Write(file, extents, kCallTimeout));
      ExpectNoTimeout(status);
      if (status.code() == EIO) history_.Expect(status, "a write without faults");
      if (status.ok() && file.IsDeleted() && extents.front().size > 0) {
        history_.ReportViolation(fmt::format("deleted file {} accepted a write", id));
      }
    }
  }

  // Data that cannot be read cannot be moved or trimmed.
  void CheckSpaceSettles() {
    if (allowances_.has_lost_data || allowances_.has_flipped_bits) return;
    WaitForSpace("expected orphans and overwritten data to be freed", [this](
                                                                          const SpaceUsage& usage) {
      // A home that is full of live data cannot take back what it has handed off or
      // lost.
      return (usage.absent_bytes == 0 ? usage.delegated_bytes == 0 : HasFullDisk()) &&
             usage.fragment_bytes <= 2 * usage.visible_bytes &&
             usage.parity_bytes <= 2 * parity_count_ * (usage.fragment_bytes + usage.absent_bytes);
    });
  }

  void CheckClientsAgree() {
    if (allowances_.is_disk_damaged) return VerifyFiles();
    cluster_.RunFor(5s);  // A write that failed with ENOSPC may still have data in transit.
    for (auto& [id, file] : history_.files()) {
      const Result<ByteVector> first = ReadFile(ChooseClient(), file);
      const Result<ByteVector> second = ReadFile(ChooseClient(), file);
      ExpectNoTimeout(first.status());
      if (first.ok() != second.ok() || (first.ok() && *first != *second)) {
        history_.ReportViolation(fmt::format("two reads of the idle file {} differ", id));
      }
    }
  }

  void CheckOneMoreDiskLoss() {
    if (plan_.cluster.redundancy != Redundancy::kParity) return;
    WaitForServers();
    if (!cluster_.IsHealthy() || HasFullDisk()) return;
    if (allowances_.has_flipped_bits) {
      const Status status = cluster_.Run(cluster_.Scrub(cluster_.simulator.Now() + 10min));
      if (status.code() == ENOSPC && allowances_.is_disk_full) return;
      history_.Expect(status, "scrub");
    }
    if (plan_.cluster.starts_without_domains && !FinishRegrouping()) return;
    if (!allowances_.has_lost_data) ExpectProtection();
    for (const ServerId id : ChooseDomains(parity_count_)) {
      cluster_.servers()[id]->ReplaceDrive({});
      cluster_.servers()[id]->Start();
    }
    VerifyFiles();
    WaitForServers();
    VerifyFiles();
  }

  // Returns the servers of `count` distinct domains.
  std::vector<ServerId> ChooseDomains(std::size_t count) {
    std::vector<ServerId> servers;
    while (count != 0) {
      const ServerId id = cluster_.simulator.random().Choose(cluster_.servers())->id();
      if (std::ranges::count(servers, id) != 0) continue;
      std::ranges::copy(cluster_.ListDomain(id), std::back_inserter(servers));
      --count;
    }
    return servers;
  }

  // Another fault may have prevented the restart that reports a server's domain.
  bool FinishRegrouping() {
    // The new groups need room beside the old ones.
    if (allowances_.is_disk_full) return false;
    for (const ServerInfo& info : cluster_.GetView().servers) {
      if (!info.domain.name.empty()) continue;
      cluster_.servers()[info.id]->Kill();
      cluster_.servers()[info.id]->Start();
    }
    if (!cluster_.RunUntilHealthy() || HasFileWithinOneDomain()) return false;
    cluster_.coverage.Add("domain.regroupings");
    return cluster_.RunUntilDomainsAreProtected();
  }

  // It was created before the domains were known, while the other servers were down.
  bool HasFileWithinOneDomain() {
    const ClusterView view = cluster_.GetView();
    const Result<FilePage> page =
        cluster_.Run(ChooseClient().meta().Call(ListFilesRequest(), TimePoint::max()));
    return page.ok() && std::ranges::any_of(page->files, [&](const ListedFile& file) {
             return HasTooFewDomains(view, file.layout);
           });
  }

  // Without an operator, as many domains as parity covers are lost again and again, for as long as
  // each file can be written.
  void CheckServersThatStayAway() {
    if (!plan_.moves_shards || allowances_.has_lost_data || allowances_.has_flipped_bits ||
        allowances_.is_disk_full || !cluster_.RunUntilHealthy()) {
      return;
    }
    // Until the regrouping has ended, a domain may hold two parts of a group.
    if (plan_.cluster.starts_without_domains && !FinishRegrouping()) return;
    simulator::Random& random = cluster_.simulator.random();
    std::set<ServerId> lost_ids;
    for (int round = 0; round < 3; ++round) {
      std::vector<ServerId> domain = ChooseDomains(parity_count_);
      std::erase_if(domain, [&](ServerId id) { return lost_ids.contains(id); });
      if (domain.empty()) break;
      lost_ids.insert(domain.begin(), domain.end());
      for (const ServerId id : domain) cluster_.servers()[id]->CutPower();
      const auto has_enough_survivors = [&](const auto& entry) {
        std::set<ServerId> domains;
        for (const ServerId id : entry.second.handle.layout.servers) {
          if (!lost_ids.contains(id)) domains.insert(cluster_.ListDomain(id)[0]);
        }
        return domains.size() > parity_count_;
      };
      VerifyFiles();
      if (!std::ranges::all_of(history_.files(), has_enough_survivors) || !HasOnlyTrackedFiles() ||
          cluster_.servers().size() - lost_ids.size() <= parity_count_)
        break;
      CheckWritesSucceed();
      for (const ServerId id : domain) {
        const auto is_rebuilt = [&] { return cluster_.GetView().FindServer(id)->shard.is_rebuilt; };
        if (!cluster_.RunUntil(is_rebuilt, 10min, "expected a rebuild")) return;
        cluster_.coverage.Add("shard.rebuilt_for_good");
        ServerNode& server = *cluster_.servers()[id];
        server.ReplaceDrive(random.Draw(0.5) ? server.drive().contents()
                                             : simulator::DriveContents());
      }
      if (random.Draw(0.2)) CheckExcessLossesBesideRebuiltShards(lost_ids);
    }
    for (const ServerId id : lost_ids) cluster_.servers()[id]->Start();
    VerifyFiles();
    WaitForServers();
    VerifyFiles();
  }

  // The repairs must end and no byte may be wrong. A file that is written again has no damage.
  void CheckExcessLossesBesideRebuiltShards(const std::set<ServerId>& rebuilt_ids) {
    std::set<ServerId> ids;
    while (ids.size() <= parity_count_) {
      const ServerId id = cluster_.simulator.random().Choose(cluster_.servers())->id();
      if (!rebuilt_ids.contains(id)) ids.insert(id);
    }
    cluster_.coverage.Add("disk.excess_losses_beside_rebuilt_shard");
    allowances_.has_lost_data = true;
    for (const ServerId id : ids) cluster_.servers()[id]->ReplaceDrive({});
    for (const ServerId id : ids) cluster_.servers()[id]->Start();
    const auto is_healthy = [this](ServerId id) {
      return cluster_.servers()[id]->GetStatus().state == ServerState::kHealthy;
    };
    if (!cluster_.RunUntil([&] { return std::ranges::all_of(ids, is_healthy); }, 10min,
                           "expected the repairs to end"))
      return;
    for (auto& [id, file] : history_.files()) {
      const Extent range = workload_.GetActiveRange(file);
      for (int index = 0; index < 16; ++index) {
        const std::uint64_t offset =
            cluster_.simulator.random().GenerateBetween(range.offset, range.end());
        ExpectNoTimeout(
            cluster_.Run(ChooseClient().Read(file, {{offset, 64}}, kCallTimeout)).status());
      }
      ExpectNoTimeout(cluster_.Run(ChooseClient().Write(file, {range}, kCallTimeout)));
      ExpectNoTimeout(cluster_.Run(ChooseClient().Truncate(file, range.end(), kCallTimeout)));
    }
    allowances_.has_lost_data = false;
    VerifyFiles();
  }

  // A create that timed out may have left a file, whose server set is unknown.
  bool HasOnlyTrackedFiles() {
    const ListFilesRequest request;
    const Result<FilePage> page =
        cluster_.Run(ChooseClient().meta().Call(request, TimePoint::max()));
    return page.ok() && std::ranges::all_of(page->files, [&](const ListedFile& file) {
             return history_.files().contains(file.id);
           });
  }

  // A pass that runs between the listings of two servers can make protected data look unprotected.
  // A real gap is still there in the next audit.
  void ExpectProtection() {
    Status previous_status = AuditProtection(cluster_);
    while (!previous_status.ok()) {
      cluster_.RunFor(1s);
      Status status = AuditProtection(cluster_);
      if (status.message() == previous_status.message()) return history_.Expect(status, "audit");
      previous_status = std::move(status);
    }
  }

  void CheckDeletionFreesEverything() {
    for (const std::string& name : workload_.names()) {
      ExpectNoTimeout(cluster_.Run(ChooseClient().Lookup(name, kCallTimeout)));
      ExpectNoTimeout(cluster_.Run(ChooseClient().Move(name, kNoName, kCallTimeout)));
    }
    WaitForSpace("expected empty stores",
                 [](const SpaceUsage& usage) { return usage == SpaceUsage(); });
    if (!cluster_.RunUntilHealthy()) return;
    allowances_ = {};
    const Result<TrackedFile*> file =
        cluster_.Run(ChooseClient().Create("/last", 0, 0, kCallTimeout));
    ExpectNoTimeout(file.status());
    if (!file.ok()) return;
    const std::vector<Extent> extents = {{0, 64 * kKiB}};
    ExpectNoTimeout(cluster_.Run(ChooseClient().Write(**file, extents, kCallTimeout)));
    ExpectNoTimeout(cluster_.Run(ChooseClient().Read(**file, extents, kCallTimeout)).status());
  }

  // A repair needs space, so with a full disk it may be unfinished until files are deleted.
  void WaitForServers() {
    const auto is_serving = [](const auto& server) {
      const ServerState state = server->GetStatus().state;
      return state == ServerState::kHealthy || state == ServerState::kRebuilding;
    };
    const auto is_ready = [&] {
      return cluster_.IsHealthy() ||
             (HasFullDisk() && std::ranges::all_of(cluster_.servers(), is_serving));
    };
    cluster_.RunUntil(is_ready, 5min, "expected healthy servers");
  }

  void WaitForSpace(std::string_view goal, const Function<bool(const SpaceUsage&)>& is_reached) {
    const TimePoint deadline = cluster_.simulator.Now() + 20 * plan_.cluster.version_lifetime;
    while (!history_.violation()) {
      const SpaceUsage usage = MeasureSpaceUsage(cluster_);
      if (is_reached(usage)) return;
      if (cluster_.simulator.Now() > deadline) {
        history_.ReportViolation(fmt::format("no progress: {}; {}", goal, usage.Describe()));
      }
      cluster_.RunFor(3s);
    }
  }

  bool HasFullDisk() const {
    return std::ranges::any_of(cluster_.servers(), [](const auto& server) {
      const SpaceStatus space = server->GetStatus().space;
      return space.available_bytes < space.capacity_bytes / 8;
    });
  }

  CheckedClient& ChooseClient() {
    return cluster_.simulator.random().Choose(cluster_.clients())->client();
  }

  Result<ByteVector> ReadFile(CheckedClient& client, TrackedFile& file) {
    const Extent range = workload_.GetActiveRange(file);
    return cluster_.Run(client.Read(file, {{range.offset, range.size + 1}}, kCallTimeout));
  }

  // CheckedClient has checked every other error.
  void ExpectNoTimeout(const Status& status) {
    if (status.code() == ETIMEDOUT) history_.Expect(status, "no progress without faults");
  }

  const RunPlan plan_;
  const std::size_t parity_count_ = plan_.cluster.parity_count;
  Cluster cluster_;
  History& history_ = cluster_.history;
  Allowances& allowances_ = history_.allowances();
  Workload workload_;
};

}  // namespace

RunResult RunSeed(std::uint64_t seed, Focus focus) { return RandomRun(seed, focus).Run(); }

}  // namespace stripeflow::simulation
