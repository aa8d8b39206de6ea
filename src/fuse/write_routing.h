#pragma once

#include "protocol/layout.h"

namespace stripeflow::mount {

// Whether a write runs on its file's own event loop. Small writes share parity groups and size
// marks only within one engine.
inline bool StaysOnFileLoop(const Layout& layout, std::uint64_t write_size) {
  constexpr std::uint64_t kMaxWriteSize = 128 * kKiB;
  return layout.redundancy == Redundancy::kParity && write_size <= kMaxWriteSize;
}

}  // namespace stripeflow::mount
