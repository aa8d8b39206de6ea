#pragma once

#include <map>
#include <span>

#include "protocol/mark_messages.h"
#include "redundancy/context.h"

namespace stripeflow {

// Gives each size mark of this disk copies in `parity_count` other failure domains. A write that
// fails may store only one, and a size query may skip some servers, so the size of an idle file
// would otherwise depend on which servers answer first.
class MarkReplicator {
 public:
  explicit MarkReplicator(RedundancyContext& context);

  // Call before appending a client's `update`. `holders` are the servers to which it sends the
  // marks.
  void NoteMarks(const UpdateFile& update, const std::vector<Dependency>& holders);
  // Whether marks that are older than the latest round may lack their copy. They must stay recent,
  // because a restart checks only the recent files.
  bool has_backlog() const { return has_backlog_; }

 private:
  // By the server that should have the marks, or kNoServer for any in other domains. A state
  // without marks stands for all marks of the file.
  using PendingMap = std::map<std::pair<ServerId, FileId>, FileState>;

  Task<> Run();
  void AddPendingFile(ServerId target, FileId file, const FileState& state = {});
  // Continues the listing of the recent files, until it ends or `pending_` is half full.
  Task<Status> AddRecentFiles();
  Task<> Replicate(PendingMap pending);
  // Returns none if the file needs no copy.
  Task<Result<std::vector<ServerId>>> ChooseTargets(FileId file);
  Task<Status> SendMarks(ServerId target, std::span<const FileMarks> files);
  void RecordFailure(FileId file);
  Task<Result<FileMarks>> HandleGetMarks(GetMarksRequest request);
  Task<Result<EmptyReply>> HandleReplicate(ReplicateMarksRequest request);

  RedundancyContext& context_;
  PendingMap pending_;
  // Set after a start, and after `pending_` has overflowed.
  std::optional<FileId> listing_cursor_ = 0;
  bool has_overflowed_ = false;
  bool has_failed_ = false;  // In the current round.
  bool has_backlog_ = true;
  Condition file_added_;
  TaskScope tasks_;
};

}  // namespace stripeflow
