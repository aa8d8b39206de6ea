#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace stripeflow {

struct IdRange {
  std::uint32_t first_id = 0;
  std::uint32_t count = 0;
  SF_FIELDS(first_id, count)
};

// The credentials of the process for which a mount makes a request.
struct Caller {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> supplementary_groups;
  // The mount cannot see the process, so only its kernel can check the supplementary groups.
  bool has_unknown_groups = false;
  std::uint64_t capabilities = 0;  // The effective set, with one bit for each CAP_ constant.
  // The capabilities apply only to files whose owner and group its user namespace maps.
  std::vector<IdRange> mapped_uids;
  std::vector<IdRange> mapped_gids;
  SF_FIELDS(uid, gid, supplementary_groups, has_unknown_groups, capabilities, mapped_uids,
            mapped_gids)
};

}  // namespace stripeflow
