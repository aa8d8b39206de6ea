#pragma once

#include <tuple>

#include "protocol/buffered_write_messages.h"
#include "protocol/commit_messages.h"
#include "protocol/confirmation_messages.h"
#include "protocol/data_messages.h"
#include "protocol/etcd_progress_messages.h"
#include "protocol/extended_attribute_messages.h"
#include "protocol/fence_messages.h"
#include "protocol/format_messages.h"
#include "protocol/guarantee_messages.h"
#include "protocol/log_position_messages.h"
#include "protocol/mark_messages.h"
#include "protocol/meta_absence_messages.h"
#include "protocol/meta_append_messages.h"
#include "protocol/meta_create_messages.h"
#include "protocol/meta_messages.h"
#include "protocol/meta_path_messages.h"
#include "protocol/meta_placement_messages.h"
#include "protocol/meta_removal_messages.h"
#include "protocol/meta_restore_messages.h"
#include "protocol/meta_space_messages.h"
#include "protocol/meta_watermark_messages.h"
#include "protocol/meta_witness_messages.h"
#include "protocol/migration_messages.h"
#include "protocol/obsolete_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/pin_messages.h"
#include "protocol/purge_messages.h"
#include "protocol/query_messages.h"
#include "protocol/rebalance_messages.h"
#include "protocol/rebuild_messages.h"
#include "protocol/relay_messages.h"
#include "protocol/rollback_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/size_batch_messages.h"
#include "protocol/size_watch_messages.h"
#include "protocol/status_messages.h"
#include "protocol/write_intent_messages.h"

namespace stripeflow::fuzz {

// Every message that a storage server accepts.
using ServerRequests = std::tuple<
    WriteRequest, FragmentData, ParityData, ReadRequest, Credit, Cancel, VersionRequest,
    TruncateVersionRequest, CommitRequest, LocationRequest, SizeRequest, SizeBatchRequest,
    ChangeRequest, SeekRequest, FetchFragmentRequest, FetchParityRequest, PingRequest,
    StatusRequest, ScanRequest, ReconstructRequest, ProbeRequest, ReleaseRequest, ReconcileRequest,
    OpenWindowRequest, ListGroupsRequest, RepairFragmentsRequest, TrimRequest, BuildGroupRequest,
    FreeRequest, FreeCopiesRequest, ScrubRequest, ListDamagedRequest, ListStoredFilesRequest,
    UpdateMigrationRequest, ListMigrationsRequest, DamageRequest, DigestRequest, FileDigestsRequest,
    FindProtectedRequest, ExtendWindowRequest, PinRequest, PeerPositionRequest, RefreshViewRequest,
    RunPassRequest, PurgeRequest, PurgeGroupsRequest, PurgeFragmentsRequest, ListShardRequest,
    StoreCopyRequest, MergeStateRequest, RelocateRequest, ReachabilityRequest, RelayRequest,
    ObsoleteRequest, ReplicateMarksRequest, ConfirmFragments, FindGroupRequest, LastVersionRequest,
    MirrorRequest, FreeRowRequest, GetMarksRequest, ReadLeaseRequest, WatchSize, WatchPages,
    SizeNotice, AnnounceTruncateRequest, WaitForWatchersRequest, BufferedVersionRequest,
    ReleaseBufferedVersionRequest, FenceChangesRequest, StartRebuildRequest, SaveSnapshotRequest,
    GetSupportedFormatsRequest, GuaranteeRequest, RevokeGuaranteeRequest,
    RecallableSizeBatchRequest, SizeLeaseRecall, CheckLogEndRequest, GetRollbackRequest>;

// Every message that a metadata service accepts.
using MetaRequests = std::tuple<
    LookupRequest, PrepareCreateRequest, CreateRequest, RemoveRequest, RemoveFilesRequest,
    RenameRequest, ReleaseOrphanRequest, SetAttributesRequest, TruncateRequest,
    ReadDirectoryRequest, ListFilesRequest, GetLayoutsRequest, LinkRequest, GetQuotaRequest,
    SetQuotaRequest, ReportLoadRequest, GetLoadRequest, OpenSessionRequest, RenewSessionRequest,
    CloseSessionRequest, ListSilentSessionsRequest, SetLockRequest, TestLockRequest,
    GetClusterViewRequest, RegisterRequest, GetFileEventsRequest, HeartbeatRequest, ShutDownRequest,
    SetDrainingRequest, ProgressBarrierRequest, RemoveServerRequest, DeleteUnknownFileRequest,
    AcceptRestoreRequest, GetMembershipSnapshotRequest, ReportMembershipRequest,
    WaitForSnapshotsRequest, ReleaseRetainedFilesRequest, GetMetadataSpaceRequest,
    FileIdFloorRequest, UpdateDomainRequest, ReportSpaceRequest, FenceMigrationsRequest,
    AbortMigrationRequest, RegisterCopyRequest, ReplaceFileRequest, CheckNotMigratedRequest,
    CheckNotRestoredRequest, ApplyStagedReplacementsRequest, StageReplacementRequest,
    ReportUnreachableRequest, PublishPositionRequest, ExchangeEtcdProgressRequest,
    UpdateWitnessesRequest, AllowUnlistedCopiesRequest, GetRequestEpochRequest,
    TruncateStateRequest, AppendStateRequest, RecordAppendVersionsRequest, FindLaterAppendRequest,
    GetSupportedFormatsRequest, GetActiveFormatRequest, ActivateFormatRequest, SetGuarantorsRequest,
    ReportFreeSpaceRequest, PublishClaimRequest, GetClaimRequest, AnswerClaimRequest,
    KeepFileRequest, ListMountsRequest, ForgetMountRequest, ReplaceClaimedFileRequest,
    FindMovedFileRequest, GetExtendedAttributesRequest, UpdateWriteIntentsRequest,
    SetExtendedAttributeRequest, LookupPathRequest, GetAbsenceRequest>;

// Calls `visit` with a default value of the type of `Types` that `selector` selects.
template <typename Types, typename Visitor>
void VisitType(std::size_t selector, Visitor visit) {
  std::size_t index = 0;
  const auto visit_if_selected = [&](auto value) {
    if (index++ == selector % std::tuple_size_v<Types>) visit(value);
  };
  std::apply([&](auto... values) { (visit_if_selected(values), ...); }, Types());
}

}  // namespace stripeflow::fuzz
