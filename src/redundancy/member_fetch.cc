#include "redundancy/member_fetch.h"

#include "protocol/peer_messages.h"

namespace stripeflow {
namespace {

template <typename Request>
Task<Result<ByteVector>> CallForData(PeerTable& peers, ServerId server, Request request,
                                     const Fragment& fragment, Duration timeout) {
  ByteVector data;
  SF_CO_RETURN_IF_ERROR(co_await peers.Call(server, request, timeout, &data));
  SF_CO_RETURN_IF_ERROR(CheckFragmentData(fragment, data));
  co_return data;
}

}  // namespace

Task<Result<ByteVector>> FetchFragment(PeerTable& peers, ServerId server, FileId file,
                                       const Fragment& fragment, FetchOptions options) {
  const FetchFragmentRequest request{file, fragment.GetKey(), options.allows_recovery,
                                     options.priority == IoPriority::kBackground,
                                     options.is_sequential};
  return CallForData(peers, server, request, fragment, options.timeout);
}

Task<Result<ByteVector>> FetchReconstruction(PeerTable& peers, ServerId holder, FileId file,
                                             const Fragment& fragment, FetchOptions options) {
  const ReconstructRequest request{file, fragment.GetKey(),
                                   options.priority == IoPriority::kBackground};
  return CallForData(peers, holder, request, fragment, options.timeout);
}

FragmentFetcher MakeFetcher(PeerTable& peers, FileId file, FetchOptions options) {
  return [&peers, file, options](ServerId server, const Fragment& fragment) {
    return FetchFragment(peers, server, file, fragment, options);
  };
}

Task<Result<SharedBytes>> ComputeParity(RedundancyContext& context, FileId file,
                                        const ParityGroup& group) {
  ByteVector parity(group.GetSize());
  const FetchOptions options{.allows_recovery = true, .timeout = kDataCallTimeout};
  const FragmentFetcher fetch = MakeFetcher(context.peers, file, options);
  SF_CO_RETURN_IF_ERROR(
      co_await XorMembers(context.loop, group.members, kMemberFetchConcurrency, fetch, parity));
  co_return ShareBytes(std::move(parity));
}

Result<ByteVector> CopyExtents(const Fragment& fragment, ByteView data,
                               const std::vector<Extent>& extents) {
  ByteVector copy;
  auto source = fragment.extents.begin();
  std::uint64_t source_start = 0;  // In `data`.
  for (const Extent& extent : extents) {
    for (std::uint64_t offset = extent.offset; offset < extent.end();) {
      while (source != fragment.extents.end() && source->end() <= offset) {
        source_start += source++->size;
      }
      if (source == fragment.extents.end() || source->offset > offset) {
        return MakeError(EINVAL, "offset={} is outside the fragment", offset);
      }
      const ByteView part = data.subspan(source_start + offset - source->offset,
                                         std::min(extent.end(), source->end()) - offset);
      copy.insert(copy.end(), part.begin(), part.end());
      offset += part.size();
    }
  }
  return copy;
}

}  // namespace stripeflow
