#pragma once

#include <vector>

#include "store/store.h"

namespace stripeflow::store_test {

inline constexpr StoreIdentity kIdentity = {.cluster_id = 7, .server_id = 3, .disk_id = 11};
inline constexpr ServerId kHome = kIdentity.server_id;

// Returns `size` pseudo-random, block-aligned bytes that depend only on `seed`.
SharedBytes MakeData(std::uint64_t seed, std::size_t size);

// A stored fragment of kHome whose data is MakeData(version, size).
PutFragment MakeFragment(FileId file, Version version, std::vector<Extent> extents);
// A group whose parity is MakeData(id, size), with one member for each of `homes`.
PutGroup MakeGroup(FileId file, GroupId id, std::size_t size, const std::vector<ServerId>& homes);
UpdateFile MakeMark(FileId file, std::uint64_t end);
UpdateFile MakeDeletion(FileId file);

// Adds the data that MakeFragment or MakeGroup described.
AppendRequest MakeRequest(Record record);
Task<Result<Commit>> AppendRecord(EventLoop& loop, Store& store, Record record);
// Appends all at once, and returns the first error.
Task<Status> AppendRecords(EventLoop& loop, Store& store, std::vector<Record> records);
// Looks the fragment up and compares its data. ENOENT: there is no such entry.
Task<Status> VerifyFragment(Store& store, PutFragment expected,
                            IoPriority priority = IoPriority::kForeground);
// Reads all at once, and returns the first error.
Task<Status> VerifyFragments(Store& store, std::vector<PutFragment> fragments);
Task<Status> VerifyGroup(Store& store, PutGroup expected);

}  // namespace stripeflow::store_test
