#include "fuse/kernel_pages.h"

#include <algorithm>

#include "base/run_on_executor.h"

namespace stripeflow::mount {
namespace {

// The blocked discards of one file must leave threads for the truncate that they wait for.
constexpr std::size_t kMaxThreadCount = 4;

}  // namespace

KernelPages::KernelPages(const KernelAccess& access, FileId file)
    : access_(access), file_(file), threads_(access.loop, kMaxThreadCount) {}

Task<> KernelPages::Discard(Extent extent) {
  if (!may_be_cached()) co_return;
  const Promise<bool> done(access_.loop);
  discards_.Spawn(RunDiscard(extent, done));
  co_await done.Wait();
}

Task<> KernelPages::RunDiscard(Extent extent, Promise<bool> done) {
  const Semaphore::Permit permit = co_await threads_.Acquire();
  const std::uint64_t read_count = read_count_;
  const auto discard = [inode = KernelInode(access_.connection, file_), extent] {
    return inode.DiscardPages(extent.offset, extent.size);
  };
  co_await RunOnExecutor(access_.loop, access_.executor, discard);
  if (extent == Extent{}) discarded_read_count_ = std::max(discarded_read_count_, read_count);
  done.Set(true);
}

}  // namespace stripeflow::mount
