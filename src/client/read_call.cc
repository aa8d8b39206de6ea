#include "client/read_call.h"

#include "client/file_size.h"
#include "client/read_flow.h"
#include "client/referral_reader.h"
#include "client/server_request.h"
#include "client/slicer.h"

namespace stripeflow::client {
namespace {

constexpr std::size_t kMaxFlowExtentCount = 1024;
constexpr int kMaxRereadCount = 16;

Task<Status> ReadAroundSlowHome(ReadSlice& slice, ReadShare& share) {
  Status status = co_await ReadFromHome(slice, share, ReadMode::kDirectUnlessSlow);
  if (status.code() != kBypassedError) co_return status;
  co_return co_await ReadFromHome(slice, share, ReadMode::kReferrals);
}

Task<Status> FillShare(ReadSlice& slice, ReadShare& share) {
  const bool can_bypass = slice.call.has_parity() && slice.call.options().avoids_stragglers;
  for (int reread_count = 0; reread_count <= kMaxRereadCount; ++reread_count) {
    share.is_flow_complete = false;
    Task<Status> flow = can_bypass && reread_count == 0
                            ? ReadAroundSlowHome(slice, share)
                            : ReadFromHome(slice, share, ReadMode::kDirect);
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

Task<Status> ReadNextSlice(Call& call, Slicer<ReadExtent>& slicer, Revision truncate_revision,
                           bool is_sequential) {
  ReadSlice slice{call, call.loop().Now(),     truncate_revision, is_sequential,
                  {},   Condition(call.loop())};
  slice.shares.reserve(slicer.shares().size());
  const std::size_t max_flow_size = call.GetFlowChunkCount() * call.GetChunkSize();
  slicer.TakeSlice([&](Share<ReadExtent>& source) {
    slice.shares.emplace_back(source.home(), source.Take(max_flow_size, kMaxFlowExtentCount));
  });
  TaskGroup flows(call.loop());
  for (ReadShare& share : slice.shares) flows.Spawn(FillShare(slice, share));
  co_return co_await flows.Wait();
}

// `extents` are normalized and lie below the size of `truncate_revision`.
Task<Status> FillExtents(Call& call, const std::vector<ReadExtent>& extents,
                         Revision truncate_revision) {
  Slicer<ReadExtent> slicer(call, extents);
  const bool is_sequential =
      extents.size() == 1 &&
      std::exchange(call.read_end(), GetReadEnd(extents)) == extents[0].offset;
  TaskGroup slices(call.loop());
  const auto read_slice = [&] {
    return ReadNextSlice(call, slicer, truncate_revision, is_sequential);
  };
  co_return co_await slicer.RunSlices(slices, read_slice);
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

}  // namespace stripeflow::client
