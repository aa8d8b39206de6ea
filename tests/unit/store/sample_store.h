#pragma once

#include "store/store_options.h"
#include "unit/store/test_records.h"

// The contents of sample/store_v*.tar.gz. They must not change while a sample exists.
namespace stripeflow::store_test {

inline constexpr StoreOptions kSampleOptions = {
    .capacity = 1 * kMiB, .chunk_size = 4 * kKiB, .segment_size = 64 * kKiB};
// The records of the first file are in the index. Those of the second are only in the log.
inline constexpr FileId kCheckpointedFile = 1;
inline constexpr FileId kReplayedFile = 2;

// One record of every kind, in commit order. They also create and delete the file `file` + 100.
std::vector<Record> MakeSampleRecords(FileId file);

// The records of the `cleaned` sample, in commit order. They add the remaining fragment states,
// file states and variables, and then fill the log several times, so that segments are cleaned.
std::vector<Record> MakeCleanedSampleRecords(int format_version);

}  // namespace stripeflow::store_test
