#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/function.h"
#include "base/result.h"
#include "store/io/block_buffer.h"

namespace stripeflow {

// An offset in one use of a segment. Keys sort in log order.
struct LogOffset {
  std::uint64_t generation = 0;
  std::uint32_t offset = 0;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const LogOffset&) const = default;
};

// Caches disjoint block ranges of the log in a bounded number of equal slots.
//
// A restart reads each byte once, so a slot whose bytes have been delivered is worth less than a
// prefetched one: such slots get only a small part of the cache. Unused prefetched slots do not
// displace them from that part. A slot that a reader is known to need is reserved, and goes last.
class ReadCache {
 public:
  struct Slot {
    LogOffset start;
    std::uint32_t segment = 0;
    std::uint32_t size = 0;
    // The bytes that no reader has asked for yet.
    std::uint32_t unread_size = 0;
    bool is_loading = true;
    // Of all of `bytes()`. The disk's thread may set both while the slot is loading.
    std::optional<std::uint32_t> crc;
    std::uint32_t hash = 0;
    // Until its bytes are delivered or this time has passed, the slot is reserved.
    std::optional<TimePoint> reservation_end;
    // Run when loading ends.
    std::vector<Function<void(const Status&)>> waiters;

    std::uint32_t end() const { return start.offset + size; }
    MutableByteView bytes() const { return {buffer, size}; }

   private:
    friend class ReadCache;
    std::byte* buffer = nullptr;
    std::size_t pin_count = 0;
    bool is_indexed = true;
    std::list<Slot>* list = nullptr;
    std::list<Slot>::iterator position;
  };

  // Insert reuses the slots that `is_obsolete` selects before it allocates memory.
  ReadCache(std::size_t slot_size, std::size_t slot_count, Function<bool(const Slot&)> is_obsolete)
      : slot_size_(slot_size), slot_count_(slot_count), is_obsolete_(std::move(is_obsolete)) {}

  std::size_t slot_size() const { return slot_size_; }
  std::size_t slot_count() const { return slot_count_; }
  std::size_t pinned_count() const { return pinned_.size(); }
  // Counts the slots that are pinned or reserved.
  std::size_t CountNeededSlots() const { return pinned_.size() + reserved_.size(); }
  // Ends the reservations whose `reservation_end` is at or before `time`.
  void EndReservations(TimePoint time);

  // The first slot of the same generation that ends after `position`, or null.
  Slot* FindFirst(LogOffset position) const;
  // The end of the last slot of the same generation that starts before `position`, or 0.
  std::uint32_t FindPreviousEnd(LogOffset position) const;
  // Adds a pinned, loading slot for a range that is not cached. Not all slots may be pinned.
  Slot& Insert(std::uint32_t segment, LogOffset start, std::uint32_t size);

  // Runs the waiters and releases the pin of Insert. After an error the slot is dropped.
  void FinishLoading(Slot& slot, const Status& status);
  // Destroys the waiters of all loading slots.
  void DropWaiters();

  void Pin(Slot& slot);
  void Unpin(Slot& slot);
  // Keeps later lookups from finding the pinned `slot`.
  void Invalidate(Slot& slot);
  // Drops all slots that are not pinned, and frees the memory if none is.
  void Clear();

 private:
  void MoveTo(std::list<Slot>& list, Slot& slot);
  void Evict(Slot& slot);
  void EvictObsoleteSlots();
  std::byte* TakeBuffer();

  const std::size_t slot_size_;
  const std::size_t slot_count_;
  Function<bool(const Slot&)> is_obsolete_;
  // Allocated on demand, each for several slots.
  std::vector<BlockBuffer> slabs_;
  std::vector<std::byte*> free_buffers_;
  std::map<LogOffset, Slot*> index_;
  // Each slot is in one list, the least recently used first.
  std::list<Slot> pinned_;
  std::list<Slot> reserved_;
  std::list<Slot> prefetched_;
  std::list<Slot> delivered_;
};

}  // namespace stripeflow
