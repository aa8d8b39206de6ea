#pragma once

#include "protocol/peer_messages.h"

// The calls that free what a truncate hides. See redundancy/reclamation/truncate_purge.h.
namespace stripeflow {

// To the file's coordinator. It returns at once if that truncate was the last one purged.
struct PurgeRequest {
  static constexpr MessageType kType = 93;
  using Reply = EmptyReply;
  FileId file = 0;
  Truncate truncate;
  SF_FIELDS(file, truncate)
};

struct PurgeGroupsReply {
  // The truncated members of the groups that stay, because they have other members too.
  std::vector<FragmentKey> kept_keys;
  std::optional<GroupId> next;
  SF_FIELDS(kept_keys, next)
};

// Makes a holder refuse new groups with a truncated member, and free those that have no other.
struct PurgeGroupsRequest {
  static constexpr MessageType kType = 94;
  using Reply = PurgeGroupsReply;
  PassToken token;
  Truncate truncate;
  GroupId start = 0;
  SF_FIELDS(token, truncate, start)
};

struct PurgeFragmentsReply {
  std::optional<WindowBound> next;
  SF_FIELDS(next)
};

// Makes a home free its truncated fragments, except `kept_keys` and the pinned ones.
struct PurgeFragmentsRequest {
  static constexpr MessageType kType = 89;
  using Reply = PurgeFragmentsReply;
  PassToken token;
  Truncate truncate;
  std::vector<FragmentKey> kept_keys;
  WindowBound start;
  SF_FIELDS(token, truncate, kept_keys, start)
};

}  // namespace stripeflow
