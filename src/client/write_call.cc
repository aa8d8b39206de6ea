#include "client/write_call.h"

#include "client/handoff.h"
#include "client/mark_writer.h"
#include "client/parity_writer.h"
#include "client/slice_dispatcher.h"
#include "client/write_slice.h"

namespace stripeflow::client {
namespace {

class WriteCall {
 public:
  // `extents` are normalized and not empty. Without `writes_mark` this is a slice of a larger call.
  WriteCall(Call& call, const std::vector<WriteExtent>& extents, bool writes_mark)
      : call_(call),
        writes_mark_(writes_mark),
        dispatcher_(call, extents),
        order_(call.engine().write_order, call.file().id, extents, GetShareSizes()),
        total_size_(GetTotalSize(extents)),
        tasks_(call.loop()) {
    const Layout& layout = call.layout();
    mark_.end = GetEnd(extents.back());
    mark_.home = layout.servers[layout.GetStripeIndex(mark_.end - 1)];
  }

  Task<Status> Run() {
    SF_CO_RETURN_IF_ERROR(co_await call_.servers().LoadView(call_.deadline()));
    while (!dispatcher_.is_finished()) {
      SF_CO_ASSIGN_OR_RETURN(const std::size_t worker, co_await dispatcher_.WaitForWorker(tasks_));
      tasks_.Spawn(worker == 0 ? call_.RunWithinVersionLifetime(WriteNextSlice())
                               : WriteNextSliceOnWorker(worker));
    }
    co_return co_await tasks_.Wait();
  }

 private:
  std::vector<std::uint64_t> GetShareSizes() const {
    std::vector<std::uint64_t> sizes(call_.layout().stripe_count);
    for (const auto& share : dispatcher_.shares()) {
      sizes[share.stripe_index()] = share.remaining_size();
    }
    return sizes;
  }

  bool IsLastByteTaken(const Share<WriteExtent>& share) const {
    return share.home() == mark_.home && share.remaining_size() == 0;
  }

  Task<Status> WriteNextSlice() {
    WriteSlice slice{call_, call_.loop().Now()};
    slice.shares.reserve(dispatcher_.shares().size());
    const PendingShare* last_share = nullptr;
    dispatcher_.TakeSlice([&](Share<WriteExtent>& source, std::size_t chunk_count) {
      slice.AddShare(source, chunk_count, order_);
      if (IsLastByteTaken(source)) last_share = &slice.shares.back();
    });
    if (call_.has_parity()) {
      slice.PlanParity();
    } else if (writes_mark_ && slice.shares[0].size == total_size_) {
      slice.shares[0].mark_end = mark_.end;
    }

    TaskGroup steps(call_.loop());
    for (PendingShare& share : slice.shares) steps.Spawn(WriteShare(slice, share));
    SF_CO_RETURN_IF_ERROR(co_await steps.Wait());
    for (PendingGroup& group : slice.groups) steps.Spawn(WriteParity(slice, group));
    if (last_share != nullptr && last_share->grant) mark_.version = last_share->grant->mark_version;
    if (slice.shares[0].mark_end) writes_mark_ = false;
    for (const PendingShare& share : slice.shares) {
      call_.statistics().written_byte_count += share.size;
      AddDurableBytes(share.size);
    }
    co_return co_await steps.Wait();
  }

  Task<Status> WriteNextSliceOnWorker(std::size_t worker_index) {
    std::vector<WriteExtent> extents;
    std::vector<std::pair<std::uint32_t, std::uint64_t>> sizes_by_stripe;
    bool has_last_byte = false;
    dispatcher_.TakeSlice([&](Share<WriteExtent>& source, std::size_t chunk_count) {
      sizes_by_stripe.emplace_back(source.stripe_index(),
                                   source.TakeExtents(chunk_count * call_.GetChunkSize(), extents));
      has_last_byte |= IsLastByteTaken(source);
    });
    for (const auto& share : sizes_by_stripe) co_await order_.WaitForPredecessors(share.first);
    SF_CO_ASSIGN_OR_RETURN(
        const Version mark_version,
        co_await dispatcher_.RunOnWorker(worker_index, std::move(extents), WriteWithoutMark));
    if (has_last_byte) mark_.version = mark_version;
    for (const auto& share : sizes_by_stripe) {
      order_.AddVersionedBytes(share.first, share.second);
      AddDurableBytes(share.second);
    }
    co_return Status();
  }

  // Returns the version for a mark at the end of `extents`.
  static Task<Result<Version>> WriteWithoutMark(Call& call,
                                                const std::vector<WriteExtent>& extents) {
    WriteCall write(call, extents, /*writes_mark=*/false);
    SF_CO_RETURN_IF_ERROR(co_await write.Run());
    co_return write.mark_.version;
  }

  void AddDurableBytes(std::uint64_t size) {
    durable_size_ += size;
    if (durable_size_ == total_size_ && writes_mark_) tasks_.Spawn(WriteSizeMark(call_, mark_));
  }

  Call& call_;
  bool writes_mark_;
  SliceDispatcher<WriteExtent> dispatcher_;
  WriteOrder::Entry order_;
  std::uint64_t total_size_;
  std::uint64_t durable_size_ = 0;
  SizeMark mark_;
  TaskGroup tasks_;
};

}  // namespace

Task<Status> RunWrite(Call& call, std::vector<WriteExtent> extents) {
  SF_CO_ASSIGN_OR_RETURN(extents, NormalizeWriteExtents(std::move(extents)));
  if (extents.empty()) co_return Status();
  WriteCall write(call, extents, /*writes_mark=*/true);
  co_return co_await write.Run();
}

}  // namespace stripeflow::client
