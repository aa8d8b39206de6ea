#include "client/read_call.h"

#include "client/file_size.h"
#include "client/read_flow.h"
#include "client/referral_reader.h"
#include "client/straggler_watch.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxFlowExtentCount = 1024;
constexpr int kMaxRereadCount = 16;

Task<Status> ReadAroundSlowHome(ReadSlice& slice, ReadShare& share) {
  Call& call = slice.call;
  const WatchedFlow flow{call.servers().read_stragglers(), share.home, share.buffer.size(),
                         share.has_received_data};
  std::optional<Status> status =
      co_await RunUnlessSlow(call, flow, ReadFromHome(slice, share, /*prefers_referrals=*/false));
  if (status) co_return std::move(*status);
  co_return co_await ReadFromHome(slice, share, /*prefers_referrals=*/true);
}

Task<Status> FillShare(ReadSlice& slice, ReadShare& share) {
  const bool can_bypass = slice.call.has_parity() && slice.call.options().avoids_stragglers;
  for (int reread_count = 0; reread_count <= kMaxRereadCount; ++reread_count) {
    share.is_flow_complete = false;
    Task<Status> flow = can_bypass && reread_count == 0
                            ? ReadAroundSlowHome(slice, share)
                            : ReadFromHome(slice, share, /*prefers_referrals=*/false);
    SF_CO_RETURN_IF_ERROR(co_await flow);
    share.is_flow_complete = true;
    slice.flow_completed.NotifyAll();
    if (share.referrals.empty()) co_return Status();
    Status status = co_await ResolveReferrals(slice, share);
    if (status.code() != ENOENT) co_return status;
  }
  co_return MakeError(EIO, "server {} referred to fragments that no longer exist {} times",
                      share.home, kMaxRereadCount + 1);
}

// Takes the next part of each of `call_shares`, and removes the finished ones.
Task<Status> ReadNextSlice(Call& call, std::vector<Share<ReadExtent>>& call_shares,
                           Revision truncate_revision) {
  ReadSlice slice{call, call.loop().Now(), truncate_revision, {}, Condition(call.loop())};
  const std::size_t flow_size = call.GetFlowChunkCount() * call.servers().GetSettings().chunk_size;
  slice.shares.reserve(call_shares.size());
  for (Share<ReadExtent>& source : call_shares) {
    slice.shares.emplace_back(source.home(), source.Take(flow_size, kMaxFlowExtentCount));
  }
  std::erase_if(call_shares, [](const auto& source) { return source.remaining_size() == 0; });
  TaskGroup flows(call.loop());
  for (ReadShare& share : slice.shares) flows.Spawn(FillShare(slice, share));
  co_return co_await flows.Wait();
}

Task<Status> FillExtents(Call& call, std::span<const ReadExtent> extents,
                         Revision truncate_revision) {
  auto shares = Share<ReadExtent>::Split(call.layout(), extents);
  TaskGroup slices(call.loop());
  while (!shares.empty()) {
    SF_CO_RETURN_IF_ERROR(co_await slices.Wait(call.options().max_slice_count - 1));
    slices.Spawn(ReadNextSlice(call, shares, truncate_revision));
  }
  co_return co_await slices.Wait();
}

}  // namespace

Task<Result<std::uint64_t>> RunRead(Call& call, std::vector<ReadExtent> extents) {
  const std::uint64_t end = GetReadEnd(extents);
  for (;;) {
    SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, end));
    const NormalizedRead read = NormalizeReadExtents(extents, known.size);
    const Status status = co_await FillExtents(call, read.extents, known.truncate_revision);
    if (status.code() == kTruncatedError) continue;
    SF_CO_RETURN_IF_ERROR(status);
    read.CopyOverlaps();
    call.statistics().read_byte_count += read.byte_count;
    co_return read.byte_count;
  }
}

}  // namespace stripeflow
