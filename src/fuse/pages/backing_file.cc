#include "fuse/pages/backing_file.h"

#include "base/run_on_executor.h"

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

Task<Status> BackingFile::Attach(BackingId id) {
  if (front_.connection.backing == nullptr) co_return Status();
  const Semaphore::Permit permit = co_await attach_mutex_.Acquire();
  if (is_attached()) co_return Status();
  const auto register_file = [connection = front_.connection.backing, file = file_] {
    // An inode from before the last close has outdated pages.
    KernelInode(connection->connection(), file).DiscardPages(0);
    return connection->RegisterFile(file);
  };
  if (!id) {
    SF_CO_ASSIGN_OR_RETURN(id,
                           co_await RunOnExecutor(access_.loop, access_.executor, register_file));
  }
  co_await kernel_size_.InflateUnknownInode();
  id_ = std::move(id);
  co_return Status();
}

void BackingFile::Detach() {
  id_.reset();
  is_mapped_ = false;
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
}

bool BackingFile::NeedsSizeUpdates() const {
  return is_mapped_ || MayEndEarly() || (is_attached() && file_size_ >= kInflationStep);
}

Task<> BackingFile::RaiseSize() {
  if (NeedsSizeUpdates()) co_await kernel_size_.RaiseSize();
  co_await extension_handler_();
}

Task<> BackingFile::CorrectSize() {
  if (NeedsSizeUpdates()) co_await kernel_size_.CorrectSize();
  co_await extension_handler_();
}

Task<> BackingFile::WriteBack(Extent extent, Executor* executor) {
  const auto write_back = [inode = GetInode(), extent] { return inode.WriteBackPages(extent); };
  const bool has_run = co_await RunOnExecutor(
      access_.loop, executor != nullptr ? *executor : access_.executor, write_back);
  // Only this works at the host's thread limit.
  if (!has_run) co_await pages_.Discard(extent);
}

Task<> BackingFile::Truncate(std::uint64_t size) {
  co_await CorrectSize();
  co_await pages_.Discard({size, 0});
}

}  // namespace stripeflow::mount
