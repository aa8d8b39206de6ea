#include "redundancy/reconciler/pass_scheduler.h"

#include <cmath>

#include "base/scope_exit.h"
#include "redundancy/extents.h"

namespace stripeflow {
namespace {

// At the full share, if the server set is smaller.
constexpr std::size_t kMinSlotCount = 8;
// In regions. A wider request reserves its scope while it waits, or narrow ones would starve it.
// Narrow ones do so only after several waits, since a chain of adjacent ones would otherwise run
// one at a time.
constexpr std::uint64_t kMaxNarrowSize = 4;
constexpr int kMaxUnreservedWaitCount = 2;

}  // namespace

struct PassScheduler::Entry {
  // Repairs get their locks first, since data is unprotected until they end.
  bool Precedes(const Entry& other) const {
    return std::pair(!is_repair, number) < std::pair(!other.is_repair, other.number);
  }

  std::uint64_t number = 0;
  Extent scope;
  bool is_repair = false;
  double share = 0;  // The highest of the requests that wait for it.
  Condition removed;
  Condition slot_check_needed;
  Status status;
  bool is_locked = false;
  bool is_listed = false;
  bool blocks_repair = false;  // Then it does not wait for a slot.
};

PassScheduler::Ticket::Ticket(PassScheduler& scheduler, const ReconcileRequest& request,
                              Extent scope)
    : scheduler_(scheduler),
      file_(request.file),
      entry_(std::make_shared<Entry>(Entry{++scheduler.ticket_count_, scope, request.is_repair,
                                           request.GetShare(), Condition(scheduler.context_.loop),
                                           Condition(scheduler.context_.loop)})),
      pool_(scheduler.pools_[request.is_repair ? 1 : 0]) {
  if (scope.size > kMaxNarrowSize * GetRegionSize(scheduler.context_)) ReserveScope();
}

PassScheduler::Ticket::~Ticket() {
  if (slot_) {
    (*slot_)->end_time = scheduler_.context_.loop.Now();
    NotifyFirstWaiter();
  }
  if (!entry_->is_listed) return;
  auto listed = scheduler_.entries_.lower_bound(file_);
  while (listed->second != entry_) ++listed;
  scheduler_.entries_.erase(listed);
  entry_->removed.NotifyAll();
}

void PassScheduler::Ticket::ReserveScope() {
  if (!std::exchange(entry_->is_listed, true)) scheduler_.entries_.emplace(file_, entry_);
}

std::shared_ptr<PassScheduler::Entry> PassScheduler::Ticket::FindConflict() const {
  for (auto [next, end] = scheduler_.entries_.equal_range(file_); next != end; ++next) {
    const Entry& other = *next->second;
    if (HaveCommonBytes(other.scope, entry_->scope) &&
        (other.is_locked || other.Precedes(*entry_))) {
      return next->second;
    }
  }
  return nullptr;
}

Status PassScheduler::Ticket::Finish(Status status) { return entry_->status = std::move(status); }

Task<Result<bool>> PassScheduler::Ticket::TryLock() {
  const std::shared_ptr<Entry> conflict = FindConflict();
  if (!conflict) {
    entry_->is_locked = true;
    ReserveScope();
    co_return true;
  }
  const bool has_priority = entry_->is_repair && !conflict->is_repair;
  if (has_priority || ++wait_count_ > kMaxUnreservedWaitCount) ReserveScope();
  conflict->share = std::max(conflict->share, entry_->share);
  conflict->blocks_repair |= has_priority;
  if (has_priority) conflict->slot_check_needed.NotifyAll();
  co_await conflict->removed.Wait();
  if (!has_priority) SF_CO_RETURN_IF_ERROR(conflict->status);
  co_return false;
}

Task<> PassScheduler::Ticket::WaitForSlot(std::size_t server_count) {
  EventLoop& loop = scheduler_.context_.loop;
  const auto waiter = pool_.waiters.insert(pool_.waiters.end(), entry_.get());
  const ScopeExit leave_queue([&] {
    pool_.waiters.erase(waiter);
    NotifyFirstWaiter();
  });
  while (!entry_->blocks_repair) {
    const bool is_first = waiter == pool_.waiters.begin();
    if (is_first && HasFreeSlot(server_count)) break;
    const TimePoint deadline = is_first ? loop.Now() + Throttle::kCheckInterval : TimePoint::max();
    co_await entry_->slot_check_needed.WaitUntil(deadline);
  }
  slot_ = pool_.slots.insert(pool_.slots.end(), Slot{loop.Now()});
}

void PassScheduler::Ticket::NotifyFirstWaiter() {
  if (!pool_.waiters.empty()) pool_.waiters.front()->slot_check_needed.NotifyAll();
}

double PassScheduler::Ticket::MeasureShare() {
  // A pass mostly waits for round trips, so its duration does not show what it takes from clients.
  if (entry_->is_repair && scheduler_.disk_share_.MeasureLoad() != ClientLoad::kNeedsFewerCopies)
    return 1;
  // The first waiter inherits the highest share, so that it does not delay a more urgent request.
  return scheduler_.context_.throttle.GetShare(
      std::ranges::max(pool_.waiters, {}, &Entry::share)->share);
}

bool PassScheduler::Ticket::HasFreeSlot(std::size_t server_count) {
  const TimePoint now = scheduler_.context_.loop.Now();
  const auto is_free = [now](const Slot& slot, double share) {
    return slot.end_time && now >= Throttle::GetResumeTime(slot.start_time, *slot.end_time, share);
  };
  pool_.slots.remove_if([&](const Slot& slot) { return is_free(slot, Throttle::kMinShare); });
  const double share = MeasureShare();
  const auto occupied_count =
      std::ranges::count_if(pool_.slots, [&](const Slot& slot) { return !is_free(slot, share); });
  return occupied_count < std::ceil(share * std::max(kMinSlotCount, server_count));
}

}  // namespace stripeflow
