#include "fuse/inodes/size_query_router.h"

#include "client/call.h"
#include "fuse/run_on_shard.h"

namespace stripeflow::mount {

Task<Result<std::uint64_t>> QuerySizeOnEngine(ClientEngine& engine, EngineFilePtr file,
                                              SizeQueryKind kind, TimePoint deadline) {
  if (kind == SizeQueryKind::kWithoutWatch) return engine.GetSize(std::move(file), deadline);
  return engine.WatchSize(std::move(file), deadline, kind == SizeQueryKind::kWithWatchAndLease);
}

std::shared_ptr<Shard> SizeQueryRouter::ChooseShard(Shard& shard) {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Shard> chosen = current_shard_.lock();
  if (!chosen || std::cmp_greater(chosen.use_count(), kMaxQueryCount))
    current_shard_ = chosen = std::shared_ptr<Shard>(&shard, [](Shard* /*shard*/) {});
  return chosen;
}

Task<Result<std::uint64_t>> SizeQueryRouter::QuerySize(Shard& shard, FileNode& node,
                                                       SizeQueryKind kind, TimePoint deadline) {
  const EngineFilePtr file = node.file;
  std::shared_ptr<Shard> target;
  if (kind != SizeQueryKind::kWithWatch) target = ChooseShard(shard);
  if (target)
    if (target && target.get() != &shard) {
      if (kind == SizeQueryKind::kWithWatchAndLease) {
        node.watch.relies_on_other_shard = true;
        ++node.watch.shared_query_count;
      }
      const auto copy = std::make_shared<client::EngineFile>(client::EngineFile{
          .handle = file->handle, .known_size = file->known_size, .clock = file->clock});
      Task<Result<std::uint64_t>> query = RunOnShard<Result<std::uint64_t>>(
          shard, *target, [&engine = target->link().engine(), copy, kind, deadline] {
            return QuerySizeOnEngine(engine, copy, kind, deadline);
          });
      SF_CO_RETURN_IF_ERROR(co_await query);
      // Otherwise the size is from before a truncate that this shard has seen meanwhile.
      if (copy->known_size.truncate_revision >= file->known_size.truncate_revision) {
        file->known_size.Merge(copy->known_size.truncate_revision, copy->known_size.size);
        file->hole_size = copy->hole_size;
        file->write_time_ns = std::max(file->write_time_ns, copy->write_time_ns);
        file->size_lease = copy->size_lease;
        co_return file->known_size.size;
      }
    }
  co_return co_await QuerySizeOnEngine(shard.link().engine(), file, kind, deadline);
}

}  // namespace stripeflow::mount
