#pragma once

#include <algorithm>

#include "protocol/meta_namespace_messages.h"

namespace stripeflow {

inline constexpr std::int64_t kMaxClockSkewNs = 1'000'000'000;

// Gives `file` the times of a write at `time_ns`. It keeps the later time of a create or truncate,
// but not one that a program has set before the write.
inline void ApplyWriteTime(std::int64_t time_ns, FileInfo& file) {
  // A record of an earlier format does not say when the time was set.
  const bool was_set = file.superseded_write_time_ns != 0
                           ? file.modification_time_ns != file.change_time_ns
                           : file.modification_time_ns > file.change_time_ns + kMaxClockSkewNs;
  if (time_ns > file.modification_time_ns || was_set) file.modification_time_ns = time_ns;
  file.change_time_ns = std::max(file.change_time_ns, time_ns);
}

// Applies the write time that the storage servers have logged, unless the modification time was set
// later. The metadata service never learns of writes.
inline void ApplyLoggedWriteTime(std::int64_t time_ns, FileInfo& file) {
  if (time_ns > file.superseded_write_time_ns) ApplyWriteTime(time_ns, file);
}

}  // namespace stripeflow
