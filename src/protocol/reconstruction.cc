#include "protocol/reconstruction.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/task_group.h"
#include "base/xor.h"

namespace stripeflow {
namespace {

Task<Result<ByteVector>> FetchMember(const GroupMember& member, const FragmentFetcher& fetch) {
  const Fragment& fragment = member.fragment;
  if (!member.delegate) co_return co_await fetch(fragment.home, fragment);
  // Data moves only from the delegate to the home, so this order cannot miss it.
  Result<ByteVector> delegated = co_await fetch(member.delegate->server, fragment);
  if (delegated.ok()) co_return delegated;
  Result<ByteVector> data = co_await fetch(fragment.home, fragment);
  if (data.ok() || IsLossError(delegated.status())) co_return data;
  co_return delegated;
}

Task<Status> XorMember(const GroupMember& member, const FragmentFetcher& fetch,
                       MutableByteView target) {
  SF_CO_ASSIGN_OR_RETURN(const ByteVector data, co_await FetchMember(member, fetch));
  XorInto(target, data);
  co_return Status();
}

}  // namespace

void MergeError(Status& merged, const Status& error) {
  if (merged.ok() || merged.code() == ENOENT || error.code() == ESTALE ||
      (merged.code() == EIO && !IsLossError(error))) {
    merged = error;
  }
}

Status CheckFragmentData(const Fragment& fragment, ByteView data) {
  if (data.size() == fragment.GetSize() && ComputeCrc32c(data) == fragment.crc) return {};
  return MakeError(EIO, "data of size={} does not match the fragment with home={} and offset={}",
                   data.size(), fragment.home, fragment.extents.front().offset);
}

const GroupMember* FindMember(const ParityGroup& group, const FragmentKey& key) {
  const auto found = std::ranges::find(
      group.members, key, [](const GroupMember& member) { return member.fragment.GetKey(); });
  return found != group.members.end() ? &*found : nullptr;
}

Task<Status> XorMembers(EventLoop& loop, std::span<const GroupMember> members,
                        std::size_t concurrency, const FragmentFetcher& fetch,
                        MutableByteView target) {
  TaskGroup fetches(loop);
  for (const GroupMember& member : members) {
    SF_CO_RETURN_IF_ERROR(co_await fetches.Wait(concurrency - 1));
    fetches.Spawn(XorMember(member, fetch, target));
  }
  co_return co_await fetches.Wait();
}

Task<Result<ByteVector>> ReconstructFragment(EventLoop& loop, const Fragment& fragment,
                                             const ParityGroup& group, ByteVector parity,
                                             const ReconstructionSources& sources) {
  const FragmentKey key = fragment.GetKey();
  if (FindMember(group, key) == nullptr) {
    co_return MakeError(ENOENT, "group={} has no member with home={} and offset={}", group.id,
                        key.home, key.offset);
  }
  std::vector<GroupMember> members_to_fetch;
  for (const GroupMember& member : group.members) {
    if (member.fragment.GetKey() == key) continue;
    bool is_local = false;
    if (sources.xor_local_member)
      is_local = co_await sources.xor_local_member(member.fragment, parity);
    if (!is_local) members_to_fetch.push_back(member);
  }
  if (sources.admit_fetches) SF_CO_RETURN_IF_ERROR(sources.admit_fetches(members_to_fetch));
  SF_CO_RETURN_IF_ERROR(co_await XorMembers(loop, members_to_fetch, sources.fetch_concurrency,
                                            sources.fetch, parity));
  parity.resize(fragment.GetSize());
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, parity));
  co_return std::move(parity);
}

Task<Status> CallHolders(EventLoop& loop, const std::vector<ServerId>& servers,
                         const Fragment& fragment, bool trusts_hint,
                         const Function<Task<Status>(ServerId)>& ask) {
  Status error = MakeError(ENOENT, "no parity group has the fragment");
  bool is_found = false;
  Condition attempt_ended(loop);
  const auto record_outcome = [&](const Status& status) {
    is_found |= status.ok();
    if (!status.ok() && status.code() != ENOENT) MergeError(error, status);
    attempt_ended.NotifyAll();
  };
  if (std::ranges::count(servers, fragment.holder_hint) != 0) {
    const Status status = co_await ask(fragment.holder_hint);
    if (status.ok() || (trusts_hint && status.code() != ENOENT)) co_return status;
    record_outcome(status);
  } else if (trusts_hint) {
    co_return error;
  }
  TaskScope attempts;
  for (const ServerId server : servers) {
    if (server != fragment.home && server != fragment.holder_hint)
      attempts.Spawn(ask(server), record_outcome);
  }
  while (!is_found && attempts.size() != 0) co_await attempt_ended.Wait();
  co_return is_found ? Status() : error;
}

}  // namespace stripeflow
