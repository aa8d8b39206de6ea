#pragma once

#include <string>

#include "protocol/meta_membership_messages.h"

// The calls that follow an AcceptRestoreRequest. docs/restore.md describes them.
namespace stripeflow {

// What etcd holds about the storage servers. Only the metadata service decodes it.
struct MembershipSnapshotReply {
  std::string snapshot;
  SF_FIELDS(snapshot)
};

struct GetMembershipSnapshotRequest {
  static constexpr MessageType kType = 170;
  using Reply = MembershipSnapshotReply;
  SF_FIELDS()
};

// Does nothing unless the view has RestoreState::kPending. EMEDIUMTYPE for a wrong `cluster_id`.
struct ReportMembershipRequest {
  static constexpr MessageType kType = 171;
  using Reply = EmptyReply;
  std::uint64_t cluster_id = 0;
  ServerId server = 0;
  EtcdWitness witness;
  std::string snapshot;  // The latest that the server has saved. Empty if there is none.
  SF_FIELDS(cluster_id, server, witness, snapshot)
};

// Empties FileIdFloorReply::retained_ids.
struct ReleaseRetainedFilesRequest {
  static constexpr MessageType kType = 172;
  using Reply = EmptyReply;
  RequestId request_id;
  SF_FIELDS(request_id)
};

}  // namespace stripeflow
