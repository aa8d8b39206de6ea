#include "fuse/pages/backing_file.h"

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/pages/page_drops.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kMinDeadlockDelay = 1ms;
constexpr Duration kMaxDeadlockDelay = 100ms;

Extent IntersectExtents(Extent first, Extent second) {
  const std::uint64_t offset = std::max(first.offset, second.offset);
  return {offset, std::max(offset, std::min(first.end(), second.end())) - offset};
}

}  // namespace

BackingFile::BackingFile(const KernelAccess& front, FileId file, const std::uint64_t& file_size)
    : front_(front),
      access_{front.loop, front.executor,
              front.connection.backing != nullptr ? front.connection.backing->connection()
                                                  : front.connection},
      file_(file),
      file_size_(file_size),
      pages_(access_, file),
      kernel_size_(access_, file, file_size, pages_),
      attach_mutex_(front.loop, 1),
      state_changed_(front.loop) {}

Task<Status> BackingFile::Attach() {
  if (front_.connection.backing == nullptr) co_return Status();
  const Semaphore::Permit permit = co_await attach_mutex_.Acquire();
  if (is_attached()) co_return Status();
  const auto register_file = [connection = front_.connection.backing, file = file_] {
    return connection->RegisterFile(file);
  };
  SF_CO_ASSIGN_OR_RETURN(BackingId id,
                         co_await RunOnExecutor(access_.loop, access_.executor, register_file));
  co_await kernel_size_.InflateUnknownInode();
  id_ = std::move(id);
  co_return Status();
}

void BackingFile::Detach() {
  id_.reset();
  is_mapped_ = has_front_pages_ = false;
  pages_.RecordLastClose();
  kernel_size_.RecordLastClose();
}

Task<> BackingFile::ExpectOpen(pid_t thread_id, std::uint64_t handle_id) {
  // All threads outside the mount's PID namespace have the same id.
  while (is_attached() && !expected_opens_.emplace(thread_id, handle_id).second)
    co_await state_changed_.Wait();
}

std::uint64_t BackingFile::FindExpectedOpen(pid_t thread_id) const {
  const auto entry = expected_opens_.find(thread_id);
  return entry != expected_opens_.end() ? entry->second : 0;
}

void BackingFile::RemoveExpectedOpen(std::uint64_t handle_id) {
  if (std::erase_if(expected_opens_,
                    [&](const auto& entry) { return entry.second == handle_id; }) != 0)
    state_changed_.NotifyAll();
}

void BackingFile::RecordPageRead() {
  is_mapped_ = true;
  pages_.RecordRead();
  pages_.RecordWritablePages();
}

bool BackingFile::NeedsSizeUpdates() const {
  return is_mapped_ || MayEndEarly() || (is_attached() && file_size_ >= kInflationStep);
}

Task<> BackingFile::RaiseSize() {
  if (NeedsSizeUpdates()) co_await kernel_size_.RaiseSize();
}

Task<> BackingFile::CorrectSize() {
  if (NeedsSizeUpdates()) co_await kernel_size_.CorrectSize();
}

Task<> BackingFile::WriteBack(Extent extent) {
  const auto write_back = [inode = KernelInode(access_.connection, file_), extent] {
    // Only the second works at the host's thread limit.
    return inode.WriteBackPages(extent) || inode.DiscardPages(extent.offset, extent.size);
  };
  co_await RunOnExecutor(access_.loop, access_.executor, write_back);
}

Task<> BackingFile::Truncate(std::uint64_t size) {
  const auto truncate = [&]() -> Task<> {
    co_await CorrectSize();
    co_await pages_.Discard({size, 0});
  };
  // A read of the front inode's last page waits for the truncate's reply.
  co_await RunFrontWait({0, UINT64_MAX}, truncate());
}

Task<> BackingFile::DiscardOtherPages(Extent extent, bool is_backing_read) {
  has_front_pages_ |= !is_backing_read;
  if (!is_mapped_ || !has_front_pages_) co_return;
  Task<> discard = is_backing_read ? DiscardFrontPages(extent)
                                   : RunFrontWait(extent, DiscardPages(access_, {extent}));
  co_await discard;
}

Task<> BackingFile::DiscardPages(KernelAccess access, std::vector<Extent> extents) const {
  const auto discard = [inode = KernelInode(access.connection, file_), file = file_, extents] {
    return RunPageDrop(file, [&] {
      for (const Extent extent : extents) inode.DiscardPages(extent.offset, extent.size);
      return true;
    });
  };
  co_await RunOnExecutor(access.loop, access.executor, discard);
}

Task<> BackingFile::RunFrontWait(Extent extent, Task<> task) {
  const auto wait = front_waits_.insert(front_waits_.end(), {extent, kMinDeadlockDelay});
  const ScopeExit end_wait([&] {
    front_waits_.erase(wait);
    state_changed_.NotifyAll();
  });
  state_changed_.NotifyAll();
  co_await task;
  for (; !wait->discards.empty(); wait->discards.pop_front()) {
    Task<>& discard = wait->discards.front();
    co_await discard;
  }
}

std::vector<Extent> BackingFile::SubtractFrontWaits(Extent extent, Duration elapsed_time) const {
  std::vector<Extent> parts = {extent};
  for (const FrontWait& wait : front_waits_) {
    if (elapsed_time < wait.deadlock_delay) continue;
    const std::uint64_t end = wait.extent.end();
    for (const Extent part : std::exchange(parts, {})) {
      for (const Extent side : {Extent{0, wait.extent.offset}, Extent{end, UINT64_MAX - end}}) {
        if (const Extent rest = IntersectExtents(part, side); rest.size != 0) parts.push_back(rest);
      }
    }
  }
  return parts;
}

Task<> BackingFile::DiscardFrontPages(Extent extent) {
  const TimePoint start_time = access_.loop.Now();
  std::optional<std::vector<Extent>> started_parts;
  bool is_discarded = false;
  const auto discard = [&]() -> Task<> {
    co_await DiscardPages(front_, *started_parts);
    is_discarded = true;
    state_changed_.NotifyAll();
  };
  TaskScope scope;
  Duration elapsed_time{};
  while (true) {
    elapsed_time = access_.loop.Now() - start_time;
    std::vector<Extent> parts = SubtractFrontWaits(extent, elapsed_time);
    if (parts != started_parts) {
      scope.CancelAll();
      started_parts = std::move(parts);
      is_discarded = false;
      scope.Spawn(discard());
    }
    if (is_discarded) break;
    co_await state_changed_.WaitUntil(access_.loop.Now() +
                                      std::max(elapsed_time, kMinDeadlockDelay));
  }
  // These pages are locked, so each discard takes effect after this read's reply.
  for (FrontWait& wait : front_waits_) {
    const Extent common = IntersectExtents(extent, wait.extent);
    if (common.size == 0 || elapsed_time < wait.deadlock_delay) continue;
    wait.discards.emplace_back(DiscardPages(access_, {common})).Start();
    wait.deadlock_delay = std::min(2 * wait.deadlock_delay, kMaxDeadlockDelay);
  }
}

}  // namespace stripeflow::mount
