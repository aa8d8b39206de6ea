#include "store/io/read_cache.h"

#include <algorithm>

namespace stripeflow {
namespace {

// Delivered slots are kept, for data that many clients read, up to this fraction of the cache.
constexpr std::size_t kDeliveredDivisor = 8;
// A batch header and padding are never read, so this much may remain of a delivered slot.
constexpr std::uint32_t kMaxUnreadSize = 2 * kBlockSize;

}  // namespace

ReadCache::Slot* ReadCache::FindFirst(LogOffset position) const {
  auto next = index_.upper_bound(position);
  if (next != index_.begin()) {
    Slot* previous = std::prev(next)->second;
    if (previous->start.generation == position.generation && previous->end() > position.offset) {
      return previous;
    }
  }
  return next != index_.end() && next->first.generation == position.generation ? next->second
                                                                               : nullptr;
}

std::uint32_t ReadCache::FindPreviousEnd(LogOffset position) const {
  const auto next = index_.lower_bound(position);
  if (next == index_.begin()) return 0;
  const Slot& previous = *std::prev(next)->second;
  return previous.start.generation == position.generation ? previous.end() : 0;
}

ReadCache::Slot& ReadCache::Insert(std::uint32_t segment, LogOffset start, std::uint32_t size) {
  SF_CHECK(size <= slot_size_ && pinned_.size() < slot_count_);
  const bool is_full =
      pinned_.size() + reserved_.size() + prefetched_.size() + delivered_.size() == slot_count_;
  if (delivered_.size() > slot_count_ / kDeliveredDivisor) {
    Evict(delivered_.front());
  } else if (is_full) {
    Evict((!prefetched_.empty()  ? prefetched_
           : !delivered_.empty() ? delivered_
                                 : reserved_)
              .front());
  }
  Slot& slot = pinned_.emplace_back();
  slot.start = start;
  slot.segment = segment;
  slot.unread_size = slot.size = size;
  slot.buffer = TakeBuffer();
  slot.pin_count = 1;
  slot.list = &pinned_;
  slot.position = std::prev(pinned_.end());
  index_.emplace(start, &slot);
  return slot;
}

void ReadCache::EndReservations(TimePoint time) {
  while (!reserved_.empty() && reserved_.front().reservation_end <= time) {
    reserved_.front().reservation_end.reset();
    MoveTo(prefetched_, reserved_.front());
  }
}

std::byte* ReadCache::TakeBuffer() {
  if (free_buffers_.empty()) EvictObsoleteSlots();
  if (free_buffers_.empty()) {
    const std::size_t count = std::min(DivideRoundingUp(kHugePageSize, slot_size_), slot_count_);
    slabs_.push_back(BlockBuffer::AllocateOnHugePages(count * slot_size_));
    for (std::size_t index = count; index-- > 0;) {
      free_buffers_.push_back(slabs_.back().view().data() + index * slot_size_);
    }
  }
  std::byte* buffer = free_buffers_.back();
  free_buffers_.pop_back();
  return buffer;
}

void ReadCache::Evict(Slot& slot) {
  free_buffers_.push_back(slot.buffer);
  index_.erase(slot.start);
  slot.list->erase(slot.position);
}

void ReadCache::EvictObsoleteSlots() {
  for (std::list<Slot>* list : {&prefetched_, &delivered_}) {
    for (auto next = list->begin(); next != list->end();) {
      Slot& slot = *next++;
      if (is_obsolete_(slot)) Evict(slot);
    }
  }
}

void ReadCache::MoveTo(std::list<Slot>& list, Slot& slot) {
  list.splice(list.end(), *std::exchange(slot.list, &list), slot.position);
}

void ReadCache::FinishLoading(Slot& slot, const Status& status) {
  slot.is_loading = false;
  if (!status.ok()) Invalidate(slot);
  for (const auto& waiter : std::exchange(slot.waiters, {})) waiter(status);
  Unpin(slot);
}

void ReadCache::DropWaiters() {
  // Destroying a waiter can unpin slots, so it must wait until the iteration has ended.
  std::vector<decltype(Slot::waiters)> waiters;
  for (Slot& slot : pinned_) waiters.push_back(std::move(slot.waiters));
}

void ReadCache::Pin(Slot& slot) {
  if (slot.pin_count++ == 0) MoveTo(pinned_, slot);
}

void ReadCache::Unpin(Slot& slot) {
  if (--slot.pin_count > 0) return;
  if (!slot.is_indexed) {
    free_buffers_.push_back(slot.buffer);
    pinned_.erase(slot.position);
    return;
  }
  const bool is_delivered = slot.unread_size <= kMaxUnreadSize && slot.unread_size < slot.size;
  MoveTo(is_delivered ? delivered_ : slot.reservation_end ? reserved_ : prefetched_, slot);
}

void ReadCache::Invalidate(Slot& slot) {
  if (std::exchange(slot.is_indexed, false)) index_.erase(slot.start);
}

void ReadCache::Clear() {
  while (!reserved_.empty()) Evict(reserved_.front());
  while (!prefetched_.empty()) Evict(prefetched_.front());
  while (!delivered_.empty()) Evict(delivered_.front());
  if (!pinned_.empty()) return;
  free_buffers_.clear();
  slabs_.clear();
}

}  // namespace stripeflow
