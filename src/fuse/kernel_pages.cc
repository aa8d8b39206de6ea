#include "fuse/kernel_pages.h"

#include <algorithm>

#include "base/run_on_executor.h"

namespace stripeflow::mount {
namespace {

constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kMaxWriteBackThreadCount = 256;

}  // namespace

KernelPages::KernelPages(const KernelAccess& access, FileId file)
    : access_(access),
      file_(file),
      threads_(access.loop, kMaxThreadCount),
      write_back_threads_(access.loop, kMaxWriteBackThreadCount) {}

Task<> KernelPages::Discard(Extent extent) {
  if (!may_be_cached()) co_return;
  const Promise<bool> done(access_.loop);
  discards_.Spawn(RunDiscard(extent, done, /*waits_for_write_back=*/false));
  co_await done.Wait();
}

Task<> KernelPages::DiscardOutdated(Extent extent) {
  if (extent.size == 0 || !may_be_cached()) co_return co_await Discard(extent);
  std::vector<Promise<bool>> parts;
  std::uint64_t offset = extent.offset;
  const auto discard_up_to = [&](std::uint64_t end, bool waits_for_write_back) {
    end = std::min(end, extent.end());
    if (end <= offset) return;
    discards_.Spawn(
        RunDiscard({offset, end - offset}, parts.emplace_back(access_.loop), waits_for_write_back));
    offset = end;
  };
  for (const auto& [start, end] : write_back_ends_) {
    if (end <= offset) continue;
    discard_up_to(start, false);
    discard_up_to(end, true);
  }
  discard_up_to(extent.end(), false);
  for (const Promise<bool>& part : parts) co_await part.Wait();
}

Task<> KernelPages::RunDiscard(Extent extent, Promise<bool> done, bool waits_for_write_back) {
  Semaphore& threads = waits_for_write_back ? write_back_threads_ : threads_;
  const Semaphore::Permit permit = co_await threads.Acquire();
  const std::uint64_t read_count = read_count_;
  const auto discard = [inode = KernelInode(access_.connection, file_), &loop = access_.loop,
                        extent, done, waits_for_write_back] {
    if (waits_for_write_back) loop.Post([done] { done.Set(true); });
    return inode.DiscardPages(extent.offset, extent.size);
  };
  co_await RunOnExecutor(access_.loop, access_.executor, discard);
  if (extent == Extent{}) discarded_read_count_ = std::max(discarded_read_count_, read_count);
  done.Set(true);
}

}  // namespace stripeflow::mount
