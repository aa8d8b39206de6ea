#pragma once

#include <array>
#include <list>
#include <map>

#include "base/async.h"
#include "etcd/key_value_store.h"
#include "meta/restore/witness_set.h"
#include "net/service.h"
#include "protocol/meta_membership_messages.h"

namespace stripeflow::meta {

// Holds the latest EtcdProgress that this service or a storage server has seen, and passes it to
// the servers and to the etcd members that are starting. It needs no answer from etcd.
class EtcdProgressExchange {
 public:
  // Without `expects_keepers`, no call waits for a server.
  EtcdProgressExchange(EventLoop& loop, KeyValueDatabase& database, bool expects_keepers)
      : loop_(loop),
        database_(database),
        expects_keepers_(expects_keepers),
        request_arrived_(loop),
        round_ended_(loop) {}

  // From then on it ignores the progress of other clusters.
  void SetClusterId(std::uint64_t cluster_id);
  void Advance(const EtcdProgress& progress);
  const EtcdChange& last_change() const { return progress_.last_change; }
  // The changes of `generation` that servers have reported, and that etcd may lack. A server's last
  // change may be the only evidence of a rollback, and the reply replaces it with a later one. See
  // specs/returning_witness.pml.
  std::vector<EtcdChange> ListUncheckedChanges(std::uint64_t generation);
  // etcd has `change`.
  void MarkChecked(const EtcdChange& change);
  // Returns a committed entry of a rolled-back etcd. If its term is that of the current members'
  // last entry, it first starts another one, since the two logs would look alike.
  Task<Result<RaftEntryId>> GetDistinctEntry();
  // Announces that the log with `entry` is rolled back, until a change in a later term.
  void AnnounceRollback(const RaftEntryId& entry);
  Task<Result<ExchangeEtcdProgressReply>> Exchange(SessionPtr session,
                                                   ExchangeEtcdProgressRequest request);
  // Before SetClusterId, these tell what the storage servers have reported.
  bool KnowsCluster() const { return progress_.cluster_id != 0; }
  std::size_t GetServerCount() const { return witnesses_.size(); }

  // Only the servers that have a live disk in `view` count as witnesses.
  void NoteView(const ClusterView& view);
  // Must precede the Advance to a change that follows `version`, the write of `record`.
  void NoteWitnessRecord(WitnessRecord record, const EtcdChange& version);
  const WitnessRecord& witness_record() const { return record_; }

  // Fails with kMetaUnavailableError if there are witnesses, and at most half of them are live.
  Status CheckMajorityIsLive() const;
  // Succeeds once a majority of the witnesses has the latest change on disk. Otherwise it fails
  // with kMetaUnavailableError, and names the silent ones.
  Task<Status> SaveLastChange();
  // For replies that acknowledge no change. It also returns if the remaining witnesses are silent.
  Task<> TrySaveLastChange() { return TrySave(progress_.last_change); }
  // The same for a reply that shows no change after `revision`.
  Task<> TrySaveChangesThrough(Revision revision) {
    const EtcdChange& last = progress_.last_change;
    return TrySave(std::min(last, EtcdChange{last.generation, revision}));
  }

 private:
  struct Witness {
    std::weak_ptr<Session> session;  // Empty if the server cannot save progress.
    EtcdChange saved_change;
    Incarnation live_incarnation = 0;  // 0 unless its disk is live.
    TimePoint reply_time;              // Of the last reply, or the deadline of a delayed one.
    std::optional<EtcdProgress> sent_progress;
  };
  struct DelayedReply {
    ServerId server = 0;
    Promise<bool> requires_save;
  };

  bool MergeProgress(const EtcdProgress& progress);
  Task<> NotifyOneServer();
  Task<> TrySave(EtcdChange change);
  Task<> RunSaveRound();
  void RequestSaves(const EtcdChange& change, std::size_t& remaining_count);
  const Witness* FindLiveWitness(ServerId server) const;
  bool HasSaved(ServerId server, const EtcdChange& change) const;
  bool IsSavedByMajority(const EtcdChange& change) const;
  // Whether `change` lacks a majority, and a witness that still answers has not saved it.
  bool IsSavePending(const EtcdChange& change) const;

  EventLoop& loop_;
  KeyValueDatabase& database_;
  const bool expects_keepers_;
  std::uint64_t cluster_id_ = 0;
  EtcdProgress progress_;
  RaftEntryId found_entry_;       // Of AnnounceRollback, while `progress_` stays in its term.
  bool is_progress_sent_ = true;  // Some server has got the entry of `progress_`.
  std::list<DelayedReply> delayed_replies_;  // Oldest first.
  std::map<ServerId, Witness> witnesses_;
  // The latest one for each cluster id, generation and writer id.
  std::map<std::array<std::uint64_t, 3>, EtcdChange> unchecked_changes_;
  Revision view_revision_ = 0;
  WitnessRecord record_;
  EtcdChange record_version_;
  Condition request_arrived_;
  Condition round_ended_;
  TaskScope worker_;
  TaskScope notification_;
};

}  // namespace stripeflow::meta
