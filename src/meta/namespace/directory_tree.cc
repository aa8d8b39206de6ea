#include "meta/namespace/directory_tree.h"

#include <sys/stat.h>
#include <unistd.h>

#include <set>

#include "meta/active_format.h"
#include "meta/locks/session_check.h"
#include "meta/namespace/extended_attributes.h"
#include "meta/namespace/file_queries.h"
#include "meta/namespace/hard_links.h"
#include "meta/namespace/migration_manager.h"
#include "meta/namespace/placement.h"
#include "meta/namespace/reservations.h"
#include "meta/placement/pool_records.h"
#include "protocol/permissions.h"

namespace stripeflow::meta {
namespace {

// A rename watches every ancestor of its target.
constexpr std::size_t kMaxRenameDepth = kMaxTransactionOperationCount / 2;

Status ValidateCreateRequest(const CreateRequest& request) {
  if (request.type > FileType::kSymlink) {
    return MakeError(EINVAL, "unknown file type={}", static_cast<int>(request.type));
  }
  if (request.reservation &&
      (request.type != FileType::kRegular || request.reservation->id <= kRootDirectoryId)) {
    return MakeError(EINVAL, "file={} cannot be reserved for type={}", request.reservation->id,
                     static_cast<int>(request.type));
  }
  const std::string& target = request.symlink_target;
  if (request.type != FileType::kSymlink) {
    return target.empty() ? Status() : MakeError(EINVAL, "only a symlink has a symlink_target");
  }
  if (target.empty()) return MakeError(ENOENT, "symlink_target is empty");
  if (target.size() > kMaxPathSize) {
    return MakeError(ENAMETOOLONG, "symlink_target size={} exceeds {}", target.size(),
                     kMaxPathSize);
  }
  if (target.find('\0') != std::string::npos) {
    return MakeError(EINVAL, "symlink_target contains a null byte");
  }
  return {};
}

// Reads the directory that is to get a new entry, or to lose that of `removed_file`, and checks
// that `caller` may change it. Changes of entries leave its record alone, so they do not conflict.
Task<Result<FileInfo>> ReadParent(Operation& operation, const PathReference& path, FileId id,
                                  const std::optional<Caller>& caller,
                                  const FileInfo* removed_file = nullptr) {
  SF_CO_ASSIGN_OR_RETURN(auto parent, co_await operation.Read<FileInfo>(kFiles.GetKey(id)));
  if (!parent.exists()) co_return MakePathError(ENOENT, path);
  if (parent.value.type != FileType::kDirectory) co_return MakePathError(ENOTDIR, path);
  if (caller) {
    const Status status = removed_file != nullptr
                              ? CheckEntryRemoval(*caller, parent.value, *removed_file)
                              : CheckEntryCreation(*caller, parent.value);
    SF_CO_RETURN_IF_ERROR(status.WithContext(path.path));
  }
  co_return std::move(parent.value);
}

// Resolves a path whose last entry is to be removed or replaced.
Task<Result<ResolvedPath>> ResolveEntry(Operation& operation, PathHints& hints,
                                        const PathReference& path) {
  Result<ResolvedPath> resolved =
      co_await ResolvePath(operation, hints, path, /*follows_symlink=*/false);
  if (resolved.ok() && resolved->name.empty()) {
    co_return MakeError(EINVAL, "path='{}' does not end in a file name", path.path);
  }
  co_return resolved;
}

// The keys that UnlinkFile reads for `orphan_session`.
std::vector<KeyRange> ListSessionKeys(SessionId orphan_session) {
  if (orphan_session == 0) return {};
  return {{kSessions.GetKey(orphan_session)}};
}

Status CheckEntryVersion(const EntryVersion& actual, const EntryVersion& expected,
                         const PathReference& path) {
  if (actual == expected) return {};
  return MakeError(kPreconditionError, "{} has changed since the client read it", path.path);
}

// Watches the ancestors of `new_parent`, so that concurrent renames cannot form a cycle together.
Task<Status> CheckNoCycle(Operation& operation, const RenameRequest& request, FileId directory,
                          FileId new_parent) {
  FileId ancestor = new_parent;
  for (std::size_t depth = 0; ancestor != kRootDirectoryId; ++depth) {
    if (ancestor == directory) {
      co_return MakeError(EINVAL, "cannot move {} into its own subtree at {}", request.source.path,
                          request.target.path);
    }
    if (depth == kMaxRenameDepth) co_return MakePathError(ENAMETOOLONG, request.target);
    SF_CO_ASSIGN_OR_RETURN(const auto file,
                           co_await operation.Read<FileInfo>(kFiles.GetKey(ancestor)));
    if (!file.exists()) co_return MakeConflictError();
    ancestor = file.value.parent;
  }
  co_return Status();
}

Task<Status> CheckEmpty(Operation& operation, const PathReference& path, FileId directory) {
  // Every new entry rewrites this key.
  SF_CO_RETURN_IF_ERROR(co_await operation.Read<DirectoryTimes>(kDirectoryTimes.GetKey(directory)));
  const KeyRange range = kEntries.GetChildRange(directory, 1);
  SF_CO_ASSIGN_OR_RETURN(const RangeResult first, co_await ReadRange(operation.store(), range));
  co_return first.entries.empty() ? Status() : MakePathError(ENOTEMPTY, path);
}

Status ValidateNames(const std::vector<std::string>& names) {
  if (names.size() > RemoveFilesRequest::kMaxNameCount) {
    return MakeError(EINVAL, "name_count={} exceeds {}", names.size(),
                     RemoveFilesRequest::kMaxNameCount);
  }
  std::set<std::string_view> distinct_names;
  for (const std::string& name : names) {
    if (name.size() > kMaxNameSize)
      return MakeError(ENAMETOOLONG, "name size={} exceeds {}", name.size(), kMaxNameSize);
    if (!distinct_names.insert(name).second)
      return MakeError(EINVAL, "name='{}' is repeated", name);
  }
  return {};
}

// Buffers the deletion of all keys of `file` but its entry.
void DeleteRecords(Operation& operation, const FileInfo& file) {
  operation.Delete(kFiles.GetKey(file.id));
  if (file.user_attribute_version != 0) operation.Delete(kUserAttributes.GetKey(file.id));
  if (file.type == FileType::kDirectory) operation.Delete(kDirectoryTimes.GetKey(file.id));
}

}  // namespace

Task<Result<CreateReply>> DirectoryTree::Create(Operation& operation,
                                                const CreateRequest& request) {
  SF_CO_RETURN_IF_ERROR(ValidateCreateRequest(request));
  SF_CO_RETURN_IF_ERROR(co_await PrefetchForCreate(operation, request));
  const bool opens_existing = !request.is_exclusive && request.type == FileType::kRegular;
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath resolved,
                         co_await ResolvePath(operation, hints_, request.path, opens_existing));
  CreateReply reply{.is_created = resolved.id == 0};
  if (!reply.is_created) {
    if (!opens_existing) co_return MakePathError(EEXIST, request.path);
    SF_CO_ASSIGN_OR_RETURN(reply.file, co_await ReadFile(operation, request.path, resolved));
    // Like a lookup, an open takes effect at its read and conflicts with nothing.
    operation.DiscardWatches();
    if (reply.file.type == FileType::kDirectory) co_return MakePathError(EISDIR, request.path);
    co_return reply;
  }
  if (resolved.name.empty()) co_return MakePathError(ENOENT, request.path);
  if (resolved.has_trailing_slash && request.type != FileType::kDirectory) {
    co_return MakePathError(EISDIR, request.path);
  }
  SF_CO_ASSIGN_OR_RETURN(FileInfo parent, co_await ReadParent(operation, request.path,
                                                              resolved.parent, request.caller));
  SF_CO_ASSIGN_OR_RETURN(reply.file, co_await MakeFile(operation, request, resolved, parent));
  LinkFile(operation, reply.file, resolved);
  if (request.caller) reply.directory = TouchDirectory(operation, std::move(parent));
  if (request.type == FileType::kDirectory) TouchDirectory(operation, reply.file.id);
  co_return reply;
}

