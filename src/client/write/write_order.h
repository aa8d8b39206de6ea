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

// Orders the overlapping writes of one client. A write asks a home for a version only after every
// earlier overlapping write has all its versions from that home, so other homes never delay it.
class WriteOrder {
  struct FileWrites;

 public:
  // Registers one write for as long as it exists.
  class Entry {
   public:
    // `extents` are normalized and outlive the entry. `share_sizes` has the write's byte count for
    // each stripe index.
    Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
          std::vector<std::uint64_t> share_sizes, bool is_append = false);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // For a write that has taken its versions earlier.
    void SetStartTime(TimePoint start_time);
    Task<> WaitForPredecessors(std::uint32_t stripe_index);
    // Records that `size` more bytes of this write have their version.
    void AddVersionedBytes(std::uint32_t stripe_index, std::uint64_t size);
    // Whether a server may have lost an announcement from after the start of this write.
    bool may_have_missed_appends() const { return may_have_missed_appends_; }
    bool has_seen_replacement() const { return replaced_span_.size != 0; }
    void MarkAllAppended() { appended_span_ = {0, kMaxFileSize}; }
    // For a buffered write to which the replacements so far have given way.
    void IgnoreReplacements() { replaced_span_ = {}; }
    // Call it once the write needs no repetition. Earlier writes then never repeat its bytes.
    void MarkSucceeded();
    // Returns the parts of this write that appends may have replaced, less those of this client's
    // later writes that have succeeded or are in progress.
    std::vector<WriteExtent> ListAppendedParts() const;

   private:
    friend class WriteOrder;

    // Returns the first earlier, overlapping write for which `is_match` holds, or null.
    template <typename Predicate>
    Entry* FindOverlappedWrite(Predicate is_match) const;
    Entry* FindPredecessor(std::uint32_t stripe_index) const;
    void AddExtentsTo(std::map<std::uint64_t, std::uint64_t>& ends_by_offset) const;

    WriteOrder& order_;
    FileId file_;
    FileWrites& writes_;
    std::multimap<std::uint64_t, Entry*>::iterator position_;
    std::uint64_t sequence_;
    std::span<const WriteExtent> extents_;
    std::vector<std::uint64_t> unversioned_sizes_;
    Condition changed_;
    TimePoint start_time_;
    bool is_append_;
    bool may_have_missed_appends_ = false;
    Extent appended_span_;
    Extent replaced_span_;  // See AppendAnnouncement::is_replacement.
    std::map<std::uint64_t, std::uint64_t> later_ends_by_offset_;  // Of later, successful writes.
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
