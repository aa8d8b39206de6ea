#include "client/read_call.h"

#include "client/file_size.h"
#include "client/read_flow.h"
#include "client/referral_reader.h"
#include "client/server_request.h"
#include "client/slice_dispatcher.h"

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

Task<Status> ReadNextSlice(Call& call, SliceDispatcher<ReadExtent>& dispatcher,
                           Revision truncate_revision) {
  ReadSlice slice{call, call.loop().Now(), truncate_revision, {}, Condition(call.loop())};
  slice.shares.reserve(dispatcher.shares().size());
  dispatcher.TakeSlice([&](Share<ReadExtent>& source, std::size_t chunk_count) {
    slice.shares.emplace_back(source.home(),
                              source.Take(chunk_count * call.GetChunkSize(), kMaxFlowExtentCount));
  });
  TaskGroup flows(call.loop());
  for (ReadShare& share : slice.shares) flows.Spawn(FillShare(slice, share));
  co_return co_await flows.Wait();
}

Task<Result<std::uint64_t>> FillExtents(Call& call, const std::vector<ReadExtent>& extents,
                                        Revision truncate_revision);

Task<Status> ReadNextSliceOnWorker(Call& call, SliceDispatcher<ReadExtent>& dispatcher,
                                   Revision truncate_revision, std::size_t worker_index) {
  std::vector<ReadExtent> extents;
  dispatcher.TakeSlice([&](Share<ReadExtent>& source, std::size_t chunk_count) {
    source.TakeExtents(chunk_count * call.GetChunkSize(), extents);
  });
  const auto fill = [truncate_revision](Call& worker_call, const std::vector<ReadExtent>& slice) {
    return FillExtents(worker_call, slice, truncate_revision);
  };
  auto task = dispatcher.RunOnWorker(worker_index, std::move(extents), fill);
  const Result<std::uint64_t> size = co_await task;
  // The worker saw a later revision, which is at least the next one.
  if (size.status().code() == kTruncatedError) call.known_size().Merge(truncate_revision + 1, 0);
  co_return size.status();
}

// `extents` are normalized and lie below the size of `truncate_revision`. Returns their size.
Task<Result<std::uint64_t>> FillExtents(Call& call, const std::vector<ReadExtent>& extents,
                                        Revision truncate_revision) {
  SliceDispatcher<ReadExtent> dispatcher(call, extents);
  TaskGroup slices(call.loop());
  while (!dispatcher.is_finished()) {
    SF_CO_ASSIGN_OR_RETURN(const std::size_t worker, co_await dispatcher.WaitForWorker(slices));
    slices.Spawn(worker == 0 ? ReadNextSlice(call, dispatcher, truncate_revision)
                             : ReadNextSliceOnWorker(call, dispatcher, truncate_revision, worker));
  }
  SF_CO_RETURN_IF_ERROR(co_await slices.Wait());
  co_return GetTotalSize(extents);
}

}  // namespace

Task<Result<std::uint64_t>> RunRead(Call& call, std::vector<ReadExtent> extents) {
  const std::uint64_t end = GetReadEnd(extents);
  for (;;) {
    SF_CO_ASSIGN_OR_RETURN(const KnownSize known, co_await QuerySize(call, end));
    const NormalizedRead read = NormalizeReadExtents(extents, known.size);
    const auto filled = co_await FillExtents(call, read.extents, known.truncate_revision);
    if (filled.status().code() == kTruncatedError) continue;
    SF_CO_RETURN_IF_ERROR(filled);
    read.CopyOverlaps();
    call.statistics().read_byte_count += read.byte_count;
    co_return read.byte_count;
  }
}

}  // namespace stripeflow::client