Task<Result<FileInfo>> DirectoryTree::Link(Operation& operation, const LinkRequest& request,
                                           WriterProbes& probes) {
  std::vector<KeyRange> keys = {{kFiles.GetKey(request.file)}};
  hints_.PredictKeys(request.path, /*needs_parent=*/true, keys);
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(
      const ResolvedPath resolved,
      co_await ResolvePath(operation, hints_, request.path, /*follows_symlink=*/false));
  if (resolved.id != 0) co_return MakePathError(EEXIST, request.path);
  if (resolved.has_trailing_slash) co_return MakePathError(ENOENT, request.path);
  SF_CO_RETURN_IF_ERROR(
      co_await ReadParent(operation, request.path, resolved.parent, request.caller));
  SF_CO_ASSIGN_OR_RETURN(auto stored,
                         co_await operation.Read<FileInfo>(kFiles.GetKey(request.file)));
  FileInfo& file = stored.value;
  if (!stored.exists()) SF_CO_RETURN_IF_ERROR(co_await CheckNotMigrated(operation, {request.file}));
  if (file.parent == 0) co_return MakeError(ENOENT, "file={} has been removed", request.file);
  if (file.type == FileType::kDirectory)
    co_return MakeError(EPERM, "file={} is a directory", file.id);
  if (file.other_link_count + 1 >= kMaxLinkCount) {
    co_return MakeError(EMLINK, "file={} has the maximum link_count={}", file.id, kMaxLinkCount);
  }
  SF_CO_RETURN_IF_ERROR(co_await CheckNoFailedWrite(operation, file, probes));
  SF_CO_RETURN_IF_ERROR(co_await RecordUnindexedName(operation, file));
  AddLink(operation, file, resolved);
  LinkFile(operation, file, resolved);
  co_return file;
}

