#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <span>
#include <vector>

#include "base/async.h"
#include "protocol/layout.h"
#include "stripeflow/types.h"

namespace stripeflow::client {

// Orders the overlapping writes of one client. A write asks a home for a version only after every
// earlier overlapping write has all its versions from that home, so other homes never delay it.
class WriteOrder {
 public:
  // Registers one write for as long as it exists.
  class Entry {
   public:
    // `extents` are normalized and outlive the entry. `share_sizes` has the write's byte count for
    // each stripe index.
    Entry(WriteOrder& order, FileId file, std::span<const WriteExtent> extents,
          std::vector<std::uint64_t> share_sizes);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    Task<> WaitForPredecessors(std::uint32_t stripe_index);
    // Records that `size` more bytes of this write have their version.
    void AddVersionedBytes(std::uint32_t stripe_index, std::uint64_t size);

   private:
    Entry* FindPredecessor(std::uint32_t stripe_index) const;

    WriteOrder& order_;
    FileId file_;
    std::list<Entry*>& entries_;
    std::list<Entry*>::iterator position_;
    std::span<const WriteExtent> extents_;
    std::vector<std::uint64_t> unversioned_sizes_;
    Condition changed_;
  };

  explicit WriteOrder(EventLoop& loop) : loop_(loop) {}

 private:
  EventLoop& loop_;
  std::map<FileId, std::list<Entry*>> entries_by_file_;
};

}  // namespace stripeflow::client
