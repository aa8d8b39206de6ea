#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "protocol/file_state.h"
#include "protocol/meta_types.h"

namespace stripeflow::mount {

// Of the latest of some buffered writes.
struct WriteOrigin {
  Revision truncate_revision = 0;  // The write follows at least the truncates up to it.
  std::int64_t time_ns = 0;
};

// The files that would lack a buffered write if this process died now. The table is in memory that
// later child processes share, so that one can mark those files. Thread-safe.
class UnfinishedWriteTable {
 public:
  class Entry {
   public:
    // Call it before the reply to each buffered write.
    void RecordWrite(FileId file, WriteOrigin origin);
    FileId file() const { return file_; }  // 0 without a write.
    WriteOrigin GetOrigin() const { return {truncate_revision_, time_ns_}; }

   private:
    friend class UnfinishedWriteTable;

    std::atomic<FileId> file_;
    std::atomic<Revision> truncate_revision_;
    std::atomic<std::int64_t> time_ns_;
  };
  using EntryPtr = std::shared_ptr<Entry>;

  // The table of this process, or of its parent if that has called this before the fork.
  static UnfinishedWriteTable& Get();

  // Returns null if the table is full. The entry is removed with its last reference.
  EntryPtr AddEntry();
  std::span<const Entry> entries() const { return entries_; }

 private:
  UnfinishedWriteTable();

  std::span<Entry> entries_;
  std::mutex mutex_;
  std::size_t next_index_ = 0;  // The entries from there on were never used.
  std::vector<Entry*> free_entries_;
};

}  // namespace stripeflow::mount
