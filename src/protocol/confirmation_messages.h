#pragma once

#include "protocol/obsolete_messages.h"

// How a home learns whether a fragment is in a parity group. See
// redundancy/unconfirmed_fragments.h.
namespace stripeflow {

// From a writer to a home, without a reply: holders have acknowledged groups with `fragments`.
struct ConfirmFragments {
  static constexpr MessageType kType = 105;
  std::vector<FileFragmentKey> fragments;
  SF_FIELDS(fragments)
};

// From a home. ENOENT unless the receiver holds a group with the fragment `key`.
struct FindGroupRequest {
  static constexpr MessageType kType = 106;
  using Reply = EmptyReply;
  FileId file = 0;
  FragmentKey key;
  SF_FIELDS(file, key)
};

// From a home: the receiver fetches `member` from it, and stores it as a group with one member.
struct MirrorRequest {
  static constexpr MessageType kType = 107;
  using Reply = EmptyReply;
  FileId file = 0;
  Incarnation home_incarnation = 0;
  GroupMember member;
  SF_FIELDS(file, home_incarnation, member)
};

}  // namespace stripeflow
