#pragma once

#include "protocol/space_status.h"
#include "redundancy/context.h"

namespace stripeflow {

// Whether new files should leave out a server with `space`. Its limit is higher while it
// `was_short`.
bool IsShortOfSpace(const SpaceStatus& space, std::uint64_t mean_available_bytes, bool was_short);

// Maintains this server's ServerInfo::is_short_of_space and capacity_bytes. It asks its peers for
// their space only while its own disk is nearly full.
class SpaceReporter {
 public:
  explicit SpaceReporter(RedundancyContext& context);

 private:
  Task<> Run();
  // Sends a report if the view lacks the shortage or the capacity.
  Task<> ReportChanges(const ServerInfo& self, bool is_short_of_space);
  // Over a sample of the live servers, and this one.
  Task<std::uint64_t> FetchMeanAvailableBytes(std::uint64_t own_available_bytes);

  RedundancyContext& context_;
  TaskScope tasks_;
};

}  // namespace stripeflow
