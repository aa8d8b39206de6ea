#pragma once

#include <sys/stat.h>

#include "client/call.h"

// A write must clear the privilege bits that another client has set, without asking the metadata
// service each time. So that client sends the file's homes an AppendAnnouncement with an empty
// extent, which their acknowledgements repeat.
namespace stripeflow::client {

// The bits of `mode` that a write without CAP_FSETID clears.
inline std::uint32_t GetPrivilegeBits(std::uint32_t mode) {
  return mode & (S_ISUID | ((mode & S_IXGRP) != 0 ? S_ISGID : 0));
}

Task<Status> RunAnnounceMode(Call& call);
// Raises `file.mode_change_time` to the latest time at which `history` allows for an announcement.
void RecordModeChanges(EngineFile& file, const AppendHistory& history, TimePoint now);

}  // namespace stripeflow::client
