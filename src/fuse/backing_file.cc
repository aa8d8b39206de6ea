#include "fuse/backing_file.h"

#include <algorithm>

#include "base/run_on_executor.h"
#include "base/scope_exit.h"
#include "fuse/page_drops.h"

namespace stripeflow::mount {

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

auto BackingFile::BeginFrontWait(Extent extent) {
  state_changed_.NotifyAll();
  return ScopeExit([this, entry = front_waits_.insert(front_waits_.end(), extent)] {
    front_waits_.erase(entry);
  });
}

Task<> BackingFile::Truncate(std::uint64_t size) {
  // A read of the front inode's last page waits for the truncate's reply.
  const auto wait = BeginFrontWait({0, UINT64_MAX});
  co_await CorrectSize();
  co_await pages_.Discard({size, 0});
}

Task<> BackingFile::DiscardOtherPages(Extent extent, bool is_backing_read) {
  has_front_pages_ |= !is_backing_read;
  if (!is_mapped_ || !has_front_pages_) co_return;
  const KernelInode other((is_backing_read ? front_ : access_).connection, file_);
  Task<bool> discard = RunOnExecutor(access_.loop, access_.executor, [other, extent] {
    const PageDrop drop;
    drop.WaitForReplies();
    return other.DiscardPages(extent.offset, extent.size);
  });
  if (!is_backing_read) {
    const auto wait = BeginFrontWait(extent);
    co_await discard;
    co_return;
  }
  bool is_discarded = false;
  TaskScope scope;
  scope.Spawn(std::move(discard), [&](bool /*has_inode*/) {
    is_discarded = true;
    state_changed_.NotifyAll();
  });
  const auto overlaps = [&](Extent wait) {
    return wait.offset < extent.end() && extent.offset < wait.end();
  };
  while (!is_discarded && std::ranges::none_of(front_waits_, overlaps))
    co_await state_changed_.Wait();
}

}  // namespace stripeflow::mount
