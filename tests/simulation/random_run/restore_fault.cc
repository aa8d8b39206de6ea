#include <spdlog/spdlog.h>

#include "protocol/meta_restore_messages.h"
#include "simulation/random_run/fault_injector.h"

namespace stripeflow::simulation {
namespace {

// The regular files of `database`, by id.
std::map<FileId, FileInfo> ListFiles(MemoryDatabase database) {
  std::map<FileId, FileInfo> files;
  const Result<TransactionResult> result = database.Apply({.reads = {meta::kFiles.GetRange()}});
  for (const KeyValue& entry : result->ranges[0].entries) {
    const FileInfo file = *meta::DecodeValue<FileInfo>(entry);
    if (file.type == FileType::kRegular) files[file.id] = file;
  }
  return files;
}

template <typename Call>
Task<> RepeatAfterTimeout(Call call) {
  while (true) {
    const auto reply = co_await call();
    if (reply.status().code() != ETIMEDOUT) break;
  }
}

// With only one more failure domain than parity covers, a restore waits for two, and the runbook
// has the operator give up each lost disk.
Task<> AcceptLostDisks(Cluster& cluster) {
  std::set<ServerNode*> accepting_servers;
  co_await SleepFor(cluster.control_loop(), 3 * cluster.config.lease_duration);
  while (cluster.ReadEtcdValue<meta::RestoreRecord>(meta::kRestoreKey).is_pending) {
    for (const auto& server : cluster.servers()) {
      if (server->store() == nullptr || server->store()->GetLastIncarnation() != 0 ||
          std::exchange(server->options().accepts_data_loss, true)) {
        continue;
      }
      accepting_servers.insert(server.get());
      server->Kill();
      server->Start();
    }
    co_await SleepFor(cluster.control_loop(), 100ms);
  }
  for (ServerNode* server : accepting_servers) server->options().accepts_data_loss = false;
}

// The last steps of the runbook: removes the names of deleted files, and the data of unknown ones.
Task<> CleanUpRestore(Cluster& cluster, const std::map<FileId, FileInfo>& restored_files,
                      const std::map<FileId, FileInfo>& latest_files) {
  MetaClient& meta = cluster.control_meta();
  const auto get_deadline = [&] { return cluster.simulator.Now() + 1min; };
  std::map<FileId, Layout> layouts;
  for (const auto& [id, file] : latest_files) layouts[id] = file.layout;
  for (const auto& [id, file] : cluster.history.files()) layouts[id] = file.handle.layout;
  std::erase_if(cluster.history.files(),
                [&](const auto& entry) { return !restored_files.contains(entry.first); });
  for (const auto& [id, file] : restored_files) {
    const RemoveRequest request = {.path = {.path = "/" + file.name}};
    const bool is_deleted = !latest_files.contains(id);
    const auto tracked = cluster.history.files().find(id);
    if (tracked != cluster.history.files().end()) {
      // A call of a killed client may still be on its way.
      if (!tracked->second.has_failed_move) tracked->second.possible_names.clear();
      tracked->second.possible_names.insert(is_deleted ? kNoName : request.path.path);
    }
    if (is_deleted)
      co_await RepeatAfterTimeout([&] { return meta.Remove(request, get_deadline()); });
  }
  for (const auto& [id, layout] : layouts) {
    const DeleteUnknownFileRequest request = {id, layout.servers};
    co_await RepeatAfterTimeout([&] { return meta.Call(request, get_deadline()); });
  }
  const ReleaseRetainedFilesRequest request;
  co_await RepeatAfterTimeout([&] { return meta.Call(request, get_deadline()); });
}

}  // namespace

// Servers that another fault has stopped start late, and the others may keep running.
Task<> FaultInjector::RestoreEtcd() {
  co_await SleepFor(loop_, random_.GenerateBetween(0s, plan_.duration / 3));
  spdlog::info("etcd: backup");
  const MemoryDatabase backup = cluster_.BackUpEtcd();
  co_await SleepFor(loop_, random_.GenerateBetween(0s, plan_.duration * 2 / 3));
  const auto is_reserved = [this](const auto& node) {
    return reserved_nodes_.contains(node.get());
  };
  // The backup lacks the published position that reveals a rolled-back disk.
  const auto has_unregistered_old_disk = [this](const auto& server) {
    return !repairing_servers_.empty() && !server->drive().contents().membership_snapshot.empty() &&
           server->GetStatus().state == ServerState::kStarting;
  };
  while (std::ranges::any_of(cluster_.clients(), is_reserved) ||
         std::ranges::any_of(cluster_.metas(), is_reserved) ||
         std::ranges::any_of(cluster_.servers(), has_unregistered_old_disk) ||
         pending_cancellation_count_ != 0) {
    co_await SleepFor(loop_, 10ms);
  }
  spdlog::info("etcd: restore");
  cluster_.coverage.Add("fault.restore_etcd");
  const std::vector<Reservation> reservations = ReserveAll(cluster_.clients());
  for (const auto& client : cluster_.clients()) client->Kill();
  if (random_.Draw(0.7)) {
    for (const Reservation& server : ReserveAll(cluster_.servers())) server->Kill();
  }
  const std::map<FileId, FileInfo> latest_files = ListFiles(cluster_.BackUpEtcd());
  const std::map<FileId, FileInfo> restored_files = ListFiles(backup);
  cluster_.RestoreEtcd(backup);
  co_await cluster_.AcceptRestore();
  // The servers that have not reported a domain yet form one, so there may be two for a while.
  const std::uint32_t min_count = plan_.cluster.parity_count + 1;
  if (plan_.cluster.server_count == min_count || plan_.cluster.domain_count == min_count ||
      plan_.cluster.starts_without_domains) {
    faults_.Spawn(AcceptLostDisks(cluster_));
  }
  co_await CleanUpRestore(cluster_, restored_files, latest_files);
  for (const auto& client : cluster_.clients()) {
    client->Start();
    workload_.StartActors(*client);
  }
}

}  // namespace stripeflow::simulation
