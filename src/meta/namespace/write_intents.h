#pragma once

#include <map>

#include "meta/key_value/operation.h"
#include "protocol/write_intent_messages.h"

// Stores the write intents, and refuses a new name for a file or directory that has a dead one. An
// intent is dead once it is abandoned or its session has ended. A file whose
// `user_attribute_version` is 0 has never had one, which saves most calls a read.
namespace stripeflow::meta {

// The state of one rename or link that waits for the sessions of live intents to answer a probe.
class WriterProbes {
 public:
  // Returns whether the call must wait for `session`. Only those from before the first Poll count.
  bool NeedsAnswer(SessionId session);
  // Whether NeedsAnswer has returned true since the last Poll.
  bool is_waiting() const { return is_waiting_; }
  // Sends the probes, or reads their answers.
  Task<Status> Poll(KeyValueStore& store);

 private:
  struct Entry {
    SessionProbe probe;
    bool is_answered = false;
  };
  static Task<Status> PollSession(KeyValueStore& store, SessionId session, Entry& entry);

  std::map<SessionId, Entry> entries_;
  bool has_polled_ = false;
  bool is_waiting_ = false;
};

Task<Result<UpdateWriteIntentsReply>> UpdateWriteIntents(SpaceLimiter& space, Operation& operation,
                                                         const UpdateWriteIntentsRequest& request);

// Returns EIO if `file`, or a file below that directory, has a dead intent. Returns
// kMetaUnavailableError if `probes` needs answers first.
Task<Status> CheckWriteIntents(Operation& operation, const FileInfo& file, WriterProbes& probes);
// Returns kFailedWriteAttributeName's value for a file with a dead intent.
Task<Result<std::optional<std::string>>> DescribeDeadWriteIntent(Operation& operation,
                                                                 const FileInfo& file);
// Deletes all intents of `file`, and returns whether it had any.
Task<Result<bool>> ClearWriteIntents(Operation& operation, const FileInfo& file);
// Gives the intents of `file` to `id` in the directory `parent`. That is the file after a rename,
// or the copy that replaces it.
Task<Status> MoveWriteIntents(Operation& operation, const FileInfo& file, FileId id, FileId parent);
// Call it for a link of `file`, or the move of that directory to another parent. The renames of
// their new ancestors then find their intents.
Task<Status> RecordUnindexedName(Operation& operation, const FileInfo& file);

// Deletes the intents of deleted files, and the keys that refer to deleted intents.
Task<Status> DeleteObsoleteWriteIntents(KeyValueStore& store);

}  // namespace stripeflow::meta
