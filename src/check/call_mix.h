#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace stripeflow::check {

// The distribution of the random calls on a file. The remaining percent are reads.
struct CallMix {
  std::uint64_t truncate_percent = 0;
  std::uint64_t extend_percent = 0;
  std::uint64_t size_query_percent = 0;
  std::uint64_t write_percent = 0;
  std::uint64_t max_call_size = 0;
  // Every file whose index is a multiple of this gets truncates. The others keep old data for
  // longer, which exposes a lost disk.
  std::uint64_t truncated_file_period = 1;
  // Each read becomes a run of small sequential ones, which the client reads ahead of.
  bool reads_sequentially = false;

  bool operator==(const CallMix&) const = default;
};

inline constexpr CallMix kDataCallMix{.truncate_percent = 4,
                                      .extend_percent = 1,
                                      .size_query_percent = 10,
                                      .write_percent = 40,
                                      .max_call_size = 8 * kMiB,
                                      .truncated_file_period = 2};

// Short writes race truncates, and a size query usually follows before the next one hides the
// result.
inline constexpr CallMix kSizeCallMix{.truncate_percent = 3,
                                      .extend_percent = 4,
                                      .size_query_percent = 48,
                                      .write_percent = 40,
                                      .max_call_size = 128 * kKiB};

// Servers lease only files that have not just changed, so changes are rare, and large enough to
// reach what the readers have cached.
inline constexpr CallMix kSequentialCallMix{.truncate_percent = 1,
                                            .write_percent = 6,
                                            .max_call_size = 8 * kMiB,
                                            .truncated_file_period = 2,
                                            .reads_sequentially = true};

}  // namespace stripeflow::check