Task<Status> DirectoryTree::PrefetchForCreate(Operation& operation, const CreateRequest& request) {
  const PathReference& path = request.path;
  // Only a path of one component can be the key of an entry.
  if (request.is_exclusive &&
      records_.Speculate(operation, {kEntries.GetKey(path.base, path.path),
                                     kFiles.GetKey(path.base), kMembershipKey})) {
    co_return Status();
  }
  std::vector<KeyRange> keys = {{kMembershipKey}};
  hints_.PredictKeys(path, /*needs_parent=*/true, keys);
  co_return co_await operation.store().Prefetch(std::move(keys));
}

Task<Result<FileInfo>> DirectoryTree::MakeFile(Operation& operation, const CreateRequest& request,
                                               const ResolvedPath& resolved,
                                               const FileInfo& parent) {
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView(operation.store()));
  const std::int64_t now_ns = clock_.GetUnixTimeNs();
  FileInfo file{.type = request.type,
                .mode = request.mode & ALLPERMS,
                .uid = request.uid,
                .gid = request.gid,
                .access_time_ns = now_ns,
                .modification_time_ns = now_ns,
                .parent = resolved.parent,
                .name = resolved.name,
                .symlink_target = request.symlink_target};
  if (request.reservation) {
    file.id = request.reservation->id;
  } else {
    SF_CO_ASSIGN_OR_RETURN(file.id, co_await file_ids_.Allocate(view->revision));
  }
  InheritAttributes(parent, request, file);
  if (file.type == FileType::kDirectory) file.striping = parent.striping;
  if (file.type == FileType::kRegular) {
    const Striping striping =
        MergeStriping({request.stripe_size, request.stripe_count},
                      MergeStriping(parent.striping, request.default_striping));
    SF_CO_ASSIGN_OR_RETURN(file.layout, co_await PlaceFile(*view, file.id, striping, file.name));
    operation.Watch(kMembershipKey, view->revision);
    if (const std::optional<FileReservation>& reservation = request.reservation) {
      const FileReservation current{file.id, file.layout, view->revision,
                                    parent.permission_version};
      SF_CO_RETURN_IF_ERROR(co_await CheckReservation(operation, *view, *reservation, current));
      file.layout = reservation->layout;
    }
    LinkPoolsOfFile(operation, *view, file.layout);
  }
  co_return file;
}

