#pragma once

#include "meta/key_value/operation.h"
#include "meta/restore/membership_snapshot.h"
#include "protocol/meta_restore_messages.h"

// A repair needs the layout of a file, so it skips the files that a restored etcd lacks. These
// functions record that, and hand the loss back to the server when a later restore has such a file.
// A restore raises etcd's revision, so the creation revision of a file's key identifies its
// history. A recovered copy is in several histories, so it is tracked by its id.
namespace stripeflow::meta {

// Of the ids of the recovered copies. Each server's snapshot of the membership includes them.
inline constexpr std::size_t kMaxCopyRangeCount = 1024;
// A Marker. It exists while copies beyond kMaxCopyRangeCount are recovered without being listed.
inline constexpr const char* kUnlistedCopiesKey = "/stripeflow/unlisted_copies";

// Sets `has_skipped_files` and `deferred_loss` in `view`. `records` are those of kSkippedFiles.
Status AddSkippedFiles(const RangeResult& records, ClusterView& view);

// Call it at the end of a repair or rebuild. `server` is the record from before that.
Task<Status> UpdateSkippedFiles(Operation& operation, ServerId id, const ServerRecord& server);

// Records that the disk of a rebuilt shard, which has registered as `incarnation`, lacks the files
// that the rebuild has skipped.
Task<Status> NoteLossOfSkippedFiles(Operation& operation, ServerId id, Incarnation incarnation);

// Call it when `copy`, whose migration began at `migration_revision`, gets a new record in etcd.
// Fails with EOVERFLOW if its id exceeds kMaxCopyRangeCount, except after AllowUnlistedCopies.
// A repetition writes nothing, so staged replacements do not conflict with each other.
Task<Status> NoteRecoveredCopy(Operation& operation, const FileInfo& copy,
                               Revision migration_revision);

// Holds until ForgetSkippedFiles, or the restore of a backup.
Task<Result<EmptyReply>> AllowUnlistedCopies(Operation& operation,
                                             const AllowUnlistedCopiesRequest& request);

// For a restore: records the revisions that the backup lacks, and sets the `restored_ids` in
// `snapshot`. It reads the record of every file.
Task<Status> FindRestoredFiles(Operation& operation, MembershipSnapshot& snapshot);

// Call it when the files that etcd lacks are deleted.
Task<Status> ForgetSkippedFiles(Operation& operation);

}  // namespace stripeflow::meta
