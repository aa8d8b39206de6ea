#include "client/write/write_batcher.h"

#include <algorithm>

#include "client/connections/server_selector.h"
#include "client/write/commit_writer.h"
#include "client/write/parity_writer.h"
#include "client/write/slice_commit.h"

namespace stripeflow::client {
namespace {

// A reader that has a larger write in its buffer can reconstruct from that write's own groups.
constexpr std::size_t kMaxSmallFragmentCount = 4;
// Wider groups save 3% more, and double the fetches of a degraded read.
constexpr std::size_t kMaxSharedMemberCount = 16;
constexpr std::size_t kMaxBatchWriteCount = 64;
constexpr Duration kMaxBatchDelay = 50ms;
// A batch waits until the file's other writes are at most this many times as numerous as its own.
constexpr std::size_t kMaxOtherWriteFactor = 3;
// It ignores a write whose current step has taken this many times the mean latency.
constexpr int kOverdueFactor = 2;
// The writes of one batch give similar samples, so the mean covers more than one batch.
constexpr int kLatencySampleCount = 64;

std::vector<PendingFragment*> ListFragments(WriteSlice& slice) {
  std::vector<PendingFragment*> fragments;
  for (PendingShare& share : slice.shares) {
    for (PendingFragment& fragment : share.fragments) fragments.push_back(&fragment);
  }
  return fragments;
}

}  // namespace

// It runs in the call of its oldest write, and uses the fragments of all.
class WriteBatcher::SharedRequest {
 public:
  SharedRequest(EventLoop& loop, std::size_t parity_count)
      : group({}, parity_count), ended_(loop) {}

  void AddWrite(WriteSlice& slice) {
    if (oldest_ == nullptr || slice.start_time < oldest_->start_time) oldest_ = &slice;
  }
  WriteSlice& oldest() const { return *oldest_; }

  void Start(Task<Status> task) {
    Call& call = oldest_->call;
    const TimePoint expiry =
        oldest_->start_time + call.servers().GetSettings().GetVersionLifetime();
    // After the version lifetime, the oldest member may have been freed.
    tasks_.Spawn(std::move(task), [this, &loop = call.loop(), expiry](const Status& status) {
      End(status.ok() && loop.Now() < expiry);
    });
  }
  void Cancel() {
    if (outcome_) return;
    tasks_.CancelAll();
    End(false);
  }
  // Returns whether it has succeeded.
  Task<bool> Wait() {
    if (!outcome_) co_await ended_.Wait();
    co_return outcome_.value_or(false);
  }

  // Nobody relies on a group whose attempt has ended, so each member may be sent again alone.
  Task<Status> Protect(WriteSlice& slice, PendingFragment& fragment) {
    const bool is_protected = co_await Wait();
    if (is_protected) co_return Status();
    PendingGroup mirror({&fragment}, group.rows.size());
    mirror.was_sent = group.was_sent;
    mirror.ComputeParity();
    const StagingLimiter::Charge charge =
        slice.ChargeStaging(kNoServer, StagingLimiter::Role::kHolder);
    co_return co_await WriteParity(slice, mirror);
  }

  // The record follows the parity (I7). If it fails, each write sends its own later.
  Task<Status> WriteCommitRecord(std::vector<std::shared_ptr<SharedRequest>> parity_requests,
                                 std::vector<SizeMark> marks) {
    PositionList positions;
    for (const auto& request : parity_requests) {
      const bool is_protected = co_await request->Wait();
      if (!is_protected) co_return MakeError(kRetryError, "a group of the batch has failed");
      std::ranges::copy(request->group_positions_, std::back_inserter(positions));
    }
    CommitWriter writer(oldest_->call);
    SF_CO_ASSIGN_OR_RETURN(const PositionList rejected,
                           co_await writer.WriteRecord(std::move(marks), std::move(positions)));
    if (!rejected.empty())
      co_return MakeError(kRetryError, "server={} has failed", rejected[0].server);
    commit_servers = writer.servers();
    co_return Status();
  }

  Task<Status> WriteGroup() {
    SF_CO_RETURN_IF_ERROR(co_await TryWriteParity(*oldest_, group));
    group_positions_ = *group.fragments[0]->group_positions;
    co_return Status();
  }

