#include "meta/namespace/file_id_floor.h"

namespace stripeflow::meta {
namespace {

struct FloorRecord {
  FileId floor = 0;
  std::int64_t unix_time_ns = 0;
  SF_FIELDS(floor, unix_time_ns)
};

}  // namespace

Task<Result<FileIdFloorReply>> GetFileIdFloor(const Clock& clock, const RollbackGuard& guard,
                                              Duration max_age, Operation& operation,
                                              const FileIdFloorRequest& request) {
  std::vector<KeyRange> keys = {{kFileIdFloorKey}, {kNextFileIdKey}, {kRestoreKey}};
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<FloorRecord>(kFileIdFloorKey));
  SF_CO_ASSIGN_OR_RETURN(const auto next_id, co_await operation.Read<FileId>(kNextFileIdKey));
  SF_CO_ASSIGN_OR_RETURN(const auto restore, co_await operation.Read<RestoreRecord>(kRestoreKey));
  const std::int64_t now_ns = clock.GetUnixTimeNs();
  const bool is_recent = Duration(std::abs(now_ns - stored.value.unix_time_ns)) < max_age;
  const bool has_retained_ids = !restore.value.retained_ids.empty();  // No watermark can rise.
  // If etcd was rolled back, the servers would take its missing files below the floor for deleted.
  const bool may_raise = guard.is_confirmed_by_majority() || has_retained_ids;
  if (stored.value.floor >= next_id.value ||
      ((is_recent || has_retained_ids || !may_raise) && !request.must_be_current)) {
    co_return FileIdFloorReply{stored.value.floor, restore.value.retained_ids};
  }
  if (!may_raise) {
    co_return MakeError(kMetaUnavailableError,
                        "waiting for most storage servers to confirm that etcd is current");
  }
  operation.Write(kFileIdFloorKey, FloorRecord{next_id.value, now_ns});
  // A create compares this key, and takes its id from a block that was reserved after its revision.
  operation.Write(kMembershipKey, Marker());
  co_return FileIdFloorReply{next_id.value, restore.value.retained_ids};
}

Task<Status> RewriteFileIdFloor(Operation& operation) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<FloorRecord>(kFileIdFloorKey));
  operation.Write(kFileIdFloorKey, stored.value);
  co_return Status();
}

}  // namespace stripeflow::meta
