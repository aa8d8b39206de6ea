#pragma once

#include <vector>

#include "redundancy/context.h"

// Awaitable forms of store operations.
namespace stripeflow {

// The free space of `store` beyond the half of its reserve that only repairs and parity may use.
std::uint64_t GetSpareBytes(const Store& store);

// These append before their first suspension, so a check just before the co_await still holds.
Task<Status> AppendRecord(RedundancyContext& context, Record record, SharedBytes data = {},
                          IoPriority priority = IoPriority::kBackground,
                          bool replaces_data = false);
// For records without data or damage marks.
Task<Status> AppendRecords(RedundancyContext& context, std::vector<Record> records);

// These look a record up again if cleaning moves it. ENOENT if this server does not have the data,
// EIO if it is damaged, ESTALE if the file is deleted.
Task<Result<SharedBytes>> ReadFragmentData(Store& store, FileId file, FragmentKey key,
                                           IoPriority priority);
Task<Result<SharedBytes>> ReadParityData(Store& store, FileId file, GroupId group,
                                         IoPriority priority);

// This holder's groups that have `member`. ESTALE if the file is deleted.
Task<Result<std::vector<ParityGroup>>> FindGroups(Store& store, FileId file, FragmentKey member);

// Whether the truncates of `state` hide all bytes of the fragment.
inline bool IsTruncated(const FileState& state, const FragmentKey& key) {
  return key.offset >= state.GetVisibleEnd(key.home, key.version);
}

// The smallest key above `key`.
inline FragmentKey GetNextKey(FragmentKey key) {
  ++key.tag;
  return key;
}

}  // namespace stripeflow
