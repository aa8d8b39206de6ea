#include "cluster/migration_steps.h"

#include <charconv>
#include <thread>

#include "tools/file_tree.h"

namespace stripeflow {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr std::string_view kTagPrefix = "drain-";

Result<MigrationState> TryUpdateMigration(ClusterMonitor& monitor, const Layout& layout,
                                          const UpdateMigrationRequest& request,
                                          TimePoint deadline) {
  SF_ASSIGN_OR_RETURN(const ClusterView view,
                      monitor.CallMeta(GetClusterViewRequest(), kMigrationCallTimeout));
  MigrationState state;
  // An acting owner loads the file's state and fragments from the disks, so they are first.
  for (const bool is_acting : {false, true}) {
    std::vector<ServerId> servers;
    std::vector<Task<Result<MigrationState>>> calls;
    for (const ServerId id : layout.servers) {
      const ServerInfo* server = view.FindServer(id);
      if (server == nullptr) return MakeError(ESTALE, "server={} was removed", id);
      if (server->IsActing() != is_acting) continue;
      servers.push_back(id);
      calls.push_back(monitor.GetChannel(*server).Call(request, deadline));
    }
    const auto replies = monitor.loop().RunTask(WhenAll(std::move(calls)));
    for (std::size_t index = 0; index < replies.size(); ++index) {
      SF_RETURN_IF_ERROR(
          replies[index].status().WithContext(fmt::format("server={}", servers[index])));
      state.Merge(*replies[index]);
    }
  }
  return state;
}

// Returns the file once the migration with `seal_sequence` can no longer replace it.
Result<FileInfo> FenceMigration(ClusterMonitor& monitor, FileId id, std::uint64_t seal_sequence) {
  while (true) {
    SF_ASSIGN_OR_RETURN(FileInfo file, LookUpFile(monitor, id));
    if (MakeSealSequence(file.entry_revision) > seal_sequence) return file;
    Result<FileInfo> fenced =
        monitor.CallMeta(FenceMigrationsRequest{GetEntryVersion(file)}, kMigrationCallTimeout);
    if (fenced.status().code() != kPreconditionError) return fenced;
  }
}

}  // namespace

std::string GetCopyTag(ServerId server) { return fmt::format("{}{}-", kTagPrefix, server); }

bool IsCopyName(const std::string& name) {
  if (IsTemporaryName(name, kRebalanceTag)) return true;
  const std::size_t index = name.find(kTagPrefix);
  if (index == std::string::npos) return false;
  ServerId server = 0;
  std::from_chars(&name[index + kTagPrefix.size()], name.data() + name.size(), server);
  return IsTemporaryName(name, GetCopyTag(server));
}

Result<FileInfo> LookUpFile(ClusterMonitor& monitor, FileId id) {
  return monitor.CallMeta(LookupRequest{.path = {id}}, kMigrationCallTimeout);
}

Result<MigrationState> UpdateMigration(ClusterMonitor& monitor, const FileInfo& file,
                                       const MigrationState& update, bool suspends_reads,
                                       bool yields_to_writes) {
  const UpdateMigrationRequest request{file.id, update, suspends_reads, yields_to_writes};
  const TimePoint deadline = monitor.loop().Now() + kMigrationCallTimeout;
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    auto state = TryUpdateMigration(monitor, file.layout, request, deadline);
    if (state.status().code() != kRetryError || monitor.loop().Now() >= deadline) return state;
  }
}

Status UnsealFile(ClusterMonitor& monitor, FileId id, std::uint64_t seal_sequence,
                  const std::set<ServerId>& absent_servers) {
  Result<FileInfo> file = FenceMigration(monitor, id, seal_sequence);
  if (!file.ok()) return IgnoreError(file.status(), ESTALE);
  const MigrationState update(seal_sequence + 1);
  Status error;
  std::erase_if(file->layout.servers, [&](ServerId server) {
    if (!absent_servers.contains(server)) return false;
    error =
        MakeError(EHOSTDOWN, "server={} does not answer; repeat the command once it does", server);
    return true;
  });
  SF_RETURN_IF_ERROR(IgnoreError(UpdateMigration(monitor, *file, update).status(), ESTALE));
  return error;
}

Status RemoveCopy(ClusterMonitor& monitor, FileId id) {
  const Result<FileInfo> copy = LookUpFile(monitor, id);
  if (!copy.ok()) return IgnoreError(copy.status(), ESTALE);
  if (!IsCopyName(copy->name)) return {};
  const RemoveRequest request{.path = {copy->parent, copy->name},
                              .expected = GetEntryVersion(*copy)};
  const Status status = monitor.CallMeta(request, kMigrationCallTimeout).status();
  return IgnoreError(IgnoreError(status, ENOENT), kPreconditionError);
}

}  // namespace stripeflow
