#pragma once

#include <vector>

#include "client/call.h"
#include "client/share.h"

namespace stripeflow::client {

// Cuts one call into slices, and limits how many run at once.
template <typename ExtentType>
class Slicer {
 public:
  using Shares = std::vector<Share<ExtentType>>;

  // `extents` are normalized and outlive the slicer.
  Slicer(Call& call, const std::vector<ExtentType>& extents)
      : call_(call), shares_(Share<ExtentType>::Split(call.layout(), extents)) {}

  // The unfinished shares.
  const Shares& shares() const { return shares_; }

  // Spawns `run_slice()` in `slices` until the call is used up, and waits for all of `slices`. Each
  // such task calls TakeSlice before it first suspends.
  template <typename RunSlice>
  Task<Status> RunSlices(TaskGroup& slices, RunSlice run_slice) {
    const std::size_t max_count = call_.options().max_slice_count;
    while (!shares_.empty()) {
      SF_CO_RETURN_IF_ERROR(co_await slices.Wait(max_count - 1));
      slices.Spawn(run_slice());
    }
    co_return co_await slices.Wait();
  }

  // Calls `take(share)`, which removes one flow's bytes, for each share.
  template <typename Take>
  void TakeSlice(Take take) {
    for (Share<ExtentType>& share : shares_) take(share);
    std::erase_if(shares_, [](const auto& share) { return share.remaining_size() == 0; });
  }

 private:
  Call& call_;
  Shares shares_;
};

}  // namespace stripeflow::client
