#include "meta/events/event_log.h"

#include <algorithm>
#include <limits>

#include "meta/events/event_compactor.h"
#include "meta/key_value/batching_store.h"

namespace stripeflow::meta {
namespace {

// Above the number of keys that can share a revision, so that every window makes progress.
constexpr std::uint32_t kWindowEventCount = 4 * BatchingStore::kMaxBatchSize;
// More would save little, and enlarge the windows and the bound of the log.
constexpr std::size_t kMaxDeletionCountPerKey = 8;
// For this long, a reply that could be sent at once waits for the latest events.
constexpr Duration kMaxReplyDelay = 100ms;
// The tail keeps the deletion of a whole checkpoint until all servers have read it. Each server
// that is behind the tail reads all events from etcd.
constexpr std::size_t kMaxTailMemorySize = 64 * kMiB;
constexpr Duration kMinTailDuration = 1min;
constexpr std::size_t kMinTailEventCount = 8192;
// The readers of new events wait for the tail, so it skips a longer backlog.
constexpr std::size_t kMaxWindowCountPerExtension = 64;
// A page ends at the first new revision past this size. The events of one revision add at most the
// size of one batch, so the page fits kMaxBodySize.
constexpr std::size_t kPageByteCount = 128 * kKiB;

FileEvent MakeFileEvent(Revision revision, const EventRecord& record) {
  FileEvent event{revision, record.file, {.is_deleted = !record.truncate}};
  if (record.truncate) {
    event.update.truncates.push_back(*record.truncate);
    event.update.truncates.back().revision = revision;
  }
  return event;
}

Status CheckReadPosition(Revision after_revision, Revision last_revision) {
  if (after_revision < 0) return MakeError(EINVAL, "after_revision={} is negative", after_revision);
  if (after_revision <= last_revision) return {};
  return MakeError(kMetaUnavailableError,
                   "after_revision={} is past the end of the event log at revision={}",
                   after_revision, last_revision);
}

}  // namespace

void EventLog::Append(Operation& operation, const EventRecord& event) {
  operation.Write(kNewEvents.GetKey(event.file, runner_.loop().GenerateRandom()), event);
  operation.Write(kLastEventKey, Marker());
}

void EventLog::AppendDeletions(Operation& operation, std::vector<FileDeletion> deletions) {
  for (auto next = deletions.begin(); next != deletions.end();) {
    EventRecord event{next->file, std::move(next->servers)};
    while (++next != deletions.end() &&
           event.further_deletions.size() + 1 < kMaxDeletionCountPerKey)
      event.further_deletions.push_back(std::move(*next));
    Append(operation, event);
  }
}

Task<Result<Revision>> EventLog::AppendBarrier() {
  const Transaction marker{.puts = {{kLastEventKey, EncodeValue(Marker())}}};
  SF_CO_ASSIGN_OR_RETURN(const TransactionResult result, co_await unbatched_store_.Execute(marker));
  co_return result.revision;
}

Task<Result<Revision>> EventLog::ReadAppliedRevision(Function<bool(ServerId)> is_included) {
  SF_CO_ASSIGN_OR_RETURN(const auto last,
                         co_await ReadValue<Marker>(runner_.store(), kLastEventKey));
  const KeyRange lease_range = kServerLeases.GetRange();
  SF_CO_ASSIGN_OR_RETURN(const auto leases, co_await ReadRange(runner_.store(), lease_range));
  Revision applied_revision = last.revision;
  for (const KeyValue& entry : leases.entries) {
    if (!is_included(static_cast<ServerId>(kServerLeases.ParseId(entry.key)))) continue;
    SF_CO_ASSIGN_OR_RETURN(const ServerProgress progress, DecodeValue<ServerProgress>(entry));
    applied_revision = std::min(applied_revision, progress.event_revision);
  }
  co_return applied_revision;
}

Task<Result<FileEventPage>> EventLog::Read(ServerId server, Revision after_revision) {
  if (after_revision >= tail_.start_revision && after_revision < tail_.end_revision) {
    // A server that waited for etcd once for each page would fall behind a burst.
    FileEventPage page = BuildPage(tail_, server, after_revision);
    page.has_more = true;
    if (page.through_revision < tail_.end_revision || IsEtcdSlow()) co_return page;
  }
  const TimePoint start_time = runner_.loop().Now();
  SF_CO_ASSIGN_OR_RETURN(const auto last,
                         co_await ReadValue<Marker>(runner_.store(), kLastEventKey));
  read_latency_ = runner_.loop().Now() - start_time;
  SF_CO_RETURN_IF_ERROR(CheckReadPosition(after_revision, last.revision));
  FileEventPage page{.through_revision = after_revision};
  if (after_revision >= last.revision) co_return page;
  const Revision min_revision = IsEtcdSlow() ? after_revision + 1 : last.revision;
  SF_CO_RETURN_IF_ERROR(co_await WaitForTail(min_revision, last.revision, TimePoint::max()));
  if (after_revision >= tail_.start_revision) {
    page = BuildPage(tail_, server, after_revision);
  } else {
    SF_CO_ASSIGN_OR_RETURN(const Window window, co_await LoadWindow(after_revision, last.revision));
    page = BuildPage(window, server, after_revision);
  }
  page.has_more = page.through_revision < last.revision;
  co_return page;
}

Task<Result<FileEventPage>> EventLog::ReadFromTail(ServerId server, Revision after_revision,
                                                   Revision last_revision) {
  SF_CO_RETURN_IF_ERROR(CheckReadPosition(after_revision, last_revision));
  FileEventPage page{.through_revision = after_revision};
  if (after_revision == last_revision) co_return page;
  const TimePoint deadline = runner_.loop().Now() + kMaxReplyDelay;
  // After a failure, the server's own request for the events gets the error.
  std::ignore = co_await WaitForTail(last_revision, last_revision, deadline);
  if (after_revision >= tail_.start_revision && after_revision < tail_.end_revision)
    page = BuildPage(tail_, server, after_revision);
  page.has_more = page.through_revision < last_revision;
  co_return page;
}

Task<Result<Revision>> EventLog::LoadTail() {
  SF_CO_ASSIGN_OR_RETURN(const auto last,
                         co_await ReadValue<Marker>(runner_.store(), kLastEventKey));
  SF_CO_RETURN_IF_ERROR(co_await WaitForTail(last.revision, last.revision, TimePoint::max()));
  co_return tail_.end_revision;
}

std::optional<TimePoint> EventLog::FindLatestEvent(
    Revision after_revision, TimePoint min_time,
    const Function<bool(const EventRecord&)>& matches) const {
  for (std::size_t count = tail_.events.size(); count > 0; --count) {
    const Event& event = tail_.events[count - 1];
    if (event.revision <= after_revision || event.load_time < min_time) break;
    if (matches(event.record)) return event.load_time;
  }
  return std::nullopt;
}

bool EventLog::IsEtcdSlow() const { return read_latency_ > kMaxReplyDelay; }

Task<Status> EventLog::WaitForTail(Revision min_revision, Revision last_revision,
                                   TimePoint deadline) {
  while (tail_.end_revision < min_revision) {
    if (extension_.size() == 0) {
      extension_.Spawn(ExtendTail(last_revision), [this](Status status) {
        extension_status_ = std::move(status);
        extension_ended_.NotifyAll();
      });
    }
    if (extension_.size() != 0) {
      const bool has_ended = co_await extension_ended_.WaitUntil(deadline);
      if (!has_ended) break;
    }
    SF_CO_RETURN_IF_ERROR(extension_status_);
  }
  co_return Status();
}

Task<Status> EventLog::ExtendTail(Revision last_revision) {
  for (std::size_t count = 0; tail_.end_revision < last_revision; ++count) {
    SF_CO_ASSIGN_OR_RETURN(Window window, co_await LoadWindow(tail_.end_revision, last_revision));
    if (count == kMaxWindowCountPerExtension || window.end_revision <= tail_.end_revision) {
      tail_ = {last_revision, last_revision};
      tail_memory_size_ = 0;
      break;
    }
    for (const Event& event : window.events) tail_memory_size_ += event.memory_size;
    std::ranges::move(window.events, std::back_inserter(tail_.events));
    tail_.end_revision = window.end_revision;
    tail_.horizon = std::max(tail_.horizon, window.horizon);
    ShortenTail();
  }
  co_return Status();
}

void EventLog::ShortenTail() {
  const TimePoint min_load_time = runner_.loop().Now() - kMinTailDuration;
  while (tail_memory_size_ > kMaxTailMemorySize ||
         (tail_.events.size() > kMinTailEventCount &&
          tail_.events.front().load_time < min_load_time)) {
    tail_.start_revision = tail_.events.front().revision;
    tail_memory_size_ -= tail_.events.front().memory_size;
    tail_.events.pop_front();
  }
}

Task<Result<EventLog::Window>> EventLog::LoadWindow(Revision start_revision,
                                                    Revision last_revision) {
  const Transaction read{.reads = {{kLastEventKey},
                                   kEvents.GetRange(start_revision + 1, kWindowEventCount),
                                   kNewEvents.GetRange(),
                                   {kEventHorizonKey}},
                         .min_revision = last_revision};
  SF_CO_ASSIGN_OR_RETURN(TransactionResult result, co_await runner_.store().Execute(read));
  SF_CO_ASSIGN_OR_RETURN(const auto horizon, DecodeStored<Revision>(result.ranges[3]));
  Window window{start_revision, start_revision, horizon.value};
  for (const KeyValue& last : result.ranges[0].entries) window.end_revision = last.revision;
  std::vector<KeyValue>& entries = result.ranges[1].entries;
  for (KeyValue& entry : entries)
    entry.revision = static_cast<Revision>(kEvents.ParseId(entry.key));
  if (result.ranges[1].has_more) window.end_revision = entries.back().revision - 1;
  std::ranges::move(result.ranges[2].entries, std::back_inserter(entries));
  std::ranges::stable_sort(entries, {}, &KeyValue::revision);
  for (const KeyValue& entry : entries) {
    if (entry.revision <= start_revision || entry.revision > window.end_revision) continue;
    SF_CO_ASSIGN_OR_RETURN(EventRecord record, DecodeValue<EventRecord>(entry));
    std::vector<FileDeletion> deletions = std::exchange(record.further_deletions, {});
    const std::size_t memory_size = sizeof(Event) + entry.value.size() / (1 + deletions.size());
    const TimePoint now = runner_.loop().Now();
    window.events.push_back({entry.revision, std::move(record), memory_size, now});
    for (FileDeletion& deletion : deletions) {
      window.events.push_back(
          {entry.revision, {deletion.file, std::move(deletion.servers)}, memory_size, now});
    }
  }
  co_return window;
}

FileEventPage EventLog::BuildPage(const Window& window, ServerId server, Revision after_revision) {
  FileEventPage page{.through_revision = window.end_revision, .horizon = window.horizon};
  std::size_t byte_count = 0;
  auto event = std::ranges::upper_bound(window.events, after_revision, {}, &Event::revision);
  for (; event != window.events.end(); ++event) {
    if (std::ranges::count(event->record.servers, server) == 0) continue;
    if (byte_count >= kPageByteCount && event->revision > page.events.back().revision) {
      page.through_revision = event->revision - 1;
      break;
    }
    page.events.push_back(MakeFileEvent(event->revision, event->record));
    byte_count += sizeof(FileEvent);
    if (event->record.truncate)
      byte_count += event->record.servers.size() * sizeof(TruncateBoundary);
  }
  return page;
}

Task<Result<EmptyReply>> EventLog::Trim(Operation& operation) {
  const KeyRange first_range = kEvents.GetRange(0, 1);
  SF_CO_ASSIGN_OR_RETURN(const auto first, co_await ReadRange(operation.store(), first_range));
  if (first.entries.empty()) co_return EmptyReply();
  // The registration of a stale disk lowers its server's `event_revision`.
  SF_CO_RETURN_IF_ERROR(co_await operation.Read<Marker>(kMembershipKey));
  SF_CO_ASSIGN_OR_RETURN(const Revision applied_revision, co_await ReadAppliedRevision());
  const std::string end_key = kEvents.GetKey(applied_revision + 1);
  if (first.entries[0].key < end_key) {
    operation.transaction().deletions.push_back({first.entries[0].key, end_key});
  }
  co_return EmptyReply();
}

}  // namespace stripeflow::meta
