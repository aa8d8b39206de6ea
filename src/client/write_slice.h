#pragma once

#include <optional>
#include <vector>

#include "client/call.h"
#include "client/share.h"

// The fragments and parity groups of one slice of a write.
namespace stripeflow::client {

struct PendingGroup;

struct PendingFragment {
  // Computes the checksum and adds the bytes to the group's parity, on the first call. That is just
  // before they are sent, so the caller's memory is loaded into the cache only once.
  void Seal();
  // Returns EINVAL if the caller has changed the bytes since Seal.
  Status CheckUnmodified() const;

  // The descriptor, and where it was last acknowledged.
  GroupMember member;
  std::vector<ByteView> buffers;
  PendingGroup* group = nullptr;  // Null without parity.
  bool is_sealed = false;
};

struct PendingGroup {
  // XORs a member into `parity`. A group of one needs no copy and has none.
  void AddToParity(const PendingFragment& fragment);
  // The homes and delegates, with duplicates.
  std::vector<ServerId> ListMemberServers() const;

  std::vector<PendingFragment*> fragments;
  bool was_sent = false;
  ServerId holder = kNoServer;  // The planned one.
  ByteVector parity;
};

// The fragments of one slice for one home. They have one version.
struct PendingShare {
  // Only the first grant counts: a retry under a later version could overwrite a newer write.
  void AcceptGrant(const VersionGrant& new_grant);

  ServerId home = 0;
  std::uint32_t stripe_index = 0;
  std::uint64_t size = 0;
  std::vector<PendingFragment> fragments;
  WriteOrder::Entry* order = nullptr;
  std::optional<VersionGrant> grant;
  // Set if the share's flow is the whole write, without parity, and so carries its size mark.
  std::optional<std::uint64_t> mark_end;
};

struct WriteSlice {
  // Takes the next fragments of `source`.
  void AddShare(Share<WriteExtent>& source, std::size_t max_fragment_count,
                WriteOrder::Entry& order);
  // Call it after the last AddShare: groups and fragments point to each other.
  void PlanParity();

  Call& call;
  TimePoint start_time;
  std::vector<PendingShare> shares;
  std::vector<PendingGroup> groups;
};

}  // namespace stripeflow::client
