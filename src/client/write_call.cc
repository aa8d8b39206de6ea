#include "client/write_call.h"

#include "client/handoff.h"
#include "client/mark_writer.h"
#include "client/parity_writer.h"
#include "client/write_slice.h"

namespace stripeflow {
namespace {

class WriteCall {
 public:
  // `extents` are normalized and not empty.
  WriteCall(Call& call, const std::vector<WriteExtent>& extents)
      : call_(call),
        shares_(Share<WriteExtent>::Split(call.layout(), extents)),
        order_(call.engine().write_order, call.file().id, extents, GetShareSizes()),
        unwritten_size_(GetTotalSize(extents)),
        tasks_(call.loop()) {
    const Layout& layout = call.layout();
    mark_.end = GetEnd(extents.back());
    mark_.home = layout.servers[layout.GetStripeIndex(mark_.end - 1)];
  }

  Task<Status> Run() {
    SF_CO_RETURN_IF_ERROR(co_await call_.servers().LoadView(call_.deadline()));
    while (!shares_.empty()) {
      SF_CO_RETURN_IF_ERROR(co_await tasks_.Wait(call_.options().max_slice_count - 1));
      tasks_.Spawn(call_.RunWithinVersionLifetime(WriteNextSlice()));
    }
    co_return co_await tasks_.Wait();
  }

 private:
  std::vector<std::uint64_t> GetShareSizes() const {
    std::vector<std::uint64_t> sizes(call_.layout().stripe_count);
    for (const auto& share : shares_) sizes[share.stripe_index()] = share.remaining_size();
    return sizes;
  }

  Task<Status> WriteNextSlice() {
    WriteSlice slice(call_, shares_, order_);
    const std::size_t slice_index = slice_count_++;
    if (!call_.has_parity() && slice_index == 0 && shares_.empty() && slice.shares.size() == 1) {
      slice.shares[0].mark_end = mark_.end;
    }
    TaskGroup steps(call_.loop());
    for (PendingShare& share : slice.shares) steps.Spawn(WriteShare(slice, share));
    SF_CO_RETURN_IF_ERROR(co_await steps.Wait());
    for (PendingGroup& group : slice.groups) steps.Spawn(WriteParity(slice, group));
    RecordDurableData(slice, slice_index);
    co_return co_await steps.Wait();
  }

  void RecordDurableData(const WriteSlice& slice, std::size_t slice_index) {
    for (const PendingShare& share : slice.shares) {
      unwritten_size_ -= share.size;
      call_.statistics().written_byte_count += share.size;
      // The home's last slice has the write's last byte.
      if (share.home == mark_.home && share.grant && slice_index >= mark_slice_index_) {
        mark_slice_index_ = slice_index;
        mark_.version = share.grant->mark_version;
      }
    }
    if (unwritten_size_ == 0 && !slice.shares[0].mark_end)
      tasks_.Spawn(WriteSizeMark(call_, mark_));
  }

  Call& call_;
  std::vector<Share<WriteExtent>> shares_;  // The unfinished ones.
  WriteOrder::Entry order_;
  std::uint64_t unwritten_size_;
  std::size_t slice_count_ = 0;
  SizeMark mark_;
  std::size_t mark_slice_index_ = 0;
  TaskGroup tasks_;
};

}  // namespace

Task<Status> RunWrite(Call& call, std::vector<WriteExtent> extents) {
  SF_CO_ASSIGN_OR_RETURN(extents, NormalizeWriteExtents(std::move(extents)));
  if (extents.empty()) co_return Status();
  WriteCall write(call, extents);
  co_return co_await write.Run();
}

}  // namespace stripeflow
