#pragma once

#include <map>
#include <set>

#include "protocol/mark_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Gives each size mark of this disk a copy in another failure domain. A write that fails may store
// only one of its two copies, and a size query may skip one server, so the size of an idle file
// would otherwise depend on which servers answer first.
class MarkReplicator {
 public:
  explicit MarkReplicator(RedundancyContext& context);

  // Call before appending a client's marks. `holders` are the servers to which it sends them.
  void NoteMarks(FileId file, const std::vector<Dependency>& holders);
  // Whether marks that are older than the latest round may lack their copy. They must stay recent,
  // because a restart checks only the recent files.
  bool has_backlog() const { return has_backlog_; }

 private:
  // The server that should have the file's marks, or kNoServer for any in another domain.
  using PendingSet = std::set<std::pair<ServerId, FileId>>;

  Task<> Run();
  void AddPendingFile(ServerId target, FileId file);
  // Continues the listing of the recent files, until it ends or `pending_` is half full.
  Task<Status> AddRecentFiles();
  Task<> Replicate(PendingSet pending);
  // Returns kNoServer if the file needs no copy.
  Task<Result<ServerId>> ChooseTarget(FileId file);
  Task<Status> SendMarks(ServerId target, std::span<const FileId> files);
  void RecordFailure(FileId file);
  Task<Result<EmptyReply>> HandleReplicate(ReplicateMarksRequest request);

  RedundancyContext& context_;
  PendingSet pending_;
  // Set after a start, and after `pending_` has overflowed.
  std::optional<FileId> listing_cursor_ = 0;
  bool has_overflowed_ = false;
  bool has_failed_ = false;  // In the current round.
  bool has_backlog_ = true;
  Condition file_added_;
  TaskScope tasks_;
};

}  // namespace stripeflow
