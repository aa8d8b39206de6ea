#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/async.h"
#include "protocol/data_messages.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::client {

// Orders the overlapping writes of one client. A write asks for versions only after every earlier
// overlapping write has returned, since that one may have to repeat its bytes with new versions.
class WriteOrder {
  struct FileWrites;

 public:
  // Registers one write for as long as it exists.
  class Entry {
   public:
    // `extents` are normalized and outlive the entry.
    Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
          bool is_append = false);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // For a write that has taken its versions earlier.
    void SetStartTime(TimePoint start_time);
    // Returns when no earlier, overlapping entry exists.
    Task<> WaitForPredecessors() const;
    // Whether a server may have lost an announcement from after the start of this write.
    bool may_have_missed_appends() const { return may_have_missed_appends_; }
    bool has_seen_replacement() const { return replaced_span_.size != 0; }
    void MarkAllAppended() { appended_span_ = {0, kMaxFileSize}; }
    // For a buffered write to which the replacements so far have given way.
    void IgnoreReplacements() { replaced_span_ = {}; }
    // Returns the parts of this write that appends may have replaced.
    std::vector<WriteExtent> ListAppendedParts() const;

   private:
    friend class WriteOrder;

    // Returns an earlier, overlapping entry, or null.
    Entry* FindPredecessor() const;

    WriteOrder& order_;
    FileId file_;
    FileWrites& writes_;
    std::multimap<std::uint64_t, Entry*>::iterator position_;
    std::uint64_t sequence_;
    std::span<const WriteExtent> extents_;
    Condition ended_;
    TimePoint start_time_;
    bool is_append_;
    bool may_have_missed_appends_ = false;
    Extent appended_span_;
    Extent replaced_span_;  // See AppendAnnouncement::is_replacement.
  };

  explicit WriteOrder(EventLoop& loop);

  // Identifies this client's announcements.
  std::uint64_t client_id() const { return client_id_; }
  // Call it with each WriteAck of `file`.
  void RecordAppends(FileId file, const AppendHistory& appends);

 private:
  struct FileWrites {
    std::multimap<std::uint64_t, Entry*> entries_by_offset;
    std::uint64_t max_span_size = 0;  // From the first byte of an entry to its last.
    std::uint64_t last_sequence = 0;
    TimePoint min_start_time = TimePoint::max();
  };

  EventLoop& loop_;
  std::uint64_t client_id_ = 0;
  std::map<FileId, FileWrites> writes_by_file_;
};

}  // namespace stripeflow::client