Task<Result<Layout>> DirectoryTree::PlaceFile(const ClusterView& view, FileId id, Striping striping,
                                              std::string_view name) {
  // A layout is permanent, and the other servers are probably about to start too.
  if (views_.HasRestartWithin(GetStartWaitDuration(view)))
    co_return MakeError(kMetaUnavailableError,
                        "a new file waits for the servers that are starting");
  const bool is_copy = name.starts_with(kRebalanceCopyPrefix);
  SF_CO_ASSIGN_OR_RETURN(Layout layout,
                         ChooseLayout(view, id, striping.stripe_size, striping.stripe_count,
                                      /*keeps_width=*/is_copy));
  if (LacksDomainOfDownServer(view, layout)) {
    co_return MakeError(kMetaUnavailableError,
                        "a new file waits for a server of a third failure domain; start one, or "
                        "drain those that are down");
  }
  if (!is_copy) SF_CO_RETURN_IF_ERROR(co_await shortage_wait_.CheckLayout(view, layout));
  co_return layout;
}

Task<Result<PrepareCreateReply>> DirectoryTree::PrepareCreate(Operation& operation,
                                                              const PrepareCreateRequest& request) {
  const PathReference path{request.directory, request.name};
  std::vector<KeyRange> keys = {{kMembershipKey}, {kDirectoryTimes.GetKey(request.directory)}};
  hints_.PredictKeys(path, /*needs_parent=*/true, keys);
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  PrepareCreateReply reply;
  SF_CO_ASSIGN_OR_RETURN(reply.directory,
                         co_await ReadParent(operation, path, request.directory, std::nullopt));
  SF_CO_RETURN_IF_ERROR(co_await AddDirectoryTimes(operation, reply.directory));
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath resolved,
                         co_await ResolveEntry(operation, hints_, path));
  if (resolved.id != 0) {
    SF_CO_ASSIGN_OR_RETURN(reply.file, co_await ReadFile(operation, path, resolved));
    SF_CO_RETURN_IF_ERROR(co_await AddDirectoryTimes(operation, *reply.file));
    co_return reply;
  }
  SF_CO_ASSIGN_OR_RETURN(const auto view, co_await views_.GetCurrentView(operation.store()));
  const Result<FileId> id = co_await file_ids_.Allocate(view->revision);
  if (!id.ok()) co_return reply;
  const Striping striping = MergeStriping(reply.directory.striping, request.default_striping);
  const Result<Layout> layout = co_await PlaceFile(*view, *id, striping, request.name);
  if (layout.ok())
    reply.reservation = {*id, *layout, view->revision, reply.directory.permission_version};
  co_return reply;
}

Task<Result<RemoveReply>> DirectoryTree::Remove(Operation& operation,
                                                const RemoveRequest& request) {
  SF_CO_RETURN_IF_ERROR(co_await PrefetchForRemove(operation, request));
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath resolved,
                         co_await ResolveEntry(operation, hints_, request.path));
  SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await ReadFile(operation, request.path, resolved));
  SF_CO_RETURN_IF_ERROR(CheckEntryVersion(GetEntryVersion(file), request.expected, request.path));
  FileInfo parent;
  if (request.caller) {
    SF_CO_ASSIGN_OR_RETURN(parent, co_await ReadParent(operation, request.path, resolved.parent,
                                                       request.caller, &file));
  }
  SF_CO_ASSIGN_OR_RETURN(RemoveReply reply,
                         co_await UnlinkFile(operation, request.path, resolved, file,
                                             request.is_directory, request.orphan_session));
  DeleteEntry(operation, resolved);
  if (request.caller) reply.directory = TouchDirectory(operation, std::move(parent));
  co_return reply;
}

