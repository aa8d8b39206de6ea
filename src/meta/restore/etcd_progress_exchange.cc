#include "meta/restore/etcd_progress_exchange.h"

#include "base/scope_exit.h"

namespace stripeflow::meta {
namespace {

constexpr Duration kMaxReplyDelay = 1s;
// Meanwhile the witnesses of a user's change usually get its progress, and no other server need.
constexpr Duration kNotificationDelay = 5ms;
// After this time, one more server is asked to save a change.
constexpr Duration kHedgeDelay = 50ms;
// TrySave does not wait for a witness that is silent for this long, once another has saved.
constexpr Duration kWitnessTimeout = 1s;
// The same while no witness has saved the change.
constexpr Duration kFirstWitnessTimeout = 10s;
// After it, the client learns which witnesses are silent, and repeats its call.
constexpr Duration kMajorityTimeout = 1s;
constexpr std::size_t kMaxListedChangeCount = 64;

template <typename Predicate>
Status MakeMajorityError(const WitnessSet& members, Predicate is_available,
                         std::string_view problem) {
  return MakeError(kMetaUnavailableError,
                   "changes of metadata need a majority of {} witnesses, but [{}] {}",
                   members.size(), FormatWitnesses(members, std::not_fn(is_available)), problem);
}

}  // namespace

void EtcdProgressExchange::SetClusterId(std::uint64_t cluster_id) {
  cluster_id_ = cluster_id;
  if (progress_.cluster_id != cluster_id) progress_ = {};
}

bool EtcdProgressExchange::MergeProgress(const EtcdProgress& progress) {
  const bool is_foreign = cluster_id_ != 0 && progress.cluster_id != cluster_id_;
  const EtcdProgress previous = progress_;
  const bool has_later_entry = !is_foreign && progress_.Merge(progress);
  // A change of the same term precedes the rollback, although this service learns of it only now.
  if (progress_.generation == previous.generation && progress_.entry.term == previous.entry.term)
    progress_.rolled_back_entry = std::max(progress_.rolled_back_entry, found_entry_);
  else
    found_entry_ = {};
  database_.AnnounceProgress(progress_);
  return has_later_entry;
}

void EtcdProgressExchange::Advance(const EtcdProgress& progress) {
  if (!MergeProgress(progress)) return;
  is_progress_sent_ = false;
  if (notification_.size() == 0) notification_.Spawn(NotifyOneServer());
}

std::vector<EtcdChange> EtcdProgressExchange::ListUncheckedChanges(std::uint64_t generation) {
  // A restore has discarded the history of each earlier generation on purpose.
  unchecked_changes_.erase(unchecked_changes_.lower_bound({cluster_id_, 0, 0}),
                           unchecked_changes_.lower_bound({cluster_id_, generation, 0}));
  std::vector<EtcdChange> changes;
  for (const auto& [key, change] : unchecked_changes_) {
    if (key.front() == cluster_id_ && change.generation == generation &&
        changes.size() < kMaxListedChangeCount) {
      changes.push_back(change);
    }
  }
  return changes;
}

void EtcdProgressExchange::MarkChecked(const EtcdChange& change) {
  const auto entry = unchecked_changes_.find({cluster_id_, change.generation, change.writer_id});
  if (entry != unchecked_changes_.end() && entry->second <= change) unchecked_changes_.erase(entry);
}

// Only one server gets it early, so that the cost of a change does not grow with the cluster.
Task<> EtcdProgressExchange::NotifyOneServer() {
  co_await SleepFor(loop_, kNotificationDelay);
  const auto reply = std::ranges::find_if(
      delayed_replies_, [](const DelayedReply& other) { return !other.requires_save.is_set(); });
  if (!is_progress_sent_ && reply != delayed_replies_.end()) reply->requires_save.Set(false);
}

Task<Result<RaftEntryId>> EtcdProgressExchange::GetDistinctEntry() {
  SF_CO_ASSIGN_OR_RETURN(DatabaseStatus status, co_await database_.GetStatus());
  if (status.entry.term == progress_.entry.term) {
    // It also fails if another service is doing the same.
    std::ignore = co_await database_.TransferLeadership();
    SF_CO_ASSIGN_OR_RETURN(status, co_await database_.GetStatus());
  }
  co_return status.entry;
}

void EtcdProgressExchange::AnnounceRollback(const RaftEntryId& entry) {
  found_entry_ = std::max(found_entry_, entry);
  progress_.rolled_back_entry = std::max(progress_.rolled_back_entry, entry);
  database_.AnnounceProgress(progress_);
}

Task<Result<ExchangeEtcdProgressReply>> EtcdProgressExchange::Exchange(
    SessionPtr session, ExchangeEtcdProgressRequest request) {
  if (const EtcdChange& change = request.progress.last_change; change.revision != 0) {
    EtcdChange& unchecked =
        unchecked_changes_[{request.progress.cluster_id, change.generation, change.writer_id}];
    unchecked = std::max(unchecked, change);
  }
  MergeProgress(request.progress);
  const TimePoint deadline = loop_.Now() + kMaxReplyDelay;
  Witness& witness = witnesses_[request.server];
  witness.session.reset();
  witness.saved_change = {};
  if (request.saved_change) {
    witness.session = session;
    witness.saved_change = *request.saved_change;
    witness.reply_time = deadline;
  }
  const auto reply =
      delayed_replies_.insert(delayed_replies_.end(), {request.server, Promise<bool>(loop_)});
  const ScopeExit erase_reply([&] { delayed_replies_.erase(reply); });
  request_arrived_.NotifyAll();
  // RunSaveRound may select this server even if the reply is not delayed.
  co_await YieldToLoop(loop_);
  // Under load, the progress has advanced since each reply. A server that has got the last reply
  // therefore waits, or all servers would call without a pause.
  const bool has_last_reply =
      witness.sent_progress && !witness.sent_progress->IsAfter(request.progress);
  const bool is_notification_overdue = !is_progress_sent_ && notification_.size() == 0;
  if (progress_.IsAfter(request.progress) && (!has_last_reply || is_notification_overdue))
    reply->requires_save.Set(false);
  const std::optional<bool> requires_save = co_await reply->requires_save.WaitUntil(deadline);
  if (request.saved_change) witness.reply_time = loop_.Now();
  witness.sent_progress = progress_;
  is_progress_sent_ = true;
  co_return ExchangeEtcdProgressReply{progress_, requires_save.value_or(false)};
}

void EtcdProgressExchange::NoteView(const ClusterView& view) {
  if (std::exchange(view_revision_, view.revision) == view.revision) return;
  for (auto& [server, witness] : witnesses_) {
    if (view.FindServer(server) == nullptr) witness.live_incarnation = 0;
  }
  for (const ServerInfo& server : view.servers) {
    Witness& witness = witnesses_[server.id];
    const Incarnation incarnation = server.HasLiveDisk() ? server.incarnation : 0;
    if (std::exchange(witness.live_incarnation, incarnation) != incarnation && incarnation != 0) {
      witness.reply_time = std::max(witness.reply_time, loop_.Now());
    }
  }
  // A server that has sent its request before it opened its disk may be able to save by now.
  for (const DelayedReply& reply : delayed_replies_) {
    if (witnesses_[reply.server].session.expired()) reply.requires_save.Set(false);
  }
}

void EtcdProgressExchange::NoteWitnessRecord(WitnessRecord record, const EtcdChange& version) {
  if (version <= record_version_) return;
  record_ = std::move(record);
  record_version_ = version;
}

Status EtcdProgressExchange::CheckMajorityIsLive() const {
  const auto is_live = [this](ServerId server) { return FindLiveWitness(server) != nullptr; };
  if (!expects_keepers_ || record_.members.empty() || HoldsForMajority(record_.members, is_live)) {
    return {};
  }
  return MakeMajorityError(record_.members, is_live, "are not live");
}

Task<Status> EtcdProgressExchange::SaveLastChange() {
  const EtcdChange change = progress_.last_change;
  const TimePoint deadline = loop_.Now() + kMajorityTimeout;
  while (expects_keepers_) {
    co_await TrySave(change);
    if (IsSavedByMajority(change)) break;
    SF_CO_RETURN_IF_ERROR(CheckMajorityIsLive());
    if (loop_.Now() >= deadline) {
      co_return MakeMajorityError(
          record_.members, [&](ServerId server) { return HasSaved(server, change); },
          fmt::format("have not saved revision={}", change.revision));
    }
    co_await SleepFor(loop_, kHedgeDelay);
  }
  co_return Status();
}

Task<> EtcdProgressExchange::TrySave(EtcdChange change) {
  while (expects_keepers_ && IsSavePending(change)) {
    if (worker_.size() == 0) worker_.Spawn(RunSaveRound());
    co_await round_ended_.Wait();
  }
}

// The calls that still wait after a round start the next one.
Task<> EtcdProgressExchange::RunSaveRound() {
  const EtcdChange change = progress_.last_change;
  std::size_t remaining_count = record_.members.size() / 2 + 1;
  TimePoint hedge_time = loop_.Now();
  do {
    if (loop_.Now() >= hedge_time) {
      ++remaining_count;
      hedge_time = loop_.Now() + kHedgeDelay;
    }
    RequestSaves(change, remaining_count);
    co_await request_arrived_.WaitUntil(hedge_time);
  } while (IsSavePending(change));
  round_ended_.NotifyAll();
}

void EtcdProgressExchange::RequestSaves(const EtcdChange& change, std::size_t& remaining_count) {
  for (const DelayedReply& reply : delayed_replies_) {
    if (remaining_count == 0) return;
    const Witness& witness = witnesses_[reply.server];
    if (reply.requires_save.is_set() || witness.session.expired() ||
        witness.saved_change >= change || witness.live_incarnation == 0 ||
        !std::ranges::binary_search(record_.members, reply.server)) {
      continue;
    }
    reply.requires_save.Set(true);
    --remaining_count;
  }
}

const EtcdProgressExchange::Witness* EtcdProgressExchange::FindLiveWitness(ServerId server) const {
  const auto entry = witnesses_.find(server);
  return entry != witnesses_.end() && entry->second.live_incarnation != 0 ? &entry->second
                                                                          : nullptr;
}

bool EtcdProgressExchange::HasSaved(ServerId server, const EtcdChange& change) const {
  const Witness* witness = FindLiveWitness(server);
  return witness != nullptr && witness->saved_change >= change;
}

bool EtcdProgressExchange::IsSavedByMajority(const EtcdChange& change) const {
  return HoldsForMajority(record_.members,
                          [&](ServerId server) { return HasSaved(server, change); });
}

bool EtcdProgressExchange::IsSavePending(const EtcdChange& change) const {
  if (IsSavedByMajority(change)) return false;
  const auto has_saved = [&](ServerId server) { return HasSaved(server, change); };
  const Duration timeout =
      std::ranges::any_of(record_.members, has_saved) ? kWitnessTimeout : kFirstWitnessTimeout;
  return std::ranges::any_of(record_.members, [&](ServerId server) {
    const Witness* witness = FindLiveWitness(server);
    return witness != nullptr && !has_saved(server) && loop_.Now() - witness->reply_time <= timeout;
  });
}

}  // namespace stripeflow::meta
