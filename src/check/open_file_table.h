#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "check/call.h"

namespace stripeflow::check {

// The files that the threads of one worker process share. Thread-safe.
template <typename OpenFile>
class OpenFileTable {
 public:
  // Returns the shared file of `call.path`, or with `call.reopens` a new one. `open_file` returns
  // Result<OpenFile>, and may run on several threads at once.
  template <typename OpenFunction>
  Result<std::shared_ptr<OpenFile>> GetFile(const Call& call, OpenFunction open_file) {
    std::unique_lock lock(mutex_);
    const auto entry = files_.find(call.path);
    if (entry != files_.end() && !call.reopens) return entry->second;
    lock.unlock();
    SF_ASSIGN_OR_RETURN(OpenFile opened_file, open_file());
    auto file = std::make_shared<OpenFile>(std::move(opened_file));
    lock.lock();
    if (!call.reopens) files_.emplace(call.path, file);
    return file;
  }

  // Makes the next call open `call.path` again if `error_code` requires that.
  void NoteResult(const Call& call, int error_code) {
    if (!IsMigrationError(error_code)) return;
    const std::lock_guard lock(mutex_);
    files_.erase(call.path);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<OpenFile>> files_;
};

}  // namespace stripeflow::check
