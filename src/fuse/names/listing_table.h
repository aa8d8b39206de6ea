#pragma once

#include <sys/types.h>

#include <deque>
#include <map>
#include <mutex>
#include <unordered_map>

#include "client/engine.h"
#include "protocol/meta_namespace_messages.h"

namespace stripeflow::mount {

// Finds the threads that stat the files which they have listed, predicts their next files, and
// keeps the leased sizes of those (journal/listings.md). Thread-safe.
class ListingTable {
 public:
  static constexpr std::size_t kMaxPrefetchCount = 128;

  // `is_first_page` discards the thread's earlier listing of `directory`.
  void AddPage(pid_t thread_id, FileId directory, const std::vector<DirectoryEntry>& entries,
               bool is_first_page, TimePoint now);
  // Call it for a getattr request by path. Returns the names in the file's directory to prefetch.
  std::vector<std::string> RecordStat(pid_t thread_id, const FileInfo& file, TimePoint now);
  // An open needs a size watch instead of a lease, and a write would wait for the lease.
  void RecordOpen(pid_t thread_id, const FileInfo& file, bool can_write);

  void SaveSize(FileId file, const LeasedSize& size);
  // `file` is from a lookup of the current system call.
  std::optional<LeasedSize> TakeSize(const FileInfo& file, TimePoint now);

  void RemoveExpired(TimePoint now);

 private:
  struct Listing {
    // The files after `last_file`, in the order in which the thread is expected to stat them.
    std::deque<std::pair<FileId, std::string>> files;
    std::size_t prefetched_count = 0;  // Of the first ones.
    bool may_be_sorted = false;        // The thread has yet to show whether it sorts them by id.
    bool is_disabled = false;
    FileId last_file = 0;
    bool is_last_stat_repeated = false;
    std::size_t stat_count = 0;
    TimePoint use_time;
    Duration interval{};  // A moving average, between the stats of two files.

    // Removes the files up to `id`, if it is among the next ones.
    bool AdvanceTo(FileId id);
  };

  std::mutex mutex_;
  std::map<std::pair<pid_t, FileId>, Listing> listings_;
  std::size_t file_count_ = 0;  // Over all listings. RemoveExpired corrects it.
  std::unordered_map<FileId, LeasedSize> sizes_;
};

}  // namespace stripeflow::mount
