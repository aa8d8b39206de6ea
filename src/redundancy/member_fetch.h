#pragma once

#include <span>

#include "protocol/data_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

inline constexpr Duration kFetchTimeout = 10s;

// Whether `error` says that data is absent or damaged, rather than unreachable for now.
inline bool IsLossError(const Status& error) {
  return error.code() == ENOENT || error.code() == EIO;
}

// Returns EIO unless `data` has the size and checksum of `fragment`.
Status VerifyFragmentData(const Fragment& fragment, ByteView data);

struct FetchOptions {
  IoPriority priority = IoPriority::kBackground;
  bool allows_recovery = false;  // See FetchFragmentRequest.
  Duration timeout = kFetchTimeout;
};

// Returns the verified data of `fragment` from `server`.
Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options);

// XORs the data of `members`, from their homes or delegates, into `target`.
Task<Status> XorMembers(PeerTable& peers, FileId file, std::span<const GroupMember> members,
                        FetchOptions options, MutableByteView target);

// Returns the XOR of the members of `group`. Homes recover the members that they lack.
Task<Result<SharedBytes>> ComputeParity(PeerTable& peers, FileId file, const ParityGroup& group);

}  // namespace stripeflow
