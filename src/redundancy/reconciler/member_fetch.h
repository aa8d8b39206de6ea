#pragma once

#include <span>

#include "protocol/data_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/reconstruction.h"
#include "redundancy/context.h"

namespace stripeflow {

inline constexpr Duration kFetchTimeout = 10s;
inline constexpr std::size_t kMemberFetchConcurrency = 8;

struct FetchOptions {
  IoPriority priority = IoPriority::kBackground;
  // See FetchFragmentRequest.
  bool allows_recovery = false;
  bool is_sequential = false;
  Duration timeout = kFetchTimeout;
};

// Returns the verified data of `fragment` from `server`.
Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options);

// Verifies the copy of the kRemote `entry` on its delegate's disk, bypassing the read cache.
Task<Status> VerifyCopyOnDisk(PeerTable& peers, FileId file, const FragmentEntry& entry);

// Returns the verified data of `fragment`, which `holder` reconstructs from its parity.
Task<Result<ByteVector>> FetchReconstruction(PeerTable& peers, ServerId holder, FileId file,
                                             const Fragment& fragment, FetchOptions options);

// Binds the other arguments of FetchFragment.
FragmentFetcher MakeFetcher(PeerTable& peers, FileId file, FetchOptions options);

// Returns the row that `group.id` names. Homes recover the members that they lack. If this
// server holds a group with those members and a few more, only the latter are read. The parity
// of each usable one of `sources` is read instead of its members. With
// `priority` kBackground, it fails with ENOSPC if a home has no room for a recovered member.
Task<Result<SharedBytes>> ComputeParity(RedundancyContext& context, FileId file,
                                        const ParityGroup& group,
                                        IoPriority priority = IoPriority::kBackground,
                                        std::span<const ParitySource> sources = {});

// Returns the bytes of `extents` from the `data` of `fragment`.
Result<ByteVector> CopyExtents(const Fragment& fragment, ByteView data,
                               const std::vector<Extent>& extents);

}  // namespace stripeflow
