#include "meta/events/event_compactor.h"

#include <map>

#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {
namespace {

constexpr std::uint32_t kPageEventCount = 1024;

// Takes events in the order of their revisions, and tells which ones a server no longer needs.
class EventFilter {
 public:
  void AddEvent(std::string key, const EventRecord& event) {
    DropReplacedTruncates(event.file, event.truncate);
    for (const FileDeletion& deletion : event.further_deletions)
      DropReplacedTruncates(deletion.file, std::nullopt);
    if (event.truncate) {
      truncates_[event.file].push_back(
          {std::move(key), event.truncate->size, event.truncate->hides_nothing});
      ++kept_count_;
    } else {
      dropped_.push_back({std::move(key)});
    }
  }

  // Each event precedes the one that has replaced it.
  std::vector<KeyRange> TakeDroppedKeys() { return std::exchange(dropped_, {}); }
  std::size_t kept_count() const { return kept_count_; }

 private:
  struct KeptTruncate {
    std::string key;
    std::uint64_t size = 0;
    bool hides_nothing = false;
  };

  // `truncate` is unset for a deletion.
  void DropReplacedTruncates(FileId file, const std::optional<Truncate>& truncate) {
    std::vector<KeptTruncate>& kept = truncates_[file];
    const auto is_replaced = [&](const KeptTruncate& earlier) {
      return !truncate || earlier.hides_nothing ||
             (!truncate->hides_nothing && earlier.size >= truncate->size);
    };
    while (!kept.empty() && is_replaced(kept.back())) {
      dropped_.push_back({std::move(kept.back().key)});
      kept.pop_back();
      --kept_count_;
    }
    if (kept.empty()) truncates_.erase(file);
  }

  std::map<FileId, std::vector<KeptTruncate>> truncates_;  // As in FileState.
  std::vector<KeyRange> dropped_;
  std::size_t kept_count_ = 0;
};

Task<Result<EmptyReply>> RaiseHorizon(Operation& operation, Revision horizon) {
  SF_CO_ASSIGN_OR_RETURN(const auto stored, co_await operation.Read<Revision>(kEventHorizonKey));
  if (stored.value < horizon) operation.Write(kEventHorizonKey, horizon);
  co_return EmptyReply();
}

}  // namespace

Task<Status> EventCompactor::Compact() {
  SF_CO_ASSIGN_OR_RETURN(const auto last,
                         co_await ReadValue<Marker>(runner_.store(), kLastEventKey));
  const Revision horizon = std::exchange(previous_revision_, last.revision);
  const KeyRange old_events{kEvents.GetKey(0), kEvents.GetKey(horizon + 1), 1};
  SF_CO_ASSIGN_OR_RETURN(const RangeResult first, co_await ReadRange(runner_.store(), old_events));
  kept_count_ = std::min<std::size_t>(kept_count_, first.total_count);
  if (first.total_count <= max_event_count_ + 2 * kept_count_) co_return Status();
  SF_CO_ASSIGN_OR_RETURN(kept_count_, co_await CompactThrough(horizon));
  co_return Status();
}

Task<Result<std::size_t>> EventCompactor::CompactThrough(Revision horizon) {
  auto raise = runner_.Run<EmptyReply>(
      [horizon](Operation& operation) { return RaiseHorizon(operation, horizon); });
  SF_CO_RETURN_IF_ERROR(co_await raise);
  EventFilter filter;
  KeyRange range{kEvents.GetKey(0), kEvents.GetKey(horizon + 1), kPageEventCount};
  RangePager pager;
  for (bool has_more = true; has_more;) {
    SF_CO_ASSIGN_OR_RETURN(const auto read, co_await pager.ReadPage(runner_.store(), range));
    const RangeResult& page = read.ranges[0];
    for (const KeyValue& entry : page.entries) {
      SF_CO_ASSIGN_OR_RETURN(const EventRecord event, DecodeValue<EventRecord>(entry));
      filter.AddEvent(entry.key, event);
      range.key = GetNextKey(entry.key);
    }
    const std::vector<KeyRange> keys = filter.TakeDroppedKeys();
    for (auto next = keys.begin(); next != keys.end();) {
      Transaction deletion;
      while (next != keys.end() && deletion.deletions.size() < kPageEventCount) {
        deletion.deletions.push_back(*next++);
      }
      SF_CO_RETURN_IF_ERROR(co_await runner_.store().Execute(std::move(deletion)));
    }
    has_more = page.has_more;
  }
  co_return filter.kept_count();
}

}  // namespace stripeflow::meta