Task<Result<RemoveFilesReply>> DirectoryTree::RemoveFiles(Operation& operation,
                                                          const RemoveFilesRequest& request) {
  SF_CO_RETURN_IF_ERROR(ValidateNames(request.names));
  std::vector<KeyRange> keys = {{kActiveFormatKey}, {kLastMutationKey}};
  for (const std::string& name : request.names)
    keys.push_back({kEntries.GetKey(request.directory, name)});
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::exchange(keys, {})));
  SF_CO_RETURN_IF_ERROR(
      co_await CheckFormatIsActive(operation, RemoveFilesRequest::kFormatVersion));
  SF_CO_ASSIGN_OR_RETURN(const auto last_mutation,
                         co_await ReadValue<Marker>(operation.store(), kLastMutationKey));
  // Every change of an entry also changes the record that has its name, so only that is watched.
  std::vector<FileId> ids;
  for (const std::string& name : request.names) {
    std::string key = kEntries.GetKey(request.directory, name);
    SF_CO_ASSIGN_OR_RETURN(const auto entry,
                           co_await ReadValue<EntryRecord>(operation.store(), std::move(key)));
    ids.push_back(entry.value.id);
    if (entry.exists()) keys.push_back({kFiles.GetKey(entry.value.id)});
  }
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));

  RemoveFilesReply reply{.revision = last_mutation.revision};
  std::vector<FileDeletion> deletions;
  for (std::uint32_t index = 0; index < ids.size(); ++index) {
    if (ids[index] == 0) continue;
    SF_CO_ASSIGN_OR_RETURN(auto stored,
                           co_await operation.Read<FileInfo>(kFiles.GetKey(ids[index])));
    FileInfo& file = stored.value;
    const ResolvedPath resolved{request.directory, request.names[index]};
    if (!IsRecordedName(file, resolved) || file.type == FileType::kDirectory ||
        file.other_link_count != 0 ||
        std::max(file.entry_revision, file.last_truncate.revision) > request.max_revision) {
      reply.skipped_indexes.push_back(index);
      continue;
    }
    DeleteEntry(operation, resolved);
    DeleteRecords(operation, file);
    if (file.type == FileType::kRegular)
      deletions.push_back({file.id, std::move(file.layout.servers)});
  }
  events_.AppendDeletions(operation, std::move(deletions));
  co_return reply;
}

Task<Status> DirectoryTree::PrefetchForRemove(Operation& operation, const RemoveRequest& request) {
  const PathReference& path = request.path;
  std::vector<KeyRange> keys = ListSessionKeys(request.orphan_session);
  // The client has just looked the name up. Only a path of one component can be the key of an
  // entry.
  std::vector<std::string> recent_keys = {kEntries.GetKey(path.base, path.path),
                                          kFiles.GetKey(request.expected.file)};
  if (request.caller) recent_keys.push_back(kFiles.GetKey(path.base));
  for (const KeyRange& session : keys) recent_keys.push_back(session.key);
  if (records_.Speculate(operation, recent_keys)) co_return Status();
  hints_.PredictKeys(path, /*needs_parent=*/request.caller.has_value(), keys);
  co_return co_await operation.store().Prefetch(std::move(keys));
}

Task<Status> DirectoryTree::PrefetchForRename(Operation& operation, const RenameRequest& request) {
  std::vector<KeyRange> keys = ListSessionKeys(request.orphan_session);
  std::vector<std::string> recent_keys = {kEntries.GetKey(request.source.base, request.source.path),
                                          kEntries.GetKey(request.target.base, request.target.path),
                                          kFiles.GetKey(request.expected_source.file),
                                          kFiles.GetKey(request.source.base),
                                          kFiles.GetKey(request.target.base)};
  if (request.expected_target.file != 0) {
    recent_keys.push_back(kFiles.GetKey(request.expected_target.file));
    for (const KeyRange& session : keys) recent_keys.push_back(session.key);
  }
  if (records_.Speculate(operation, recent_keys)) co_return Status();
  hints_.PredictKeys(request.source, /*needs_parent=*/request.caller.has_value(), keys);
  hints_.PredictKeys(request.target, /*needs_parent=*/true, keys);
  co_return co_await operation.store().Prefetch(std::move(keys));
}

