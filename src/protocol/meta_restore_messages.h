#pragma once

#include <string>

#include "protocol/meta_membership_messages.h"

// The calls that follow an AcceptRestoreRequest. docs/internals/restore.md describes them.
namespace stripeflow {

// What etcd holds about the storage servers. Only the metadata service decodes it.
struct MembershipSnapshotReply {
  std::string snapshot;
  Revision revision = 0;
  SF_FIELDS(snapshot, revision)
};

struct GetMembershipSnapshotRequest {
  static constexpr MessageType kType = 170;
  using Reply = MembershipSnapshotReply;
  SF_FIELDS()
};

// Returns once so many storage servers have saved the view of `view_revision`, or a later one, that
// a restore finds it even without the report of `excluded_server`.
struct WaitForSnapshotsRequest {
  static constexpr MessageType kType = 173;
  using Reply = EmptyReply;
  Revision view_revision = 0;
  ServerId excluded_server = kNoServer;
  // Otherwise it also returns once all live servers have saved it, even if there are none.
  bool awaits_down_servers = false;
  SF_FIELDS(view_revision, excluded_server, awaits_down_servers)
};

// To a storage server, which replies once it has saved a snapshot of `revision` or a later one.
struct SaveSnapshotRequest {
  static constexpr MessageType kType = 119;
  using Reply = EmptyReply;
  Revision revision = 0;
  SF_FIELDS(revision)
};

// EIO if a restore of etcd has been accepted since `revision`, whose change may thus be lost.
struct CheckNotRestoredRequest {
  static constexpr MessageType kType = 174;
  using Reply = EmptyReply;
  Revision revision = 0;
  SF_FIELDS(revision)
};

// Does nothing unless the view has RestoreState::kPending. EMEDIUMTYPE for a wrong `cluster_id`.
struct ReportMembershipRequest {
  static constexpr MessageType kType = 171;
  using Reply = EmptyReply;
  std::uint64_t cluster_id = 0;
  ServerId server = 0;
  EtcdWitness witness;
  std::string snapshot;  // The latest that the server has saved. Empty if there is none.
  // From the superblock. They show a registration that no snapshot has.
  std::uint64_t disk_id = 0;
  Incarnation disk_incarnation = 0;
  SF_FIELDS(cluster_id, server, witness, snapshot, disk_id, disk_incarnation)
};

// Announces a ReleaseRetainedFilesRequest. Until then, the recovery of a copy succeeds even if etcd
// has no room to list its id for a later restore.
struct AllowUnlistedCopiesRequest {
  static constexpr MessageType kType = 300;
  using Reply = EmptyReply;
  RequestId request_id;
  SF_FIELDS(request_id)
};

// Empties FileIdFloorReply::retained_ids.
struct ReleaseRetainedFilesRequest {
  static constexpr MessageType kType = 172;
  using Reply = EmptyReply;
  RequestId request_id;
  SF_FIELDS(request_id)
};

}  // namespace stripeflow
