#include "fuse/operations/listing_prefetch.h"

#include "fuse/mount.h"
#include "protocol/query_messages.h"

namespace stripeflow::mount {
namespace {

Task<> LeaseSize(Shard& shard, FileHandle handle) {
  const Result<EngineFilePtr> file = ClientEngine::OpenFile(handle);
  if (!file.ok()) co_return;
  const Result<LeasedSize> size =
      co_await shard.link().engine().LeaseSize(*file, shard.loop().Now() + kReadLeaseTerm);
  if (size.ok()) shard.mount().hints().listings().SaveSize(handle.id, *size);
}

// The lookups fill the mount's LeasedNames, or the cache of the namespace shard's service.
Task<> PrefetchFiles(Shard& shard, FileId directory, std::vector<std::string> names,
                     bool needs_sizes) {
  const TimePoint deadline = shard.loop().Now() + kReadLeaseTerm;
  std::vector<Task<Result<FileInfo>>> lookups;
  lookups.reserve(names.size());
  for (std::string& name : names)
    lookups.push_back(shard.link().LookUpPath({directory, std::move(name)}, deadline));
  std::vector<Result<FileInfo>> files = co_await WhenAll(std::move(lookups));
  if (!needs_sizes) co_return;
  Shard& target = shard.mount().GetShardInRotation();
  target.Post([&target, files = std::move(files)] {
    for (const Result<FileInfo>& file : files) {
      if (file.ok() && file->type == FileType::kRegular)
        target.RunUntilShutdown(LeaseSize(target, {file->id, file->layout}));
    }
  });
}

}  // namespace

std::optional<LeasedSize> AdvanceListing(Shard& shard, pid_t thread_id, const FileInfo& file) {
  ListingTable& listings = shard.mount().hints().listings();
  std::vector<std::string> names = listings.RecordStat(thread_id, file, shard.loop().Now());
  if (!names.empty()) {
    Shard& target = shard.mount().GetNamespaceShard();
    target.Post([&target, directory = file.parent, names = std::move(names)]() mutable {
      target.RunUntilShutdown(
          PrefetchFiles(target, directory, std::move(names), /*needs_sizes=*/true));
    });
  }
  return listings.TakeSize(file, shard.loop().Now());
}

void AdvanceListingByRemoval(Shard& shard, pid_t thread_id, FileId directory, FileId file) {
  std::vector<std::string> names = shard.mount().hints().listings().RecordStat(
      thread_id, {.id = file, .parent = directory}, shard.loop().Now());
  if (!names.empty())
    shard.RunUntilShutdown(
        PrefetchFiles(shard, directory, std::move(names), /*needs_sizes=*/false));
}

}  // namespace stripeflow::mount
