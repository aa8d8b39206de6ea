#include "redundancy/member_fetch.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMemberFetchConcurrency = 8;

}  // namespace

Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options) {
  const FetchFragmentRequest request{{.id = file},
                                     fragment.GetKey(),
                                     options.allows_recovery,
                                     options.priority == IoPriority::kBackground};
  ByteVector data;
  SF_CO_RETURN_IF_ERROR(co_await peers.Call(server, request, options.timeout, &data));
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, data));
  co_return data;
}

Task<Status> FetchAndXorMembers(RedundancyContext& context, FileId file,
                                std::span<const GroupMember> members, FetchOptions options,
                                MutableByteView target) {
  const FragmentFetcher fetch = [&](ServerId server, const Fragment& fragment) {
    return FetchFragment(context.peers, server, file, fragment, options);
  };
  co_return co_await XorMembers(context.loop, members, kMemberFetchConcurrency, fetch, target);
}

Task<Result<SharedBytes>> ComputeParity(RedundancyContext& context, FileId file,
                                        const ParityGroup& group) {
  ByteVector parity(group.GetSize());
  const FetchOptions options{.allows_recovery = true, .timeout = kDataCallTimeout};
  SF_CO_RETURN_IF_ERROR(co_await FetchAndXorMembers(context, file, group.members, options, parity));
  co_return ShareBytes(std::move(parity));
}

}  // namespace stripeflow
