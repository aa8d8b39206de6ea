#pragma once

#include "protocol/obsolete_messages.h"

// How a home learns whether a fragment is in a parity group. See
// redundancy/unconfirmed_writes/unconfirmed_fragments.h.
namespace stripeflow {

// From a writer to a home, without a reply: holders have acknowledged groups with `fragments`.
struct ConfirmFragments {
  static constexpr MessageType kType = 105;
  std::vector<FileFragmentKey> fragments;
  SF_FIELDS(fragments)
};

struct FindGroupReply {
  bool has_group = false;  // A placeholder counts.
  // The receiver has lost records, or its process may be younger than the fragment.
  bool may_have_lost_group = false;
  SF_FIELDS(has_group, may_have_lost_group)
};

// From a home: whether the receiver holds a group with the fragment `key`. kRetryError if the
// receiver's disk is absent, and kFencedError if `home_incarnation` is superseded.
struct FindGroupRequest {
  static constexpr MessageType kType = 106;
  using Reply = FindGroupReply;
  FileId file = 0;
  FragmentKey key;
  Incarnation home_incarnation = 0;
  // Also refuses the groups in flight: those of open passes, of MirrorRequests, and of writers that
  // are fenced or expired.
  bool fences_groups = false;
  SF_FIELDS(file, key, home_incarnation, fences_groups)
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

struct LastVersionReply {
  Version version = 0;
  SF_FIELDS(version)
};

// Returns the latest version that a home has issued.
struct LastVersionRequest {
  static constexpr MessageType kType = 98;
  using Reply = LastVersionReply;
  SF_FIELDS()
};

}  // namespace stripeflow
