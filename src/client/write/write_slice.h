#pragma once

#include <optional>
#include <vector>

#include "client/call.h"
#include "client/share.h"

// The fragments and parity groups of one slice of a write.
namespace stripeflow::client {

struct PendingGroup;

struct PendingFragment {
  // Copies the bytes to `staging`, if there is any, and computes their checksum.
  void Seal();
  // Appends the positions at which disks have acknowledged the data and its location.
  void AppendPositions(std::vector<ServerPosition>& positions) const;

  // The descriptor, and where it was last acknowledged.
  GroupMember member;
  LogPosition delegate_position = 0;  // Only with `member.delegate`.
  // Once its parity is acknowledged: the positions of the holder and of all members.
  std::shared_ptr<const std::vector<ServerPosition>> group_positions;
  std::vector<ByteView> buffers;  // They never change after Seal.
  std::vector<MutableByteView> staging;
  PendingGroup* group = nullptr;  // Null without parity, and in a batched write.
};

struct PendingGroup {
  // XORs a member into `parity`.
  void AddToParity(const PendingFragment& fragment);
  // Sets `crc`, once every member has its checksum and is in the parity.
  void FinishParity();
  // The homes and delegates, with duplicates.
  std::vector<ServerId> ListMemberServers() const;
  // Whether no two members share a domain.
  bool IsDispersed(const Placement& placement) const;

  std::vector<PendingFragment*> fragments;
  bool was_sent = false;
  bool is_pinned = false;       // See PinRequest.
  ServerId holder = kNoServer;  // The planned one.
  ByteVector parity;  // Empty for a group of one, which is sent from the fragment's buffers.
  std::uint32_t crc = 0;
  Revision domain_revision = 0;  // Of the placement that chose `holder`.
  // Optional. Called when the holder's credit arrives; an error returns that credit unused.
  Function<Status()> check_credit;
};

// The fragments of one slice for one home. They have one version.
struct PendingShare {
  // Only the first grant counts: a retry under a later version could overwrite a newer write.
  void AcceptGrant(const VersionGrant& new_grant);

  ServerId home = 0;
  std::uint64_t size = 0;
  std::uint64_t end_offset = 0;  // In the file.
  std::vector<PendingFragment> fragments;
  std::optional<VersionGrant> grant;
  // Set if the share's flow is the whole write, without parity, and so carries its size mark.
  std::optional<std::uint64_t> mark_end;
};

struct WriteSlice {
  WriteSlice(Call& call, BufferAccess access)
      : call(call),
        access(access),
        start_time(call.loop().Now()),
        staging(call.engine().blocks),
        became_durable(call.loop()) {}

  // Takes the next fragments of `source`.
  void AddShare(Share<WriteExtent>& source, std::size_t max_chunk_count);
  // Call it after the last AddShare: groups and fragments point to each other.
  void PlanParity();
  // Waits until the limits allow a copy of the slice, and allocates it. Call it after PlanParity.
  Task<> ReserveStaging();
  // Hold the result while the slice waits for `server`.
  StagingLimiter::Charge ChargeStaging(ServerId server, StagingLimiter::Role role) const;
  // Computes all checksums and parity, on the first call.
  void Seal();

  Call& call;
  BufferAccess access;
  TimePoint start_time;
  std::uint64_t size = 0;
  StagingArea staging;
  std::vector<PendingShare> shares;
  std::vector<PendingGroup> groups;
  bool is_sealed = false;
  bool is_durable = false;  // Every share is acknowledged.
  Condition became_durable;
};

}  // namespace stripeflow::client
