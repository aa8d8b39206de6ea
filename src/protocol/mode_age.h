#pragma once

#include "protocol/data_messages.h"

namespace stripeflow {

// An announcement with an empty extent reports a new set-user-ID or set-group-ID bit. Returns the
// least age that `history` allows for one.
inline std::optional<std::uint64_t> GetModeAgeUs(const AppendHistory& history) {
  for (const auto& [append, age_us] : history.entries) {
    if (append.extent.size == 0 && age_us < history.max_age_us) return age_us;
  }
  return history.max_age_us;
}

}  // namespace stripeflow
