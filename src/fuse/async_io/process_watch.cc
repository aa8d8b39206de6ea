#include "fuse/async_io/process_watch.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "fuse/callers/caller.h"
#include "fuse/detached_thread.h"
#include "mount_protocol/system_call.h"

namespace stripeflow::mount {
namespace {

// `directory` is a thread's directory of descriptors.
bool HasEntry(const FileDescriptor& directory) {
  constexpr off_t kFirstEntryIndex = 2;  // After "." and "..".
  std::array<char, 32> entry{};
  return ::lseek(directory.get(), kFirstEntryIndex, SEEK_SET) == kFirstEntryIndex &&
         ::getdents64(directory.get(), entry.data(), entry.size()) > 0;
}

FileDescriptor OpenDirectory(int parent, const std::string& path) {
  return FileDescriptor(::openat(parent, path.c_str(), O_RDONLY | O_CLOEXEC));
}

}  // namespace

ProcessWatch::ProcessWatch(pid_t process_id)
    : process_id_(process_id),
      descriptor_directory_(OpenDirectory(AT_FDCWD, fmt::format("/proc/{}/fd", process_id))) {}

bool ProcessWatch::HasDescriptors() const {
  const std::scoped_lock lock(mutex_);
  if (HasEntry(descriptor_directory_)) return true;
  // The main thread can exit before the others.
  std::error_code error;
  return std::ranges::any_of(ListNumbers(fmt::format("/proc/{}/task", process_id_), error),
                             [this](pid_t thread_id) {
                               const std::string path = fmt::format("../task/{}/fd", thread_id);
                               return HasEntry(OpenDirectory(descriptor_directory_.get(), path));
                             });
}

bool ProcessWatch::CheckEnd() {
  if (has_ended_ || !HasDescriptors()) return has_ended_ = true;
  if (is_checking_.exchange(true)) return false;
  const bool has_started = StartDetachedThread([self = shared_from_this()] {
    if (IsProcessEnding(self->process_id_)) self->has_ended_ = true;
    // The process's other requests need no thread of their own.
    std::this_thread::sleep_for(kInterruptPollInterval / 2);
    self->is_checking_ = false;
  });
  if (!has_started) is_checking_ = false;
  return false;
}

std::shared_ptr<ProcessWatch> ProcessWatchTable::Find(pid_t thread_id, std::uint64_t owner) {
  const std::pair key(thread_id, owner);
  std::unique_lock lock(mutex_);
  if (const auto entry = watches_.find(key); entry != watches_.end() && !entry->second->has_ended())
    return entry->second;
  lock.unlock();
  auto watch = std::make_shared<ProcessWatch>(ReadProcessId(thread_id));
  if (!watch->HasDescriptors()) return nullptr;
  lock.lock();
  return watches_[key] = std::move(watch);
}

void ProcessWatchTable::RemoveUnused() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(watches_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

}  // namespace stripeflow::mount
