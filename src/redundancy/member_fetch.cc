#include "redundancy/member_fetch.h"

#include "base/crc32c.h"
#include "base/xor.h"
#include "redundancy/task_helpers.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMemberFetchConcurrency = 8;

Task<Result<ByteVector>> FetchMember(PeerTable& peers, FileId file, const GroupMember& member,
                                     FetchOptions options) {
  const Fragment& fragment = member.fragment;
  if (!member.delegate)
    co_return co_await FetchFragment(peers, fragment.home, file, fragment, options);
  // Data moves only from the delegate to the home, so this order cannot miss it.
  Result<ByteVector> delegated =
      co_await FetchFragment(peers, member.delegate->server, file, fragment, options);
  if (delegated.ok()) co_return delegated;
  Result<ByteVector> data = co_await FetchFragment(peers, fragment.home, file, fragment, options);
  if (data.ok() || IsLossError(delegated.status())) co_return data;
  co_return delegated;
}

}  // namespace

Status VerifyFragmentData(const Fragment& fragment, ByteView data) {
  if (data.size() == fragment.GetSize() && ComputeCrc32c(data) == fragment.crc) return {};
  return MakeError(EIO, "data of size={} does not match the fragment with home={} and offset={}",
                   data.size(), fragment.home, fragment.extents.front().offset);
}

Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options) {
  const FetchFragmentRequest request{{.id = file},
                                     fragment.GetKey(),
                                     options.allows_recovery,
                                     options.priority == IoPriority::kBackground};
  ByteVector data;
  SF_CO_RETURN_IF_ERROR(co_await peers.Call(server, request, options.timeout, &data));
  SF_CO_RETURN_IF_ERROR(VerifyFragmentData(fragment, data));
  co_return data;
}

Task<Status> XorMembers(PeerTable& peers, FileId file, std::span<const GroupMember> members,
                        FetchOptions options, MutableByteView target) {
  const auto add_member = [&](std::size_t index) -> Task<Status> {
    SF_CO_ASSIGN_OR_RETURN(const ByteVector data,
                           co_await FetchMember(peers, file, members[index], options));
    XorInto(target, data);
    co_return Status();
  };
  co_return co_await TryForEach(members.size(), kMemberFetchConcurrency, add_member);
}

Task<Result<SharedBytes>> ComputeParity(PeerTable& peers, FileId file, const ParityGroup& group) {
  ByteVector parity(group.GetSize());
  const FetchOptions options{.allows_recovery = true, .timeout = kDataCallTimeout};
  SF_CO_RETURN_IF_ERROR(co_await XorMembers(peers, file, group.members, options, parity));
  co_return ShareBytes(std::move(parity));
}

}  // namespace stripeflow
