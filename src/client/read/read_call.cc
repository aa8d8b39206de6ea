#include "client/read/read_call.h"

#include "client/connections/server_request.h"
#include "client/read/read_flow.h"
#include "client/read/referral_reader.h"
#include "client/size/file_size.h"
#include "client/slicer.h"

namespace stripeflow::client {
namespace {

constexpr std::size_t kMaxFlowExtentCount = 1024;
constexpr int kMaxRereadCount = 16;

Task<Status> ReadAroundSlowHome(ReadSlice& slice, ReadShare& share) {
  Status status = co_await ReadFromHome(slice, share, ReadMode::kDirectUnlessSlow);
  if (status.code() != kBypassedError) co_return status;
  slice.ExpectReconstructions();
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

// Fills the extents of `read`, which lie below the size of `truncate_revision`.
class ReadCall {
 public:
  ReadCall(Call& call, const NormalizedRead& read, Revision truncate_revision, BufferAccess access)
      : call_(call),
        read_(read),
        truncate_revision_(truncate_revision),
        is_shared_(access == BufferAccess::kShared),
        is_sequential_(read.extents.size() == 1 &&
                       std::exchange(call.read_end(), GetEnd(read.extents[0])) ==
                           read.extents[0].offset),
        slicer_(call, read.extents) {}

  Task<Status> Run() {
    TaskGroup slices(call_.loop());
    const auto read_slice = [this] { return ReadNextSlice(); };
    co_return co_await slicer_.RunSlices(slices, read_slice);
  }

 private:
  Task<Status> ReadNextSlice() {
    ReadSlice slice{.call = call_,
                    .start_time = call_.loop().Now(),
                    .truncate_revision = truncate_revision_,
                    .call_end = GetEnd(read_.extents.back()),
                    .is_sequential = is_sequential_,
                    .has_shared_buffers = is_shared_,
                    .has_overlaps = !read_.copies.empty()};
    slice.shares.reserve(slicer_.shares().size());
    const std::size_t max_flow_size = call_.GetFlowChunkCount() * call_.GetChunkSize();
    std::size_t slice_size = 0;
    slicer_.TakeSlice([&](Share<ReadExtent>& source) {
      slice.shares.emplace_back(source.home(), source.Take(max_flow_size, kMaxFlowExtentCount));
      slice_size += slice.shares.back().buffer.size();
    });
    if (is_shared_) co_await ReserveStaging(slice);
    TaskGroup flows(call_.loop());
    for (ReadShare& share : slice.shares) flows.Spawn(ChargeAndFill(slice, share, slice_size));
    SF_CO_RETURN_IF_ERROR(co_await flows.Wait());
    if (slice.has_overlaps || std::ranges::any_of(slice.shares, &ReadShare::is_staged)) {
      call_.servers().executor().Run(slice.shares.size(),
                                     [&](std::size_t index) { CopyOut(slice.shares[index]); });
    }
    co_return Status();
  }

  Task<> ReserveStaging(const ReadSlice& slice) {
    std::vector<StagingLimiter::AccountId> homes;
    for (const ReadShare& share : slice.shares) {
      homes.emplace_back(share.home, StagingLimiter::Role::kHome);
      if (call_.servers().IsActing(share.home)) slice.ExpectReconstructions();
    }
    co_await call_.engine().read_staging.WaitForCapacity(std::move(homes), slice.start_time);
  }

  Task<Status> ChargeAndFill(ReadSlice& slice, ReadShare& share, std::size_t slice_size) {
    StagingLimiter::Charge charge;
    if (is_shared_)
      charge = call_.engine().read_staging.AddCharge({share.home, StagingLimiter::Role::kHome},
                                                     slice_size, slice.start_time);
    co_return co_await FillShare(slice, share);
  }

  void CopyOut(const ReadShare& share) const {
    const std::vector<MutableByteView>& buffers = share.buffer.buffers();
    ZipScattered(buffers, share.is_staged() ? share.targets : buffers,
                 [&](ByteView data, MutableByteView target) {
                   if (share.is_staged()) std::memcpy(target.data(), data.data(), data.size());
                   read_.CopyOverlaps(data, target);
                 });
  }

  Call& call_;
  const NormalizedRead& read_;
  Revision truncate_revision_;
  bool is_shared_;
  bool is_sequential_;
  Slicer<ReadExtent> slicer_;
};

}  // namespace

Task<Result<std::uint64_t>> RunRead(Call& call, std::vector<ReadExtent> extents,
                                    BufferAccess access) {
  const std::uint64_t end = GetReadEnd(extents);
  for (;;) {
    SF_CO_ASSIGN_OR_RETURN(const KnownSize known,
                           co_await QuerySize(call, HasSizeLease(call) ? 0 : end));
    const NormalizedRead read = NormalizeReadExtents(extents, known.size);
    ReadCall attempt(call, read, known.truncate_revision, access);
    const Status status = co_await attempt.Run();
    if (status.code() == kTruncatedError) continue;
    SF_CO_RETURN_IF_ERROR(status);
    call.statistics().read_byte_count += read.byte_count;
    co_return read.byte_count;
  }
}

}  // namespace stripeflow::client
