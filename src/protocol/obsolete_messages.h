#pragma once

#include <vector>

#include "net/frame.h"
#include "protocol/fragment.h"

// The call that frees wholly overwritten groups without a pass. See
// redundancy/reclamation/obsolete_exchange.h.
namespace stripeflow {

struct FileFragmentKey {
  FileId file = 0;
  FragmentKey key;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang 14 misreads the generated comparison with 0.
  auto operator<=>(const FileFragmentKey&) const = default;
  SF_FIELDS(file, key)
};

struct ObsoleteMember {
  FileFragmentKey fragment;
  PlannedGroup group;
  SF_FIELDS(fragment, group)
};

// For each list of an ObsoleteRequest.
inline constexpr std::size_t kMaxObsoleteKeyCount = 4096;

struct ObsoleteReply {
  std::vector<GroupId> groups;  // One for each of `queried_keys`, or 0 if the holder has none.
  SF_FIELDS(groups)
};

// Every server is a home and a holder, so one call carries all that it has for another.
struct ObsoleteRequest {
  static constexpr MessageType kType = 96;
  using Reply = ObsoleteReply;
  // To a holder: whether it has stored parity for these fragments.
  std::vector<FileFragmentKey> queried_keys;
  // To a holder: later fragments with parity hide all bytes of these.
  std::vector<FileFragmentKey> obsolete_keys;
  // To a collector: the same, for the fragments whose holder does not answer.
  std::vector<ObsoleteMember> obsolete_members;
  // To a home: all members of the writer's first group of these are obsolete.
  std::vector<FileFragmentKey> released_keys;
  // The sender is short of space, so the receiver sends its own lists sooner.
  bool is_urgent = false;
  SF_FIELDS(queried_keys, obsolete_keys, obsolete_members, released_keys, is_urgent)
};

}  // namespace stripeflow