Task<Result<RemoveReply>> DirectoryTree::Rename(Operation& operation, const RenameRequest& request,
                                                WriterProbes& probes) {
  SF_CO_RETURN_IF_ERROR(co_await PrefetchForRename(operation, request));
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath source,
                         co_await ResolveEntry(operation, hints_, request.source));
  SF_CO_ASSIGN_OR_RETURN(const ResolvedPath target,
                         co_await ResolveEntry(operation, hints_, request.target));
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, request.source, source));
  SF_CO_RETURN_IF_ERROR(
      CheckEntryVersion(GetEntryVersion(file), request.expected_source, request.source));
  if (target.id != 0 && !request.allows_replace) co_return MakePathError(EEXIST, request.target);
  if (target.id == file.id) co_return RemoveReply();
  const bool is_directory = file.type == FileType::kDirectory;
  if (target.has_trailing_slash && !is_directory) co_return MakePathError(ENOTDIR, request.target);
  FileInfo replaced;
  if (target.id != 0) {
    SF_CO_ASSIGN_OR_RETURN(replaced, co_await ReadFile(operation, request.target, target));
  }
  if (request.caller) {
    SF_CO_RETURN_IF_ERROR(
        co_await ReadParent(operation, request.source, source.parent, request.caller, &file));
  }
  SF_CO_ASSIGN_OR_RETURN(
      FileInfo parent, co_await ReadParent(operation, request.target, target.parent, request.caller,
                                           target.id != 0 ? &replaced : nullptr));
  if (is_directory && target.parent != source.parent) {
    // Its ".." entry changes.
    if (request.caller) {
      SF_CO_RETURN_IF_ERROR(CheckAccess(*request.caller, Permissions::FromFile(file), W_OK));
    }
    SF_CO_RETURN_IF_ERROR(co_await CheckNoCycle(operation, request, file.id, target.parent));
  }
  SF_CO_RETURN_IF_ERROR(co_await CheckNoFailedWrite(operation, file, probes));
  RemoveReply reply;
  if (target.id != 0) {
    SF_CO_ASSIGN_OR_RETURN(reply, co_await UnlinkFile(operation, request.target, target, replaced,
                                                      is_directory, request.orphan_session));
  }
  SF_CO_RETURN_IF_ERROR(
      CheckEntryVersion(GetEntryVersion(replaced), request.expected_target, request.target));
  DeleteEntry(operation, source);
  if (target.parent != source.parent && IsRecordedName(file, source)) {
    auto move = is_directory ? RecordUnindexedName(operation, file)
                             : MoveWriteIntents(operation, file, file.id, target.parent);
    SF_CO_RETURN_IF_ERROR(co_await move);
  }
  MoveLink(operation, file, source, target);
  LinkFile(operation, file, target);
  if (request.caller) reply.directory = TouchDirectory(operation, std::move(parent));
  co_return reply;
}

Task<Status> DirectoryTree::ReplaceFile(Operation& operation, FileInfo& original, FileInfo& copy) {
  SF_CO_RETURN_IF_ERROR(co_await TransferLinks(operation, original, copy));
  if (copy.parent != 0) DeleteEntry(operation, {copy.parent, copy.name});
  copy.parent = original.parent;
  copy.name = original.name;
  LinkFile(operation, copy, {copy.parent, copy.name});
  DeleteFile(operation, original);
  co_return Status();
}

Task<Result<EmptyReply>> DirectoryTree::ReleaseOrphan(Operation& operation,
                                                      const ReleaseOrphanRequest& request) {
  const std::string key = kOrphans.GetKey(request.session, request.file);
  const bool is_speculative = records_.Speculate(operation, {key, kFiles.GetKey(request.file)});
  if (!is_speculative) {
    std::vector<KeyRange> keys = {{key}, {kFiles.GetKey(request.file)}};
    SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  }
  SF_CO_ASSIGN_OR_RETURN(const auto orphan, co_await operation.Read<Marker>(key));
  // No commit would verify that outcome.
  if (!orphan.exists() && is_speculative) co_return MakeConflictError();
  if (!orphan.exists()) co_return EmptyReply();
  SF_CO_ASSIGN_OR_RETURN(const auto file,
                         co_await operation.Read<FileInfo>(kFiles.GetKey(request.file)));
  if (file.exists()) DeleteFile(operation, file.value);
  operation.Delete(key);
  co_return EmptyReply();
}

