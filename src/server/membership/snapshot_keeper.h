#pragma once

#include "meta_client/meta_client.h"
#include "server/server_options.h"
#include "store/store.h"

namespace stripeflow {

// Saves the membership periodically and after each change, and reports it to a restored etcd
// (docs/internals/restore.md).
class SnapshotKeeper {
 public:
  // `options.snapshot_file` must be set.
  SnapshotKeeper(MetaClient& meta, const ServerOptions& options)
      : meta_(meta), options_(options), changed_(meta.loop()), mutex_(meta.loop(), 1) {}

  // Never returns. Run it while the server waits for its registration.
  Task<> ReportToRestores(const Store& store);
  // Saves the current membership soon.
  void NoteView(const ClusterView& view);
  // Returns once a restore would find the view of `revision`, with this server or without it.
  Task<> WaitUntilSaved(Revision revision);
  // Handles a SaveSnapshotRequest.
  Task<Result<EmptyReply>> SaveRevision(Revision revision);
  // Call it with the `revision` of a view in which the repair of a stale disk has ended. Until the
  // peers have saved that too, a restore without this server would count the disk as lost.
  void NoteRepairEnd(Revision revision) { repair_end_saver_.Spawn(WaitUntilSaved(revision)); }
  bool has_unsaved_repair_end() const { return repair_end_saver_.size() != 0; }
  Revision saved_revision() const { return saved_revision_; }

 private:
  // Waits for the metadata service. Does nothing if the file has `sufficient_revision`.
  Task<Status> SaveSnapshot(Revision sufficient_revision = std::numeric_limits<Revision>::max());
  Task<> SaveChanges();

  MetaClient& meta_;
  const ServerOptions& options_;
  std::size_t server_count_ = 0;
  Revision view_revision_ = 0;
  Revision saved_revision_ = 0;  // Of a view that this server has applied.
  Revision file_revision_ = 0;
  bool has_changed_ = false;
  Condition changed_;
  Semaphore mutex_;
  TaskScope saver_;
  TaskScope repair_end_saver_;
};

}  // namespace stripeflow
