#pragma once

#include <span>

#include "base/event_loop.h"
#include "base/task.h"
#include "protocol/fragment.h"

// The part of reconstruction that clients and servers share.
namespace stripeflow {

// Whether `error` says that data is absent or damaged, rather than unreachable for now.
inline bool IsLossError(const Status& error) {
  return error.code() == ENOENT || error.code() == EIO;
}

// Returns EIO unless `data` has the size and checksum of `fragment`.
Status CheckFragmentData(const Fragment& fragment, ByteView data);

// Returns the verified data of a fragment from one server.
using FragmentFetcher = Function<Task<Result<ByteVector>>(ServerId, const Fragment&)>;

// XORs the data of `members`, from their delegates or homes, into `target`, which is at least as
// long as each. At most `concurrency` members are fetched at a time.
Task<Status> XorMembers(EventLoop& loop, std::span<const GroupMember> members,
                        std::size_t concurrency, const FragmentFetcher& fetch,
                        MutableByteView target);

}  // namespace stripeflow
