#include "meta/events/event_sorter.h"

namespace stripeflow::meta {
namespace {

constexpr std::size_t kMaxEventCount = 1024;
// etcd refuses large requests, and a truncate's event grows with the number of the file's servers.
constexpr std::size_t kMaxByteCount = 512 * kKiB;
// Fewer events wait for the periodic call, since a transaction costs more than their reads.
constexpr std::size_t kMinBurstByteCount = 64 * kKiB;
// Further events are left to SortAbandonedEvents.
constexpr std::size_t kMaxOwnByteCount = 16 * kMiB;

bool IsEvent(const Put& put) { return put.key.starts_with(kNewEvents.prefix); }

std::size_t GetSize(const KeyValue& event) {
  return sizeof(event) + event.key.size() + event.value.size();
}

}  // namespace

Task<Result<TransactionResult>> EventSorter::Execute(Transaction transaction) {
  return std::ranges::any_of(transaction.puts, IsEvent) ? WriteEvents(std::move(transaction))
                                                        : store_.Execute(std::move(transaction));
}

Task<Result<TransactionResult>> EventSorter::WriteEvents(Transaction transaction) {
  std::vector<Put> events;
  std::ranges::copy_if(transaction.puts, std::back_inserter(events), IsEvent);
  Result<TransactionResult> result = co_await store_.Execute(std::move(transaction));
  if (!result.ok() || !result->is_applied || own_byte_count_ >= kMaxOwnByteCount) co_return result;
  for (Put& event : events) {
    own_events_.push_back({std::move(event.key), std::move(event.value), result->revision});
    own_byte_count_ += GetSize(own_events_.back());
  }
  // The periodic call makes up for a failure, and reports one that lasts.
  if (own_byte_count_ >= kMinBurstByteCount && worker_.size() == 0)
    worker_.Spawn(SortOwnEvents(kMinBurstByteCount), [](const Status& /*status*/) {});
  co_return result;
}

Task<Status> EventSorter::SortEvents() {
  // A running worker may never end, and sorts the oldest events first.
  if (worker_.size() == 0) SF_CO_RETURN_IF_ERROR(co_await SortOwnEvents(0));
  co_return co_await SortAbandonedEvents();
}

Task<Status> EventSorter::SortOwnEvents(std::size_t min_byte_count) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  while (!own_events_.empty() && own_byte_count_ >= min_byte_count) {
    SF_CO_RETURN_IF_ERROR(co_await SortFirstEvents(own_events_, own_byte_count_));
    min_byte_count = kMinBurstByteCount;
  }
  co_return Status();
}

Task<Status> EventSorter::SortAbandonedEvents() {
  const Revision max_revision = previous_revision_;
  for (std::size_t limit = kMaxEventCount;;) {
    const Transaction read{.reads = {kNewEvents.GetRange(0, std::min(limit, get_max_count_()))}};
    SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await store_.Execute(read));
    previous_revision_ = result.revision;
    std::deque<KeyValue> events;
    std::size_t byte_count = 0;
    for (KeyValue& event : result.ranges[0].entries) {
      if (event.revision > max_revision) continue;
      byte_count += GetSize(event);
      events.push_back(std::move(event));
    }
    if (events.empty()) co_return Status();
    const std::size_t event_count = events.size();
    SF_CO_ASSIGN_OR_RETURN(const bool is_applied, co_await SortFirstEvents(events, byte_count));
    // After a conflict, another service is doing the same work.
    if (!is_applied || (events.empty() && !result.ranges[0].has_more)) co_return Status();
    limit = events.empty() ? kMaxEventCount : 2 * (event_count - events.size());
  }
}

Task<Result<bool>> EventSorter::SortFirstEvents(std::deque<KeyValue>& events,
                                                std::size_t& byte_count) {
  const std::size_t max_count = std::min(kMaxEventCount, get_max_count_());
  const std::size_t initial_byte_count = byte_count;
  Transaction write;
  for (; !events.empty() && write.puts.size() < max_count &&
         initial_byte_count - byte_count < kMaxByteCount;
       events.pop_front()) {
    KeyValue& event = events.front();
    byte_count -= GetSize(event);
    write.puts.push_back(
        {kEvents.GetKey(event.revision, kNewEvents.ParseId(event.key)), std::move(event.value)});
    write.comparisons.push_back({event.key, event.revision});
    write.deletions.push_back({std::move(event.key)});
  }
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await store_.Execute(std::move(write)));
  co_return result.is_applied;
}

}  // namespace stripeflow::meta