  PendingGroup group;                    // Empty for a commit record.
  std::vector<ServerId> commit_servers;  // Set once WriteCommitRecord has succeeded.

 private:
  void End(bool has_succeeded) {
    outcome_ = has_succeeded;
    ended_.NotifyAll();
  }

  WriteSlice* oldest_ = nullptr;
  PositionList group_positions_;  // It outlasts the writes of the members.
  std::optional<bool> outcome_;   // Whether it has succeeded, once it has ended.
  Condition ended_;
  TaskScope tasks_;
};

WriteBatcher::Entry::Entry(WriteBatcher& batcher, WriteSlice& slice)
    : batcher_(batcher),
      slice_(slice),
      queue_(batcher.queues_.try_emplace(slice.call.file(), batcher.loop_).first->second),
      is_batched_(std::exchange(queue_.latest, this) != nullptr),
      list_(is_batched_ ? &queue_.sending : &queue_.others),
      position_(list_->insert(list_->end(), this)),
      insertion_time_(slice.start_time),
      batch_started_(batcher.loop_) {}

WriteBatcher::Entry::~Entry() {
  for (const auto& request : parity_requests_) request->Cancel();
  if (commit_request_ && &commit_request_->oldest() == &slice_) commit_request_->Cancel();
  list_->erase(position_);
  if (queue_.latest == this) queue_.latest = nullptr;
  if (queue_.sending.empty() && queue_.waiting.empty() && queue_.others.empty()) {
    batcher_.queues_.erase(slice_.call.file());
  }
}

Task<Status> WriteBatcher::Entry::Commit(std::vector<SizeMark> marks) {
  marks_ = std::move(marks);
  const Duration data_latency = batcher_.loop_.Now() - slice_.start_time;
  batcher_.AddWaitingEntry(*this);
  if (!commit_request_) co_await batch_started_.Wait();
  TaskGroup steps(batcher_.loop_);
  auto request = parity_requests_.begin();
  for (PendingFragment* fragment : ListFragments(slice_)) {
    steps.Spawn((*request++)->Protect(slice_, *fragment));
  }
  SF_CO_RETURN_IF_ERROR(co_await steps.Wait());
  const bool is_committed = co_await commit_request_->Wait();
  if (!is_committed) co_return co_await CommitSlice(slice_, marks_);
  batcher_.RecordLatency(data_latency + (batcher_.loop_.Now() - insertion_time_));
  const std::vector<ServerId>& servers = commit_request_->commit_servers;
  slice_.call.notifying_servers().insert(servers.begin(), servers.end());
  co_return Status();
}

bool WriteBatcher::IsSmall(WriteSlice& slice) {
  std::size_t fragment_count = 0;
  for (const PendingShare& share : slice.shares) fragment_count += share.fragments.size();
  return fragment_count <= kMaxSmallFragmentCount &&
         fragment_count + slice.call.GetParityCount() <
             slice.call.GetPlacement().CountDomains(slice.call.layout().servers);
}

void WriteBatcher::MoveEntry(Entry& entry, std::list<Entry*>& list) const {
  list.splice(list.end(), *entry.list_, entry.position_);
  entry.list_ = &list;
  entry.insertion_time_ = loop_.Now();
}

std::size_t WriteBatcher::CountRecentEntries(const std::list<Entry*>& list, TimePoint min_time,
                                             std::size_t max_count) {
  std::size_t count = 0;
  for (auto entry = list.rbegin();
       entry != list.rend() && count < max_count && (*entry)->insertion_time_ >= min_time; ++entry)
    ++count;
  return count;
}

// The caps keep the writes that have waited for a paused server from delaying later batches.
void WriteBatcher::RecordLatency(Duration latency) {
  const Duration mean = mean_latency_.value_or(std::min(latency, kMaxBatchDelay));
  mean_latency_ = mean + (std::min(latency, kOverdueFactor * mean) - mean) / kLatencySampleCount;
}

// A batch starts when as many writes wait as are still sending, which keeps the disks busy with
// the others. While any is sending, it also needs a quarter of the file's writes: on throttled
// disks, most of them are in earlier batches. A write waits at most for half the mean
// latency, or for as long as its data took.
void WriteBatcher::AddWaitingEntry(Entry& entry) {
  FileQueue& queue = entry.queue_;
  MoveEntry(entry, queue.waiting);
  const std::size_t waiting_count = queue.waiting.size();
  if (waiting_count == kMaxBatchWriteCount) return StartBatch(queue);
  const TimePoint now = entry.insertion_time_;
  const Duration latency =
      std::max(mean_latency_.value_or(0s), 2 * (now - entry.slice_.start_time));
  const TimePoint min_time = now - kOverdueFactor * latency;
  const std::size_t max_other_count = kMaxOtherWriteFactor * waiting_count;
  const std::size_t sending_count = CountRecentEntries(queue.sending, min_time, waiting_count + 1);
  const bool is_due =
      sending_count == 0 ||
      (sending_count <= waiting_count &&
       sending_count + CountRecentEntries(queue.others, min_time, max_other_count) <=
           max_other_count);
  const auto start_batch = [this, &queue] { StartBatch(queue); };
  if (is_due) {
    // Other acknowledgements may have arrived together with this one.
    queue.timer.StartAt(now, start_batch);
  } else if (!queue.timer.is_pending()) {
    queue.timer.StartAfter(std::min(latency / 2, kMaxBatchDelay), start_batch);
  }
}

void WriteBatcher::StartBatch(FileQueue& queue) {
  queue.timer.Cancel();
  const std::vector<Entry*> entries(queue.waiting.begin(), queue.waiting.end());
  if (entries.empty()) return;
  const auto request = std::make_shared<SharedRequest>(loop_, /*parity_count=*/0);
  FileState state;
  for (Entry* entry : entries) {
    MoveEntry(*entry, queue.others);
    state.Merge({.marks = entry->marks_});
    request->AddWrite(entry->slice_);
    entry->commit_request_ = request;
    entry->batch_started_.NotifyAll();
  }
  request->Start(request->WriteCommitRecord(StartGroups(entries), std::move(state.marks)));
}

std::vector<std::shared_ptr<WriteBatcher::SharedRequest>> WriteBatcher::StartGroups(
    const std::vector<Entry*>& entries) {
  struct Member {
    std::uint64_t size = 0;
    PendingFragment* fragment = nullptr;
    Entry* entry = nullptr;
    std::size_t fragment_index = 0;
  };
  std::vector<Member> members;
  for (Entry* entry : entries) {
    for (PendingFragment* fragment : ListFragments(entry->slice_)) {
      members.push_back(
          {fragment->member.fragment.GetSize(), fragment, entry, entry->parity_requests_.size()});
      entry->parity_requests_.emplace_back();
    }
  }
  // Parity is as large as the largest member, so members of similar sizes go together.
  std::ranges::stable_sort(members, std::greater(), &Member::size);
  Call& call = entries[0]->slice_.call;
  const std::vector<ServerId> preferred = ListPreferredServers(call);
  GroupPacker packer(
      std::min(GetMaxMemberCount(call, ExcludeOverfull(call, preferred)), kMaxSharedMemberCount));
  const Placement& placement = call.GetPlacement();
  std::vector<std::shared_ptr<SharedRequest>> requests;
  for (const Member& member : members) {
    const GroupMember& stored = member.fragment->member;
    const DomainId home = placement.GetDomain(stored.fragment.home);
    const DomainId location = stored.delegate ? placement.GetDomain(stored.delegate->server) : home;
    const std::size_t index = packer.AddMember(home, location, home == location ? 1 : 2);
    if (index == requests.size())
      requests.push_back(std::make_shared<SharedRequest>(loop_, call.GetParityCount()));
    requests[index]->group.fragments.push_back(member.fragment);
    requests[index]->AddWrite(member.entry->slice_);
    member.entry->parity_requests_[member.fragment_index] = requests[index];
  }
  for (const auto& request : requests) {
    PendingGroup& group = request->group;
    group.ComputeParity();
    group.domain_revision = placement.revision();
    group.ChooseHolders(call, placement.ExcludeDomains(preferred, group.ListMemberServers()));
    request->Start(request->WriteGroup());
  }
  return requests;
}

}  // namespace stripeflow::client