Task<Result<EmptyReply>> DirectoryTree::DeleteUnknownFile(Operation& operation,
                                                          const DeleteUnknownFileRequest& request) {
  if (request.servers.size() > kMaxServerSetSize) {
    co_return MakeError(EINVAL, "server_count={} exceeds {}", request.servers.size(),
                        kMaxServerSetSize);
  }
  SF_CO_ASSIGN_OR_RETURN(const auto file,
                         co_await operation.Read<FileInfo>(kFiles.GetKey(request.file)));
  if (file.exists()) co_return MakeError(EEXIST, "file={} exists", request.file);
  events_.Append(operation, {request.file, request.servers});
  co_return EmptyReply();
}

void DirectoryTree::LinkFile(Operation& operation, FileInfo& file, const ResolvedPath& resolved) {
  WriteRenamedFile(operation, file);
  const std::string key = kEntries.GetKey(resolved.parent, resolved.name);
  const EntryRecord entry{file.id, file.type};
  operation.Write(key, entry);
  hints_.Record(key, entry);
  TouchDirectory(operation, resolved.parent);
}

void DirectoryTree::WriteRenamedFile(Operation& operation, FileInfo& file) {
  file.entry_revision = kCommitRevision;
  file.change_time_ns = clock_.GetUnixTimeNs();
  operation.Write(kFiles.GetKey(file.id), file);
}

void DirectoryTree::DeleteEntry(Operation& operation, const ResolvedPath& resolved) {
  const std::string key = kEntries.GetKey(resolved.parent, resolved.name);
  operation.Delete(key);
  hints_.Record(key, {});
  TouchDirectory(operation, resolved.parent);
}

Task<Result<RemoveReply>> DirectoryTree::UnlinkFile(Operation& operation, const PathReference& path,
                                                    const ResolvedPath& resolved, FileInfo file,
                                                    bool expects_directory,
                                                    SessionId orphan_session) {
  if ((file.type == FileType::kDirectory) != expects_directory) {
    co_return MakePathError(expects_directory ? ENOTDIR : EISDIR, path);
  }
  if (expects_directory) SF_CO_RETURN_IF_ERROR(co_await CheckEmpty(operation, path, file.id));
  if (file.other_link_count != 0) {
    SF_CO_RETURN_IF_ERROR(co_await RemoveLink(operation, file, resolved));
    WriteRenamedFile(operation, file);
    co_return RemoveReply();
  }
  if (file.type == FileType::kRegular && orphan_session != 0) {
    SF_CO_RETURN_IF_ERROR(co_await RequireOpenSession(operation, orphan_session));
    file.parent = 0;
    file.name.clear();
    file.change_time_ns = clock_.GetUnixTimeNs();
    operation.Write(kFiles.GetKey(file.id), file);
    operation.Write(kOrphans.GetKey(orphan_session, file.id), Marker());
    co_return RemoveReply{file.id};
  }
  DeleteFile(operation, file);
  co_return RemoveReply{file.id};
}

void DirectoryTree::DeleteFile(Operation& operation, const FileInfo& file) {
  DeleteRecords(operation, file);
  if (file.type == FileType::kRegular) events_.Append(operation, {file.id, file.layout.servers});
}

std::int64_t DirectoryTree::TouchDirectory(Operation& operation, FileId id) {
  const std::int64_t now_ns = clock_.GetUnixTimeNs();
  operation.Write(kDirectoryTimes.GetKey(id), DirectoryTimes{now_ns, now_ns});
  return now_ns;
}

FileInfo DirectoryTree::TouchDirectory(Operation& operation, FileInfo directory) {
  directory.modification_time_ns = TouchDirectory(operation, directory.id);
  directory.change_time_ns = std::max(directory.change_time_ns, directory.modification_time_ns);
  return directory;
}

}  // namespace stripeflow::meta
