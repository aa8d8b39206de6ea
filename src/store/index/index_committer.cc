#include "store/index/index_committer.h"

#include <algorithm>

namespace stripeflow {
namespace {

// About a millisecond of work, which a commit may have to wait for.
constexpr std::size_t kRecordsPerPurge = 512;
// More records at once mean that the loop is busy, and make a job's wake-ups cheap for each.
constexpr std::size_t kMaxRecordsOnLoop = 16;

template <typename Key>
std::uint64_t GetOrZero(const std::map<Key, std::uint64_t>& values, Key key) {
  const auto found = values.find(key);
  return found != values.end() ? found->second : 0;
}

}  // namespace

struct IndexCommitter::Update {
  // Both are empty for a purge.
  FlushedBatches flushed;
  std::optional<Record> unlogged;
  std::optional<Result<IndexChanges>> changes;
};

IndexCommitter::IndexCommitter(EventLoop& loop, Executor& executor, Index& index,
                               const index_queries::Summary& summary, SegmentTable& segments,
                               Listener& listener)
    : loop_(loop),
      executor_(executor),
      segments_(segments),
      listener_(listener),
      updater_(std::make_shared<IndexUpdater>(index, summary)),
      position_(summary.head->cursor.previous_position),
      variables_(summary.variables),
      peer_positions_(summary.peer_positions) {
  for (const auto& [home, position] : summary.member_positions)
    member_positions_[{home, 0}] = position;
}

std::uint64_t IndexCommitter::GetVariable(Variable variable) const {
  return GetOrZero(variables_, variable);
}

LogPosition IndexCommitter::GetMaxMemberPosition(ServerId home, Incarnation end_incarnation) const {
  LogPosition position = 0;
  const auto end = member_positions_.lower_bound({home, end_incarnation});
  for (auto entry = member_positions_.lower_bound({home, 0}); entry != end; ++entry)
    position = std::max(position, entry->second);
  return position;
}

LogPosition IndexCommitter::GetPeerPosition(ServerId server) const {
  return GetOrZero(peer_positions_, server);
}

void IndexCommitter::Enqueue(FlushedBatches flushed) {
  queued_.push_back(std::move(flushed));
  StartUpdate();
}

void IndexCommitter::EnqueueUnlogged(Record record, Promise<Status> done) {
  if (!failure_.ok()) return done.Set(failure_);
  unlogged_.push_back({std::move(record), std::move(done)});
  StartUpdate();
}

void IndexCommitter::StartUpdate() {
  if (is_running_ || !failure_.ok()) return;
  if (queued_.empty() && unlogged_.empty() && !is_purging()) return;
  is_running_ = true;
  const auto update = std::make_shared<Update>();
  if (!unlogged_.empty()) {
    update->unlogged = unlogged_.front().record;
  } else {
    was_last_update_purge_ = is_purging() && (queued_.empty() || !was_last_update_purge_);
    for (; !was_last_update_purge_ && !queued_.empty(); queued_.pop_front()) {
      std::ranges::move(queued_.front().batches, std::back_inserter(update->flushed.batches));
      std::ranges::move(queued_.front().tickets, std::back_inserter(update->flushed.tickets));
    }
  }
  const auto finish = [this, update] { FinishUpdate(*update); };
  if (!update->flushed.batches.empty() && update->flushed.tickets.size() <= kMaxRecordsOnLoop) {
    update->changes = updater_->TryApply(update->flushed.batches);
    if (update->changes) return loop_.Defer(guard_.Bind(finish));
  }
  executor_.Run(
      [update, updater = updater_, position = position_] {
        const std::vector<LogBatch>& batches = update->flushed.batches;
        if (update->unlogged) {
          update->changes = updater->ApplyUnlogged(*update->unlogged, position);
        } else {
          update->changes =
              batches.empty() ? updater->Purge(kRecordsPerPurge) : updater->Apply(batches);
        }
      },
      finish);
}

void IndexCommitter::FinishUpdate(Update& update) {
  is_running_ = false;
  Result<IndexChanges>& changes = *update.changes;
  std::vector<AppendTicket>& tickets = update.flushed.tickets;
  if (!changes.ok()) {
    failure_ = changes.status();
    listener_.HandleFailure(failure_);
    for (FlushedBatches& flushed : std::exchange(queued_, {})) {
      std::ranges::move(flushed.tickets, std::back_inserter(tickets));
    }
    for (const UnloggedRecord& unlogged : std::exchange(unlogged_, {})) unlogged.done.Set(failure_);
    for (AppendTicket& ticket : tickets) listener_.RejectAppend(std::move(ticket), failure_);
    return;
  }
  RecordChanges(*changes);
  if (update.unlogged) {
    unlogged_.front().done.Set(Status());
    unlogged_.pop_front();
  }
  if (update.flushed.batches.empty()) ++purge_step_count_;
  for (const LogBatch& batch : update.flushed.batches) applied_size_ += batch.size;
  StartUpdate();
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    listener_.FinishAppend(std::move(tickets[index]), std::move(changes->outcomes[index]));
  }
  listener_.HandleIndexUpdate();
}

void IndexCommitter::RecordChanges(const IndexChanges& changes) {
  for (const SegmentUsage& usage : changes.segments) segments_.UpdateUsage(usage);
  for (const auto& [variable, value] : changes.variables) variables_[variable] = value;
  for (const auto& [key, position] : changes.incarnation_positions) {
    LogPosition& highest = member_positions_[key];
    highest = std::max(highest, position);
  }
  for (const auto& [server, position] : changes.peer_positions) peer_positions_[server] = position;
  needs_purge_ = changes.needs_purge;
  if (changes.cursor) {
    segments_.AdvanceHead(*changes.cursor);
    position_ = changes.cursor->previous_position;
  }
}

}  // namespace stripeflow
