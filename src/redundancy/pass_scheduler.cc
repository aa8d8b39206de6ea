#include "redundancy/pass_scheduler.h"

#include <cmath>

#include "redundancy/extents.h"

namespace stripeflow {
namespace {

// At the full share, if the server set is smaller.
constexpr std::size_t kMinSlotCount = 8;
// In regions. A wider request reserves its scope while it waits, or narrow ones would starve it.
// Narrow ones do not, since a chain of adjacent ones would then run one at a time.
constexpr std::uint64_t kMaxNarrowSize = 4;

}  // namespace

struct PassScheduler::Entry {
  std::uint64_t number = 0;
  Extent scope;
  // A pass without the unresponsive servers waits for no pass that waits for them.
  bool is_partial = false;
  double share = 0;  // The highest of the requests that wait for it.
  Condition removed;
  Status status;
  bool is_locked = false;
  bool is_listed = false;
};

PassScheduler::Ticket::Ticket(PassScheduler& scheduler, const ReconcileRequest& request,
                              Extent scope)
    : scheduler_(scheduler),
      file_(request.file),
      entry_(std::make_shared<Entry>(
          Entry{++scheduler.ticket_count_, scope, !request.unresponsive_servers.empty(),
                request.GetShare(), Condition(scheduler.context_.loop)})),
      slots_(scheduler.slots_[request.is_repair ? 1 : 0]) {
  entry_->is_listed = scope.size > kMaxNarrowSize * GetRegionSize(scheduler.context_);
  if (entry_->is_listed) scheduler_.entries_.emplace(file_, entry_);
}

PassScheduler::Ticket::~Ticket() {
  if (slot_) {
    (*slot_)->end_time = scheduler_.context_.loop.Now();
    scheduler_.slot_released_.NotifyAll();
  }
  if (!entry_->is_listed) return;
  auto listed = scheduler_.entries_.lower_bound(file_);
  while (listed->second != entry_) ++listed;
  scheduler_.entries_.erase(listed);
  entry_->removed.NotifyAll();
}

std::shared_ptr<PassScheduler::Entry> PassScheduler::Ticket::FindConflict() const {
  for (auto [next, end] = scheduler_.entries_.equal_range(file_); next != end; ++next) {
    const Entry& other = *next->second;
    if (HaveCommonBytes(other.scope, entry_->scope) && (other.is_partial || !entry_->is_partial) &&
        (other.is_locked ||
         (other.number < entry_->number && other.is_partial == entry_->is_partial))) {
      return next->second;
    }
  }
  return nullptr;
}

Status PassScheduler::Ticket::Finish(Status status) { return entry_->status = std::move(status); }

Task<Result<bool>> PassScheduler::Ticket::TryLock() {
  if (const std::shared_ptr<Entry> conflict = FindConflict()) {
    conflict->share = std::max(conflict->share, entry_->share);
    co_await conflict->removed.Wait();
    SF_CO_RETURN_IF_ERROR(conflict->status);
    co_return false;
  }
  entry_->is_locked = true;
  if (!std::exchange(entry_->is_listed, true)) scheduler_.entries_.emplace(file_, entry_);
  co_return true;
}

Task<> PassScheduler::Ticket::WaitForSlot(std::size_t server_count) {
  if (entry_->is_partial) co_return;
  EventLoop& loop = scheduler_.context_.loop;
  const auto is_free = [&loop](const Slot& slot, double share) {
    return slot.end_time &&
           loop.Now() >= Throttle::GetResumeTime(slot.start_time, *slot.end_time, share);
  };
  while (true) {
    slots_.remove_if([&](const Slot& slot) { return is_free(slot, Throttle::kMinShare); });
    const double share = scheduler_.context_.throttle.GetShare(entry_->share);
    const auto occupied_count =
        std::ranges::count_if(slots_, [&](const Slot& slot) { return !is_free(slot, share); });
    if (occupied_count < std::ceil(share * std::max(kMinSlotCount, server_count))) break;
    co_await scheduler_.slot_released_.WaitUntil(loop.Now() + Throttle::kCheckInterval);
  }
  slot_ = slots_.insert(slots_.end(), Slot{loop.Now()});
}

}  // namespace stripeflow
