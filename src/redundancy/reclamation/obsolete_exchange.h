#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "redundancy/reclamation/obsolete_collector.h"
#include "redundancy/reclamation/obsolete_groups.h"
#include "redundancy/reclamation/overwrite_search.h"
#include "redundancy/reconciler/job_queue.h"
#include "redundancy/unconfirmed_writes/regrouped_fragments.h"

namespace stripeflow {

// Frees the groups whose members are all overwritten, and those members, without a pass:
//
// 1. A home finds the fragments that new ones hide completely.
// 2. It asks the holders of the new ones whether they have parity. The old one is then obsolete.
// 3. It tells the old one's holder, which frees a group once all its members are obsolete.
// 4. That holder tells the homes, which free the members that no pass has put into another group.
//
// With two rows, the steps involve both holders. Each frees its own row.
//
// If a holder does not answer, the group's collector takes its part in steps 3 and 4, and a pass
// frees the parity later.
//
// Being obsolete is permanent, so this needs no lock, and only the servers of those groups. All
// other fragments are left to the passes. See specs/obsolete_groups.pml.
class ObsoleteExchange {
 public:
  // Called for the fragments that need an examination, with the time of their change.
  using FallbackHandler = Function<void(const FileFragmentKey&, TimePoint)>;

  ObsoleteExchange(RedundancyContext& context, const RegroupedFragments& regrouped, JobQueue& queue,
                   FallbackHandler on_fallback);

  // Call for each new fragment of this home.
  void NoteFragment(const FileFragmentKey& fragment);
  // Passes all unfinished work to the FallbackHandler too.
  void FallBack();

  // Of the obsolete fragments that are neither freed nor passed on. The other overwritten ones wait
  // for writes in flight, so making writes wait for them would deadlock.
  std::uint64_t obsolete_bytes() const { return obsolete_bytes_; }
  bool HasDeadFragments() const { return !dead_fragments_.empty(); }
  // When one of them last became obsolete or was freed.
  TimePoint progress_time() const { return progress_time_; }

 private:
  struct DeadFragment {
    std::uint64_t size = 0;
    TimePoint start_time;  // Of its current step.
    HolderHints holders{};
    std::optional<PlannedGroup> planned_group;  // Reset by the report to its collector.
    // Any release would do, but a row whose holder has missed a report needs the fragment's pass.
    std::size_t pending_release_count = 0;
    bool is_reported = false;
  };
  // An overwritten fragment that waits for the parity of its replacements.
  struct Candidate {
    FileId file = 0;
    HintedKey hidden;
    std::size_t unanswered_count = 0;
    TimePoint deadline;
    std::vector<GroupId> first_rows;  // The first answer for each replacement, or 0.
  };
  struct Query {
    FragmentKey key;
    std::shared_ptr<Candidate> candidate;
    std::size_t replacement_index = 0;
  };
  struct Outbox {
    std::deque<Query> queries;
    std::deque<FileFragmentKey> obsolete_keys;
    std::deque<ObsoleteMember> obsolete_members;
    std::deque<FileFragmentKey> released_keys;
    // Queued once the server answers. They free its groups whose members a collector has released.
    std::set<JobKey> deferred_jobs;
    bool is_sending = false;
    std::optional<TimePoint> unanswered_call_time;  // Of the first call since the last reply.

    std::size_t size() const {
      return queries.size() + obsolete_keys.size() + obsolete_members.size() + released_keys.size();
    }
    bool NeedsCall() const { return size() > 0 || !deferred_jobs.empty(); }
  };

  Task<> RunRounds();
  bool HasWork() const;
  bool IsRoundFull() const;
  bool IsShortOfSpace() const;
  Task<> WaitForRound();
  Task<> SearchWrittenFragments();
  Task<> SearchSample();
  Task<> SearchFile(FileId file, std::span<const FragmentKey> keys);
  void AddCandidate(FileId file, const OverwrittenFragment& overwritten);
  std::span<const ServerId> GetHolders(const HolderHints& hints) const {
    return std::span(hints).first(context_.settings.parity_count);
  }
  // A holder has the row `id` with the fragment of `query`.
  void RecordRow(const Query& query, GroupId id);
  void ReportObsolete(const Candidate& candidate);
  void ReportToCollectors();
  bool IsUnavailable(ServerId holder) const;
  // Arranges that `holder` frees the group of `member` later. Returns false if the list is full.
  bool DeferGroupFreeing(ServerId holder, const FileFragmentKey& member);
  void ReleaseMember(const FileFragmentKey& member);
  // Null if the outbox is full, or the server is unknown.
  Outbox* FindOutbox(ServerId server);
  Task<> SendOutbox(ServerId server);
  void ExpireDeadFragments(Duration query_timeout, Duration release_timeout);
  Task<Result<ObsoleteReply>> HandleObsolete(ObsoleteRequest request);
  // Counts a release of `fragment`, and returns whether it was the last one.
  bool RecordRelease(const FileFragmentKey& fragment);
  Task<> FreeFragments(std::vector<FileFragmentKey> fragments);

  RedundancyContext& context_;
  const RegroupedFragments& regrouped_;
  JobQueue& queue_;
  FallbackHandler on_fallback_;
  ObsoleteGroups groups_;
  ObsoleteCollector collector_;
  std::vector<FileFragmentKey> written_;
  std::vector<FileFragmentKey> searched_;  // The part of them that the current round searches.
  TimePoint write_time_;                   // Of the latest one.
  TimePoint overwrite_time_ = TimePoint::min();
  std::map<FileFragmentKey, DeadFragment> dead_fragments_;
  std::uint64_t obsolete_bytes_ = 0;
  TimePoint progress_time_ = TimePoint::min();
  std::map<ServerId, Outbox> outboxes_;
  std::uint64_t available_bytes_ = 0;  // At the start of the round.
  bool has_urgent_peer_ = false;
  bool is_idle_ = false;  // RunRounds waits for work.
  Condition round_due_;
  TaskScope frees_;
  TaskScope tasks_;
};

}  // namespace stripeflow
