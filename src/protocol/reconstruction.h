#pragma once

#include <span>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/fragment.h"

// Reconstruction of a fragment from parity, for clients and servers.
namespace stripeflow {

// Whether `error` says that data is absent or damaged, rather than unreachable for now.
inline bool IsLossError(const Status& error) {
  return error.code() == ENOENT || error.code() == EIO;
}

// Combines the errors of alternative sources. Data is lost only if it is lost in all of them, and
// ENOENT remains only if none has a record of it. ESTALE from any of them is final.
void MergeError(Status& merged, const Status& error);

// Returns EIO unless `data` has the size and checksum of `fragment`.
Status CheckFragmentData(const Fragment& fragment, ByteView data);

// Returns the verified data of a fragment from one server.
using FragmentFetcher = Function<Task<Result<ByteVector>>(ServerId, const Fragment&)>;

// XORs the data of `members`, from their delegates or homes, into `target`, which is at least as
// long as each. At most `concurrency` members are fetched at a time.
Task<Status> XorMembers(EventLoop& loop, std::span<const GroupMember> members,
                        std::size_t concurrency, const FragmentFetcher& fetch,
                        MutableByteView target);

// Returns the verified data of `fragment`. `parity` is the XOR of it and `other_members`.
Task<Result<ByteVector>> ReconstructFragment(EventLoop& loop, const Fragment& fragment,
                                             ByteVector parity,
                                             std::span<const GroupMember> other_members,
                                             std::size_t concurrency, const FragmentFetcher& fetch);

// Calls `ask` for the hinted holder of `fragment`, then for all other `servers` at once, until one
// call succeeds. The hint is wrong after a failover or a regrouping. With `trusts_hint`, the others
// are asked only if the hinted holder answers ENOENT.
Task<Status> SearchHolders(EventLoop& loop, const std::vector<ServerId>& servers,
                           const Fragment& fragment, bool trusts_hint,
                           const Function<Task<Status>(ServerId)>& ask);

}  // namespace stripeflow
