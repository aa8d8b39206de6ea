#pragma once

#include "meta/events/event_log.h"
#include "meta/key_value/recording_store.h"
#include "meta/membership/view_cache.h"
#include "meta/namespace/file_id_allocator.h"
#include "meta/namespace/path_resolver.h"
#include "meta/namespace/write_intents.h"
#include "meta/placement/shortage_wait.h"
#include "protocol/meta_create_messages.h"
#include "protocol/meta_removal_messages.h"

namespace stripeflow::meta {

// The calls that give files their names and take them away.
class DirectoryTree {
 public:
  DirectoryTree(OperationRunner& runner, ViewCache& views, EventLog& events, PathHints& hints,
                RecordingStore& records)
      : clock_(runner.loop()),
        views_(views),
        events_(events),
        hints_(hints),
        records_(records),
        file_ids_(runner) {}

  Task<Result<PrepareCreateReply>> PrepareCreate(Operation& operation,
                                                 const PrepareCreateRequest& request);
  Task<Result<CreateReply>> Create(Operation& operation, const CreateRequest& request);
  Task<Result<FileInfo>> Link(Operation& operation, const LinkRequest& request,
                              WriterProbes& probes);
  Task<Result<RemoveReply>> Remove(Operation& operation, const RemoveRequest& request);
  Task<Result<RemoveFilesReply>> RemoveFiles(Operation& operation,
                                             const RemoveFilesRequest& request);
  Task<Result<RemoveReply>> Rename(Operation& operation, const RenameRequest& request,
                                   WriterProbes& probes);
  // Deletes `original`, and gives its names to `copy` in place of the one that it may have.
  Task<Status> ReplaceFile(Operation& operation, FileInfo& original, FileInfo& copy);
  Task<Result<EmptyReply>> ReleaseOrphan(Operation& operation, const ReleaseOrphanRequest& request);
  Task<Result<EmptyReply>> DeleteUnknownFile(Operation& operation,
                                             const DeleteUnknownFileRequest& request);
  // Of the change that has reserved the ids of new files.
  Revision GetFileIdRevision() const { return file_ids_.block_revision(); }

 private:
  Task<Status> PrefetchForCreate(Operation& operation, const CreateRequest& request);
  Task<Status> PrefetchForRemove(Operation& operation, const RemoveRequest& request);
  Task<Status> PrefetchForRename(Operation& operation, const RenameRequest& request);
  Task<Result<FileInfo>> MakeFile(Operation& operation, const CreateRequest& request,
                                  const ResolvedPath& resolved, const FileInfo& parent);
  Task<Result<Layout>> PlaceFile(const ClusterView& view, FileId id, Striping striping,
                                 std::string_view name);
  // Buffers the record of `file` and its entry.
  void LinkFile(Operation& operation, FileInfo& file, const ResolvedPath& resolved);
  // Buffers the record of a file whose names have changed.
  void WriteRenamedFile(Operation& operation, FileInfo& file);
  void DeleteEntry(Operation& operation, const ResolvedPath& resolved);
  // Takes the name `resolved` from `file`. After the last name, the file is deleted or an orphan.
  Task<Result<RemoveReply>> UnlinkFile(Operation& operation, const PathReference& path,
                                       const ResolvedPath& resolved, FileInfo file,
                                       bool expects_directory, SessionId orphan_session);
  void DeleteFile(Operation& operation, const FileInfo& file);
  // These return the new time, and the attributes that a lookup would then give.
  std::int64_t TouchDirectory(Operation& operation, FileId id);
  FileInfo TouchDirectory(Operation& operation, FileInfo directory);

  const Clock& clock_;
  ViewCache& views_;
  EventLog& events_;
  PathHints& hints_;
  RecordingStore& records_;
  FileIdAllocator file_ids_;
  ShortageWait shortage_wait_{clock_, events_};
};

}  // namespace stripeflow::meta
