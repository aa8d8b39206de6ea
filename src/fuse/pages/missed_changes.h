#pragma once

#include <memory>
#include <set>

#include "fuse/cluster_link.h"

namespace stripeflow::mount {

class FileNode;

// Another host's change does not wait for a mount that is paused or cut off, whose pages then have
// old bytes. A store of such a byte's old value does not differ from its copy, and so is not
// written back. This class compares the pages that may have such stores with the file, and records
// a FileNode::store_failure (journal/bugs/stalled-mount-loses-mapped-stores.md).
class MissedChanges {
 public:
  using Token = std::shared_ptr<const void>;

  MissedChanges(ClusterLink& link, FileNode& node)
      : link_(link), node_(node), check_ended_(link.loop()) {}

  // A long interval between two calls counts as a pause. They count from StartPolls on.
  void RecordPoll();
  void StartPolls() { poll_time_ = std::min(poll_time_, link_.loop().Now()); }
  void StopPolls() { poll_time_ = TimePoint::max(); }
  // Hold the result while all pages are dropped because a server is silent.
  Token BeginSilence();
  // Hold the result while a notice is handled. It is null unless the writer may not be waiting.
  Token BeginNotice();
  // Whether the pages may lack a change that has returned.
  bool IsPossible() const;

  // Await it before the write-back of `pages`, which fails with the result. It waits for no server
  // unless they have changes.
  Task<Status> CheckWriteBack(WriteExtent pages);
  // Await it before this mount changes `extent`, whose size of 0 stands for the rest of the file.
  Task<> WaitForChecks(Extent extent);

 private:
  Task<> CheckUnchangedPages(std::uint64_t offset, ByteVector copies);
  // Returns only the failure of the read.
  Task<Status> ComparePages(WriteExtent pages, ByteView copies);

  ClusterLink& link_;
  FileNode& node_;
  TimePoint poll_time_ = TimePoint::max();
  TimePoint pause_expiry_ = TimePoint::min();
  std::size_t silence_count_ = 0;
  std::size_t notice_count_ = 0;
  std::multiset<std::uint64_t> checked_offsets_;  // Of the pages in CheckUnchangedPages.
  Condition check_ended_;
  TaskScope checks_;
};

}  // namespace stripeflow::mount
