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

struct FoundRow {
  GroupId id = 0;
  bool has_single_member = false;        // A mirror or a placeholder.
  std::vector<ServerId> member_servers;  // The homes and delegates.
  SF_FIELDS(id, has_single_member, member_servers)
};

struct FindGroupReply {
  std::vector<FoundRow> rows;
  bool lacks_records =
      false;  // The receiver's disk is absent, or its lost records are not repaired yet.
  bool may_have_restarted = false;  // Its process may be younger than the fragment.
  SF_FIELDS(rows, lacks_records, may_have_restarted)
};

// From a home: which rows with the fragment `key` the receiver holds. kFencedError if
// `home_incarnation` is superseded.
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

// From a home that revokes the fragment `key`: frees a row whose group has never had all its rows.
struct FreeRowRequest {
  static constexpr MessageType kType = 410;
  using Reply = EmptyReply;
  FileId file = 0;
  FragmentKey key;
  Incarnation home_incarnation = 0;
  GroupId group = 0;
  SF_FIELDS(file, key, home_incarnation, group)
};

// From a home: the receiver fetches `member` from it, and stores it as one row of a group of one.
struct MirrorRequest {
  static constexpr MessageType kType = 107;
  using Reply = EmptyReply;
  FileId file = 0;
  Incarnation home_incarnation = 0;
  GroupMember member;
  GroupId group = 0;
  SF_FIELDS(file, home_incarnation, member, group)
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
