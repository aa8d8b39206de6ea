#pragma once

#include <map>

#include "base/event_loop.h"
#include "protocol/data_messages.h"

namespace stripeflow {

// The versions of one or more buffered writes, which they have taken before they returned. Their
// data is therefore ordered like that of other writes, however late it is sent.
struct WriteVersions {
  // Whether `later` stays ordered after every earlier write if it uses these versions instead of
  // its own. `used_versions` has, by home, the highest version of this client's other batches.
  bool CanMerge(const WriteVersions& later, const std::map<ServerId, Version>& used_versions) const;
  void Merge(const WriteVersions& later);

  std::map<ServerId, BufferedGrant> grants;  // By home.
  // By home, the highest end of the writes that have bytes there. Each needs a size mark, since a
  // truncate may be ordered between the versions of two homes.
  std::map<ServerId, std::uint64_t> end_offsets;
  TimePoint start_time = TimePoint::max();  // Before the first grant.
};

}  // namespace stripeflow
