#pragma once

#include <algorithm>
#include <vector>

#include "client/call.h"
#include "client/share.h"

namespace stripeflow::client {

// Cuts one call into slices, and decides how many run at once and on which worker.
template <typename ExtentType>
class SliceDispatcher {
 public:
  using Shares = std::vector<Share<ExtentType>>;

  // `extents` are normalized and outlive the dispatcher.
  SliceDispatcher(Call& call, const std::vector<ExtentType>& extents)
      : call_(call),
        shares_(Share<ExtentType>::Split(call.layout(), extents)),
        total_size_(GetTotalSize(extents)),
        share_count_(shares_.size()) {}

  // The unfinished shares.
  const Shares& shares() const { return shares_; }
  bool is_finished() const { return shares_.empty(); }

  // Waits until `slices` has room, and returns the worker for the next slice.
  Task<Result<std::size_t>> WaitForWorker(TaskGroup& slices) {
    WorkerPool* workers = call_.engine().workers;
    const std::uint64_t max_worker_count = total_size_ / kMinSizePerWorker;
    if (workers != nullptr && max_worker_count > 1) {
      worker_count_ = std::min<std::uint64_t>(workers->GetActiveCount(), max_worker_count);
    }
    const std::size_t slice_count =
        std::max(call_.options().max_slice_count, 2 * worker_count_ - 1);
    SF_CO_RETURN_IF_ERROR(co_await slices.Wait(slice_count - 1));
    co_return ++slice_number_ % worker_count_;
  }

  // Calls `take(share, chunk_count)` to remove at most that many chunks from each share.
  template <typename Take>
  void TakeSlice(Take take) {
    const std::uint64_t even_count =
        DivideRoundingUp(total_size_, worker_count_ * share_count_ * call_.GetChunkSize());
    const std::size_t max_count = call_.GetFlowChunkCount();
    const std::size_t chunk_count = worker_count_ > 1 ? std::min(even_count, max_count) : max_count;
    for (Share<ExtentType>& share : shares_) take(share, chunk_count);
    std::erase_if(shares_, [](const auto& share) { return share.remaining_size() == 0; });
  }

  // Runs `run(call, extents)` on a worker, as a call of its own with `extents` normalized.
  template <typename Run>
  Task<Result<std::uint64_t>> RunOnWorker(std::size_t worker_index, std::vector<ExtentType> extents,
                                          Run run) {
    // The worker times out first, because only it knows which servers it is waiting for.
    const TimePoint deadline = call_.deadline() - 20ms;
    auto file =
        std::make_shared<EngineFile>(EngineFile{{call_.file(), call_.layout()}, {}, call_.fence()});
    return call_.engine().workers->Run(worker_index, [file, extents = std::move(extents), deadline,
                                                      run](EngineContext& engine) mutable {
      return RunSlice(engine, std::move(file), std::move(extents), deadline, run);
    });
  }

 private:
  static constexpr std::uint64_t kMinSizePerWorker = 2 * kMiB;

  template <typename Run>
  static Task<Result<std::uint64_t>> RunSlice(EngineContext& engine, EngineFilePtr file,
                                              std::vector<ExtentType> extents, TimePoint deadline,
                                              Run run) {
    std::ranges::sort(extents, {}, &ExtentType::offset);
    Call call(engine, std::move(file), "slice", deadline);
    co_return co_await call.Run(run(call, extents));
  }

  Call& call_;
  Shares shares_;
  std::uint64_t total_size_;
  std::size_t share_count_;
  std::size_t worker_count_ = 1;
  std::size_t slice_number_ = 0;
};

}  // namespace stripeflow::client
