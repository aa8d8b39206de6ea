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
  // Once its parity is acknowledged: the positions of the holders and of all members.
  std::shared_ptr<const std::vector<ServerPosition>> group_positions;
  std::vector<ByteView> buffers;  // They never change after Seal.
  std::vector<MutableByteView> staging;
  PendingGroup* group = nullptr;  // Null without parity, and in a batched write.
};

// One record of a group. See parity_code.h.
struct PendingRow {
  ServerId holder = kNoServer;     // The planned one, until it is replaced.
  std::uint64_t choice_count = 0;  // See LoadTable::MarkOverfull.
  ByteVector parity;  // Empty for a group of one, which is sent from the fragment's buffers.
  std::uint32_t crc = 0;
  // These two refer to the group's current `id`.
  bool was_sent = false;
  std::optional<LogPosition> position;  // Set by the holder's acknowledgement.
};

struct PendingGroup {
  PendingGroup(std::vector<PendingFragment*> fragments, std::size_t parity_count)
      : fragments(std::move(fragments)), rows(parity_count) {}

  // Adds `data`, which starts at `offset` in the member at `member_index`, to every row. The part
  // with offset 0 comes first.
  void AddToParity(std::size_t member_index, std::size_t offset, ByteView data);
  // Adds that whole member.
  void AddToParity(std::size_t member_index);
  // Sets the checksums, once every member has its own and is in the parity.
  void FinishParity();
  // Both of the above, for sealed members.
  void ComputeParity();
  // Gives each unacknowledged row one of `candidates`, in a domain of its own, or kNoServer if they
  // are too few. A row keeps its holder if that is a candidate.
  void ChooseHolders(Call& call, std::vector<ServerId> candidates);
  // Without kNoServer.
  std::vector<ServerId> ListHolders() const;
  // Makes the next attempt send all rows, under a new id.
  void AbandonRows();
  // The homes and delegates, with duplicates.
  std::vector<ServerId> ListMemberServers() const;
  // Whether no two members share a domain.
  bool IsDispersed(const Placement& placement) const;

  std::vector<PendingFragment*> fragments;
  std::vector<PendingRow> rows;
  std::optional<GroupId> id;     // Set when its first row is sent.
  bool was_sent = false;         // Any row, under any id.
  bool is_resent = false;        // `was_sent` before the first row of `id`.
  bool is_pinned = false;        // See PinRequest.
  Revision domain_revision = 0;  // Of the placement that chose the holders.
  // Optional. Called when a holder's credit arrives; an error returns that credit unused.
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
