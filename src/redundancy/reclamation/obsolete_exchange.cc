#include "redundancy/reclamation/obsolete_exchange.h"

#include "protocol/parity_code.h"
#include "redundancy/store_access.h"

namespace stripeflow {
namespace {

// A round follows writes of this fraction of the free space. Freeing takes about four rounds.
constexpr std::uint64_t kRoundCountPerFreeSpace = 8;
constexpr std::size_t kMaxRoundFragmentCount = 16384;
// Otherwise a round follows after these fractions of the quiet period.
constexpr int kRoundCountPerQuietPeriod = 2;
constexpr int kUrgentRoundCountPerQuietPeriod = 16;
// In quiet periods: how long a fragment waits for the parity of its replacements, for the other
// members of its group, and for those if its server is short of space.
constexpr int kQueryTimeoutCount = 16;
constexpr int kReleaseTimeoutCount = 6;
constexpr int kUrgentReleaseTimeoutCount = 2;
// A holder is bypassed once a call to it has had no reply for this fraction of the quiet period.
constexpr int kBypassDelayCountPerQuietPeriod = 2;
// Rounds search only a sample, until that has an overwrite. Then they search everything until they
// have found none for this many quiet periods.
constexpr std::size_t kSampleCount = 8;
constexpr int kSearchDurationCount = 4;
// A query delays the lookups of reads.
constexpr std::size_t kMaxKeyCountPerSearch = 512;
constexpr std::size_t kConcurrentSearchCount = 16;
// Past these, fragments are left to the passes.
constexpr std::size_t kMaxFragmentCount = 131072;
constexpr std::size_t kMaxOutboxSize = 4 * kMaxObsoleteKeyCount;
constexpr std::size_t kMaxPendingFreeCount = 4096;

template <typename T>
std::vector<T> TakeFront(std::deque<T>& values) {
  const auto end = values.begin() + std::min(values.size(), kMaxObsoleteKeyCount);
  std::vector<T> taken(std::move_iterator(values.begin()), std::move_iterator(end));
  values.erase(values.begin(), end);
  return taken;
}

}  // namespace

ObsoleteExchange::ObsoleteExchange(RedundancyContext& context, const RegroupedFragments& regrouped,
                                   JobQueue& queue, FallbackHandler on_fallback)
    : context_(context),
      regrouped_(regrouped),
      queue_(queue),
      on_fallback_(std::move(on_fallback)),
      groups_(context, std::bind_front(&ObsoleteExchange::ReleaseMember, this)),
      round_due_(context.loop) {
  context.HandleCalls(*this, &ObsoleteExchange::HandleObsolete);
  tasks_.Spawn(RunRounds());
}

void ObsoleteExchange::NoteFragment(const FileFragmentKey& fragment) {
  const TimePoint now = context_.loop.Now();
  if (context_.settings.redundancy != Redundancy::kParity || context_.IsActing() ||
      context_.repair.IsRepairing() ||
      written_.size() + dead_fragments_.size() >= kMaxFragmentCount) {
    return on_fallback_(fragment, now);
  }
  written_.push_back(fragment);
  write_time_ = now;
  if (is_idle_ || IsRoundFull()) round_due_.NotifyAll();
}

void ObsoleteExchange::FallBack() {
  for (const FileFragmentKey& fragment : searched_) on_fallback_(fragment, write_time_);
  for (const FileFragmentKey& fragment : written_) on_fallback_(fragment, write_time_);
  ExpireDeadFragments(0s, 0s);
}

Task<> ObsoleteExchange::RunRounds() {
  const Duration quiet_period = context_.options.quiet_period;
  while (true) {
    co_await WaitForRound();
    co_await SearchWrittenFragments();
    ReportToCollectors();
    for (auto& [server, outbox] : outboxes_) {
      // The repair after a disk's return reconciles the ranges in which fragments were freed.
      if (!context_.peers.Contains(server) || context_.peers.view().IsActing(server)) {
        outbox.deferred_jobs.clear();
      }
      if (outbox.NeedsCall() && !outbox.is_sending) tasks_.Spawn(SendOutbox(server));
    }
    const int release_count = IsShortOfSpace() ? kUrgentReleaseTimeoutCount : kReleaseTimeoutCount;
    ExpireDeadFragments(kQueryTimeoutCount * quiet_period, release_count * quiet_period);
    groups_.EvictExpiredGroups();
  }
}

bool ObsoleteExchange::HasWork() const {
  return !written_.empty() || !dead_fragments_.empty() || !groups_.IsEmpty() ||
         std::ranges::any_of(outboxes_, [](const auto& entry) { return entry.second.NeedsCall(); });
}

bool ObsoleteExchange::IsRoundFull() const {
  return written_.size() >= kMaxRoundFragmentCount ||
         written_.size() * context_.settings.chunk_size >
             available_bytes_ / kRoundCountPerFreeSpace;
}

// Writes wait once the obsolete bytes exceed the free space, and then start no round.
bool ObsoleteExchange::IsShortOfSpace() const { return obsolete_bytes_ > available_bytes_; }

Task<> ObsoleteExchange::WaitForRound() {
  is_idle_ = true;
  while (!HasWork()) co_await round_due_.Wait();
  is_idle_ = false;
  available_bytes_ = context_.store.GetStatistics().available_bytes;
  const TimePoint start_time = context_.loop.Now();
  while (!IsRoundFull()) {
    const bool is_urgent = has_urgent_peer_ || IsShortOfSpace();
    const TimePoint deadline =
        start_time + context_.options.quiet_period /
                         (is_urgent ? kUrgentRoundCountPerQuietPeriod : kRoundCountPerQuietPeriod);
    if (context_.loop.Now() >= deadline) break;
    co_await round_due_.WaitUntil(deadline);
  }
  has_urgent_peer_ = false;
}

Task<> ObsoleteExchange::SearchWrittenFragments() {
  if (written_.empty()) co_return;
  searched_ = std::exchange(written_, {});
  const TimePoint min_time =
      context_.loop.Now() - kSearchDurationCount * context_.options.quiet_period;
  if (overwrite_time_ < min_time) co_await SearchSample();
  if (overwrite_time_ < min_time) {
    for (const FileFragmentKey& fragment : std::exchange(searched_, {})) {
      on_fallback_(fragment, write_time_);
    }
    co_return;
  }
  std::ranges::sort(searched_);
  std::vector<std::pair<FileId, std::vector<FragmentKey>>> searches;
  for (const auto& [file, key] : searched_) {
    if (searches.empty() || searches.back().first != file ||
        searches.back().second.size() == kMaxKeyCountPerSearch) {
      searches.emplace_back().first = file;
    }
    searches.back().second.push_back(key);
  }
  const auto search = [&](std::size_t index) {
    return SearchFile(searches[index].first, searches[index].second);
  };
  co_await ForEachConcurrently(searches.size(), kConcurrentSearchCount, search);
  searched_ = {};
}

Task<> ObsoleteExchange::SearchSample() {
  const std::size_t count = std::min(kSampleCount, searched_.size());
  const auto search = [&](std::size_t index) -> Task<> {
    const FileFragmentKey& sample = searched_[(index + 1) * searched_.size() / count - 1];
    const Result<Overwrites> overwrites = co_await FindOverwrites(
        context_.store, sample.file, std::span(&sample.key, 1), context_.settings.chunk_size);
    if (overwrites.ok() && !overwrites->fragments.empty()) overwrite_time_ = context_.loop.Now();
  };
  co_await ForEachConcurrently(count, count, search);
}

Task<> ObsoleteExchange::SearchFile(FileId file, std::span<const FragmentKey> keys) {
  const Result<Overwrites> overwrites =
      co_await FindOverwrites(context_.store, file, keys, context_.settings.chunk_size);
  if (overwrites.ok()) {
    for (const OverwrittenFragment& fragment : overwrites->fragments) AddCandidate(file, fragment);
    keys = overwrites->unresolved_keys;
  }
  for (const FragmentKey& key : keys) on_fallback_({file, key}, write_time_);
}

void ObsoleteExchange::AddCandidate(FileId file, const OverwrittenFragment& overwritten) {
  const FileFragmentKey fragment{file, overwritten.hidden.key};
  if (regrouped_.Contains(file, fragment.key)) return on_fallback_(fragment, write_time_);
  const TimePoint now = overwrite_time_ = context_.loop.Now();
  const std::size_t parity_count = context_.settings.parity_count;
  const DeadFragment dead{overwritten.size, now, overwritten.hidden.holders,
                          overwritten.planned_group, parity_count};
  if (!dead_fragments_.try_emplace(fragment, dead).second) return;
  const std::vector<HintedKey>& replacements = overwritten.replacements;
  const auto candidate = std::make_shared<Candidate>(
      Candidate{file, overwritten.hidden, replacements.size() * parity_count,
                now + kQueryTimeoutCount * context_.options.quiet_period,
                std::vector<GroupId>(replacements.size())});
  for (std::size_t index = 0; index < replacements.size(); ++index) {
    for (const ServerId holder : GetHolders(replacements[index].holders)) {
      Outbox* outbox = FindOutbox(holder);
      if (outbox != nullptr) outbox->queries.push_back({replacements[index].key, candidate, index});
    }
  }
}

// Rows of different groups do not decode together, so such a candidate expires.
void ObsoleteExchange::RecordRow(const Query& query, GroupId id) {
  Candidate& candidate = *query.candidate;
  const GroupId first_row = std::exchange(candidate.first_rows[query.replacement_index], id);
  if (first_row != 0 && first_row != GetOtherRowId(id)) return;
  if (--candidate.unanswered_count == 0) ReportObsolete(candidate);
}

void ObsoleteExchange::ReportObsolete(const Candidate& candidate) {
  const FileFragmentKey fragment{candidate.file, candidate.hidden.key};
  for (const ServerId holder : GetHolders(candidate.hidden.holders)) {
    if (Outbox* outbox = FindOutbox(holder)) outbox->obsolete_keys.push_back(fragment);
  }
  const auto dead = dead_fragments_.find(fragment);
  if (dead == dead_fragments_.end()) return;
  progress_time_ = context_.loop.Now();
  if (!dead->second.is_reported) obsolete_bytes_ += dead->second.size;
  dead->second.start_time = progress_time_;
  dead->second.is_reported = true;
}

void ObsoleteExchange::ReportToCollectors() {
  for (auto& [fragment, dead] : dead_fragments_) {
    if (!dead.is_reported || !dead.planned_group) continue;
    std::vector<ServerId> holders;
    std::ranges::copy_if(GetHolders(dead.holders), std::back_inserter(holders),
                         std::bind_front(&ObsoleteExchange::IsUnavailable, this));
    if (holders.empty()) continue;
    Outbox* outbox = FindOutbox(dead.planned_group->collector);
    const auto defer = [this, &member = fragment](ServerId holder) {
      return DeferGroupFreeing(holder, member);
    };
    if (outbox == nullptr || !std::ranges::all_of(holders, defer)) continue;
    // The collector's release replaces those of all `holders`.
    if (dead.pending_release_count >= holders.size())
      dead.pending_release_count -= holders.size() - 1;
    outbox->obsolete_members.push_back({fragment, *dead.planned_group});
    dead.planned_group.reset();
  }
}

bool ObsoleteExchange::IsUnavailable(ServerId holder) const {
  const auto outbox = outboxes_.find(holder);
  if (outbox == outboxes_.end()) return false;
  const TimePoint now = context_.loop.Now();
  return context_.peers.view().IsActing(holder) ||
         now - outbox->second.unanswered_call_time.value_or(now) >=
             context_.options.quiet_period / kBypassDelayCountPerQuietPeriod;
}

bool ObsoleteExchange::DeferGroupFreeing(ServerId holder, const FileFragmentKey& member) {
  std::set<JobKey>& jobs = outboxes_.at(holder).deferred_jobs;
  if (jobs.size() >= JobQueue::kMaxJobCount) return false;
  jobs.insert({member.file, JobKind::kReconcile, member.key.offset / GetRegionSize(context_)});
  return true;
}

void ObsoleteExchange::ReleaseMember(const FileFragmentKey& member) {
  if (Outbox* outbox = FindOutbox(member.key.home)) outbox->released_keys.push_back(member);
}

ObsoleteExchange::Outbox* ObsoleteExchange::FindOutbox(ServerId server) {
  if (!context_.peers.Contains(server)) return nullptr;
  if (is_idle_) round_due_.NotifyAll();
  Outbox& outbox = outboxes_[server];
  return outbox.size() < kMaxOutboxSize ? &outbox : nullptr;
}

// After a failure, the fragments expire at their homes.
Task<> ObsoleteExchange::SendOutbox(ServerId server) {
  Outbox& outbox = outboxes_.at(server);
  std::vector<Query> queries = TakeFront(outbox.queries);
  ObsoleteRequest request{.obsolete_keys = TakeFront(outbox.obsolete_keys),
                          .obsolete_members = TakeFront(outbox.obsolete_members),
                          .released_keys = TakeFront(outbox.released_keys),
                          .is_urgent = IsShortOfSpace()};
  request.queried_keys.reserve(queries.size());
  for (const Query& query : queries) {
    request.queried_keys.push_back({query.candidate->file, query.key});
  }
  outbox.is_sending = true;
  if (!outbox.unanswered_call_time) outbox.unanswered_call_time = context_.loop.Now();
  const Result<ObsoleteReply> reply =
      co_await context_.peers.Call(server, request, kIndexCallTimeout);
  outbox.is_sending = false;
  if (!reply.ok() || reply->groups.size() != queries.size()) co_return;
  outbox.unanswered_call_time.reset();
  // The delay lets the homes free the members first.
  std::erase_if(outbox.deferred_jobs, [this](const JobKey& key) {
    return queue_.Add(key, {context_.loop.Now()},
                      kReleaseTimeoutCount * context_.options.quiet_period);
  });
  for (std::size_t index = 0; index < queries.size(); ++index) {
    if (reply->groups[index] != 0) {
      RecordRow(queries[index], reply->groups[index]);
    } else if (context_.loop.Now() < queries[index].candidate->deadline &&
               FindOutbox(server) != nullptr) {
      outbox.queries.push_back(std::move(queries[index]));
    }
  }
}

void ObsoleteExchange::ExpireDeadFragments(Duration query_timeout, Duration release_timeout) {
  const TimePoint now = context_.loop.Now();
  std::erase_if(dead_fragments_, [&](const auto& entry) {
    const DeadFragment& dead = entry.second;
    if (now - dead.start_time < (dead.is_reported ? release_timeout : query_timeout)) return false;
    if (dead.is_reported) obsolete_bytes_ -= dead.size;
    on_fallback_(entry.first, now);
    return true;
  });
}

Task<Result<ObsoleteReply>> ObsoleteExchange::HandleObsolete(ObsoleteRequest request) {
  const std::size_t key_count =
      std::max({request.queried_keys.size(), request.obsolete_keys.size(),
                request.obsolete_members.size(), request.released_keys.size()});
  if (key_count > kMaxObsoleteKeyCount) {
    co_return MakeError(EINVAL, "key_count={} exceeds {}", key_count, kMaxObsoleteKeyCount);
  }
  if (context_.IsActing()) co_return MakeNoDiskError(context_.server_id());
  if (!request.released_keys.empty() && frees_.size() < kMaxPendingFreeCount) {
    frees_.Spawn(FreeFragments(std::move(request.released_keys)));
  }
  for (const ObsoleteMember& member : request.obsolete_members) {
    for (const FragmentKey& key : collector_.AddMember(member)) {
      ReleaseMember({member.fragment.file, key});
    }
  }
  Result<ObsoleteReply> reply = co_await groups_.HandleKeys(request);
  const bool becomes_urgent = request.is_urgent && !std::exchange(has_urgent_peer_, true);
  if (is_idle_ || becomes_urgent) round_due_.NotifyAll();
  co_return reply;
}

bool ObsoleteExchange::RecordRelease(const FileFragmentKey& fragment) {
  const auto dead = dead_fragments_.find(fragment);
  if (dead == dead_fragments_.end()) return context_.settings.parity_count == 1;
  std::size_t& count = dead->second.pending_release_count;
  if (count > 0) --count;
  return count == 0;
}

// It appends right after the check, and PassService waits for those appends before a new group.
Task<> ObsoleteExchange::FreeFragments(std::vector<FileFragmentKey> fragments) {
  std::erase_if(fragments, [this](const FileFragmentKey& fragment) {
    return fragment.key.home != context_.server_id() ||
           regrouped_.Contains(fragment.file, fragment.key) || !RecordRelease(fragment);
  });
  std::vector<Record> records;
  records.reserve(fragments.size());
  for (const FileFragmentKey& fragment : fragments) {
    records.emplace_back(FreeFragment{fragment.file, fragment.key});
    const auto dead = dead_fragments_.find(fragment);
    if (dead != dead_fragments_.end()) dead->second.start_time = context_.loop.Now();
  }
  const Status status = co_await AppendRecords(context_, std::move(records));
  if (!status.ok() || fragments.empty()) co_return;
  progress_time_ = context_.loop.Now();
  context_.statistics.freed_record_count += fragments.size();
  for (const FileFragmentKey& fragment : fragments) {
    context_.recent_ranges.Note(fragment.file, fragment.key);
    const auto dead = dead_fragments_.extract(fragment);
    if (dead && dead.mapped().is_reported) obsolete_bytes_ -= dead.mapped().size;
  }
}

}  // namespace stripeflow
