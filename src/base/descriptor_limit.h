#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace stripeflow {

// The number of file descriptors that this process may have open.
inline std::uint64_t GetDescriptorLimit() {
  rlimit limit = {.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace stripeflow
