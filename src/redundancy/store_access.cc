#include "redundancy/store_access.h"

#include "store/log/commit_record.h"

namespace stripeflow {
namespace {

constexpr int kMaxLookupCount = 8;
// More groups than this for one fragment are duplicates that the reconciler has yet to delete.
constexpr std::size_t kMaxGroupCountPerFragment = 16;

// Call after a lookup has found nothing. Servers apply a deletion at different times, so the caller
// may not know of it yet, and must not take the absence for a loss.
Task<Status> CheckNotDeleted(Store& store, FileId file) {
  SF_CO_ASSIGN_OR_RETURN(const FileState state, co_await store.GetFileState(file));
  co_return state.is_deleted ? MakeError(ESTALE, "file={} is deleted", file) : Status();
}

}  // namespace

std::uint64_t GetSpareBytes(const Store& store) {
  const StoreStatistics space = store.GetStatistics();
  const std::uint64_t free_bytes = space.available_bytes + space.reserve_bytes;
  return free_bytes - std::min(free_bytes, GetBackgroundReserve(space.capacity_bytes) / 2);
}

Task<Status> AppendRecord(RedundancyContext& context, Record record, SharedBytes data,
                          IoPriority priority, bool replaces_data) {
  const auto* file_update = std::get_if<UpdateFile>(&record);
  const bool marks_damage = file_update != nullptr && (!file_update->update.damage_marks.empty() ||
                                                       !file_update->update.loss_marks.empty());
  const Result<Commit> commit = co_await CommitRecord(
      context.loop, context.store, std::move(record), std::move(data), priority, replaces_data);
  if (marks_damage) ++context.damage_record_count;
  co_return commit.status();
}

Task<Status> AppendRecords(RedundancyContext& context, std::vector<Record> records) {
  struct Progress {
    std::size_t pending_count = 0;
    Status status;
    Promise<Status> outcome;
  };
  if (records.empty()) co_return Status();
  const auto progress =
      std::make_shared<Progress>(Progress{records.size(), {}, Promise<Status>(context.loop)});
  const auto on_commit = [progress](const Result<Commit>& commit) {
    if (!commit.ok()) progress->status = commit.status();
    if (--progress->pending_count == 0) progress->outcome.Set(progress->status);
  };
  for (Record& record : records) {
    context.store.Append(
        {.record = std::move(record), .priority = IoPriority::kBackground, .on_commit = on_commit});
  }
  co_return co_await progress->outcome.Wait();
}

Task<Result<SharedBytes>> ReadFragmentData(Store& store, FileId file, FragmentKey key,
                                           IoPriority priority) {
  for (int attempt = 1;; ++attempt) {
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await store.GetFragment(file, key));
    if (!stored || stored->entry.state != FragmentState::kStored) {
      SF_CO_RETURN_IF_ERROR(co_await CheckNotDeleted(store, file));
      co_return MakeError(ENOENT, "file={} has no stored fragment with home={} and offset={}", file,
                          key.home, key.offset);
    }
    Result<SharedBytes> data = co_await store.ReadData(stored->address, priority);
    if (data.status().code() != EAGAIN || attempt == kMaxLookupCount) co_return data;
  }
}

Task<Result<SharedBytes>> ReadParityData(Store& store, FileId file, GroupId group,
                                         IoPriority priority) {
  for (int attempt = 1;; ++attempt) {
    SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await store.GetGroup(file, group));
    if (!stored) {
      SF_CO_RETURN_IF_ERROR(co_await CheckNotDeleted(store, file));
      co_return MakeError(ENOENT, "file={} has no group={}", file, group);
    }
    Result<SharedBytes> data = co_await store.ReadData(stored->address, priority);
    if (data.status().code() != EAGAIN || attempt == kMaxLookupCount) co_return data;
  }
}

Task<Result<std::vector<ParityGroup>>> FindGroups(Store& store, FileId file, FragmentKey member) {
  SF_CO_ASSIGN_OR_RETURN(const std::vector<StoredMember> members,
                         co_await store.ListMembers(file, member, 0, kMaxGroupCountPerFragment));
  std::vector<ParityGroup> groups;
  for (const StoredMember& candidate : members) {
    if (candidate.member.fragment.GetKey() != member) break;
    SF_CO_ASSIGN_OR_RETURN(auto stored, co_await store.GetGroup(file, candidate.group));
    if (stored) groups.push_back(std::move(stored->group));
  }
  if (groups.empty()) SF_CO_RETURN_IF_ERROR(co_await CheckNotDeleted(store, file));
  co_return groups;
}

}  // namespace stripeflow
