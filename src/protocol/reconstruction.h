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

// Null if no member has `key`.
const GroupMember* FindMember(const ParityGroup& group, const FragmentKey& key);

// Returns the verified data of a fragment from one server.
using FragmentFetcher = Function<Task<Result<ByteVector>>(ServerId, const Fragment&)>;

// The data of `member`, times the sum of the coefficients of `member_indexes`.
struct RowTerm {
  const GroupMember* member = nullptr;
  std::vector<std::size_t> member_indexes;
};

// Fetches the members of `terms` from their delegates or homes, and adds the terms to `parity`,
// which is at least as long as each. At most `concurrency` members are fetched at a time.
Task<Status> AddTermsToRow(EventLoop& loop, std::span<const RowTerm> terms, std::size_t row,
                           std::size_t concurrency, const FragmentFetcher& fetch,
                           MutableByteView parity);

struct ReconstructionSources {
  FragmentFetcher fetch;
  std::size_t fetch_concurrency = kMaxGroupMemberCount;
  std::size_t parity_count = 1;  // Of the cluster.
  // Optional, for two rows. Returns the verified parity with the given id. With it, the fetch of
  // one member may fail in any way.
  Function<Task<Result<ByteVector>>(GroupId)> fetch_other_row;
  // Optional. Returns the data of a member if the caller has it, and otherwise no buffers.
  Function<Task<std::vector<MutableByteView>>(const Fragment&)> find_local_member;
  // Optional. Gets the members that must be fetched; its error cancels the reconstruction.
  Function<Status(std::span<const GroupMember>)> admit_fetches;
};

// Returns the verified data of `fragment`, or ENOENT if it is no member of `group`, which may be
// any row. The error is a loss error only if it is one for every source that has failed.
Task<Result<ByteVector>> ReconstructFragment(EventLoop& loop, const Fragment& fragment,
                                             const ParityGroup& group, ByteVector parity,
                                             const ReconstructionSources& sources);

// The search of SearchHolders, which ends when a call of `ask` succeeds.
Task<Status> CallHolders(EventLoop& loop, const std::vector<ServerId>& servers,
                         const Fragment& fragment, bool trusts_hint,
                         const Function<Task<Status>(ServerId)>& ask);

// Returns the first result that `ask` gets from a holder of `fragment`. It asks the hinted ones in
// turn, then all other `servers` at once. The hints are wrong after a failover or a regrouping.
// With `trusts_hint`, the others are asked only if a hinted holder answers ENOENT.
template <typename Value>
Task<Result<Value>> SearchHolders(EventLoop& loop, const std::vector<ServerId>& servers,
                                  const Fragment& fragment, bool trusts_hint,
                                  Function<Task<Result<Value>>(ServerId)> ask) {
  std::optional<Value> found;
  const Function<Task<Status>(ServerId)> store_result = [&](ServerId holder) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(found, co_await ask(holder));
    co_return Status();
  };
  SF_CO_RETURN_IF_ERROR(co_await CallHolders(loop, servers, fragment, trusts_hint, store_result));
  co_return std::move(*found);
}

}  // namespace stripeflow
