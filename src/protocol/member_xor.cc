#include "protocol/member_xor.h"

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

Status CheckFragmentData(const Fragment& fragment, ByteView data) {
  if (data.size() == fragment.GetSize() && ComputeCrc32c(data) == fragment.crc) return {};
  return MakeError(EIO, "data of size={} does not match the fragment with home={} and offset={}",
                   data.size(), fragment.home, fragment.extents.front().offset);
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

}  // namespace stripeflow
