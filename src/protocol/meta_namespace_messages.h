#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "net/frame.h"
#include "protocol/acl.h"
#include "protocol/caller.h"
#include "protocol/file_state.h"
#include "protocol/layout.h"
#include "protocol/meta_types.h"
#include "protocol/striping.h"

// Names, attributes and layouts. Errors are the errno values of the matching system calls; a file
// id that no longer exists is ESTALE. Clients hold the cluster key and may do anything. A mutation
// with a `caller` is instead checked against that user's permissions, in its own transaction.
namespace stripeflow {

inline constexpr FileId kRootDirectoryId = 1;
inline constexpr std::size_t kMaxNameSize = 255;
inline constexpr std::size_t kMaxPathSize = 4095;
inline constexpr std::uint32_t kMaxLinkCount = 65'000;
inline constexpr std::uint32_t kMaxReplacedLinkCount = 1000;

enum class FileType : std::uint8_t { kRegular, kDirectory, kSymlink };

// `path` relative to the file `base`. A leading '/' starts at the root, and an empty `path` is
// `base` itself. So {.path = "/a/b"}, {parent, "name"} and {id} are all valid.
struct PathReference {
  FileId base = kRootDirectoryId;
  std::string path;
  SF_FIELDS(base, path)
};

// The last committed truncate of a file. All 0 if there was none.
struct LastTruncate {
  Revision revision = 0;
  // The truncate before it. Its versions were taken after `previous_revision` was committed.
  Revision previous_revision = 0;
  std::uint64_t size = 0;
  SF_FIELDS(revision, previous_revision, size)
};

// Everything about a file except its size, which the storage servers know.
struct FileInfo {
  FileId id = 0;
  FileType type = FileType::kRegular;
  std::uint32_t mode = 0;  // Permission bits only (07777).
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::int64_t access_time_ns = 0;
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
  // Counts the changes of `mode`, `uid`, `gid` and the ACLs.
  std::uint64_t permission_version = 0;
  FileId parent = 0;  // 0 for an orphan: a file that is unlinked but still open.
  std::string name;
  Layout layout;  // Of a regular file.
  std::string symlink_target;
  LastTruncate last_truncate;
  // When the file last got or lost a name.
  Revision entry_revision = 0;
  // The number of hard links besides `parent` and `name`.
  std::uint32_t other_link_count = 0;
  // Of a directory, for its new files and directories.
  Striping striping;
  // When a caller last set `modification_time_ns`, which superseded the times of earlier writes.
  std::int64_t superseded_write_time_ns = 0;
  // Mounts buffer the writes of later opens. New files and directories inherit it.
  bool uses_write_behind = false;
  MaskedAclEntries acl_entries;    // With `mode`, the access ACL.
  std::optional<Acl> default_acl;  // Of a directory.
  // Counts the changes of the user attributes. 0 if the file has never had one.
  std::uint64_t user_attribute_version = 0;
  SF_FIELDS(id, type, mode, uid, gid, access_time_ns, modification_time_ns, change_time_ns,
            permission_version, parent, name, layout, symlink_target, last_truncate, entry_revision,
            other_link_count, striping, superseded_write_time_ns, uses_write_behind, acl_entries,
            default_acl, user_attribute_version)
};

// Serves lookup, stat, open, readlink, and the layout of a file id.
struct LookupRequest {
  static constexpr MessageType kType = 128;
  using Reply = FileInfo;
  PathReference path;
  // For the last component. Earlier ones are always followed, within the cluster's namespace.
  bool follows_symlink = false;
  SF_FIELDS(path, follows_symlink)
};

struct CreateReply {
  FileInfo file;
  bool is_created = false;
  // With a `caller`: the parent after the change.
  std::optional<FileInfo> directory;
  SF_FIELDS(file, is_created, directory)
};

// The id and layout for one new regular file, from a PrepareCreateRequest.
struct FileReservation {
  FileId id = 0;
  Layout layout;
  // Of the state that they were chosen for.
  Revision view_revision = 0;
  std::uint64_t directory_permission_version = 0;
  SF_FIELDS(id, layout, view_revision, directory_permission_version)
};

// Serves creat, mkdir and symlink.
struct CreateRequest {
  static constexpr MessageType kType = 129;
  using Reply = CreateReply;
  PathReference path;
  FileType type = FileType::kRegular;
  // If false and `type` is kRegular, a symlink is followed and an existing regular file returned.
  bool is_exclusive = true;
  std::uint32_t mode = 0644;
  std::uint32_t umask = 0;  // Applies unless the directory has a default ACL.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  // These take precedence over the directory's striping, and that over `default_striping`. The last
  // choice is 64 units of 64 KiB. The count is limited to the number of usable servers.
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  Striping default_striping;
  std::string symlink_target;
  std::optional<Caller> caller;
  // The result is kPreconditionError unless the file can still get this id and layout.
  std::optional<FileReservation> reservation;
  RequestId request_id;
  SF_FIELDS(path, type, is_exclusive, mode, umask, uid, gid, stripe_size, stripe_count,
            default_striping, symlink_target, caller, reservation, request_id)
};

// Gives `file` another name. ENOENT if it has none left, and ESTALE if a copy has replaced it.
struct LinkRequest {
  static constexpr MessageType kType = 149;
  using Reply = FileInfo;
  FileId file = 0;
  PathReference path;
  std::optional<Caller> caller;
  RequestId request_id;
  SF_FIELDS(file, path, caller, request_id)
};

// What a client saw under a name. All 0 if the name did not exist. A delayed mutation that is
// conditional on it cannot apply to a file that was created, renamed or truncated since.
struct EntryVersion {
  FileId file = 0;
  Revision entry_revision = 0;
  Revision truncate_revision = 0;
  bool operator==(const EntryVersion&) const = default;
  SF_FIELDS(file, entry_revision, truncate_revision)
};

inline EntryVersion GetEntryVersion(const FileInfo& file) {
  return {file.id, file.entry_revision, file.last_truncate.revision};
}

// The file that lost its last name, or 0.
struct RemoveReply {
  FileId removed_file = 0;
  // For a RemoveRequest with a `caller`: the parent after the change.
  std::optional<FileInfo> directory;
  SF_FIELDS(removed_file, directory)
};

// Serves unlink and rmdir. Use MetaClient::Remove, which fills in `expected`.
struct RemoveRequest {
  static constexpr MessageType kType = 130;
  using Reply = RemoveReply;
  PathReference path;
  bool is_directory = false;
  // If not 0, a removed regular file lives on as an orphan until this session releases it or is
  // closed. The result is kSessionLostError if the session has expired.
  SessionId orphan_session = 0;
  EntryVersion expected;
  std::optional<Caller> caller;
  RequestId request_id;
  SF_FIELDS(path, is_directory, orphan_session, expected, caller, request_id)
};

// Use MetaClient::Rename, which fills in the expected versions.
struct RenameRequest {
  static constexpr MessageType kType = 131;
  using Reply = RemoveReply;
  PathReference source;
  PathReference target;
  bool allows_replace = true;
  SessionId orphan_session = 0;  // For the replaced file.
  EntryVersion expected_source;
  EntryVersion expected_target;
  std::optional<Caller> caller;
  RequestId request_id;
  SF_FIELDS(source, target, allows_replace, orphan_session, expected_source, expected_target,
            caller, request_id)
};

// Deletes an orphan. Does nothing if `session` does not hold it.
struct ReleaseOrphanRequest {
  static constexpr MessageType kType = 132;
  using Reply = EmptyReply;
  SessionId session = 0;
  FileId file = 0;
  SF_FIELDS(session, file)
};

// Use MetaClient::SetAttributes, which fills in `expected_permission_version` and `call_time_ns`.
struct SetAttributesRequest {
  static constexpr MessageType kType = 133;
  using Reply = FileInfo;
  FileId file = 0;
  std::optional<std::uint32_t> mode;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::int64_t> access_time_ns;
  std::optional<std::int64_t> modification_time_ns;
  // Checked if `mode`, `uid` or `gid` is set.
  std::uint64_t expected_permission_version = 0;
  // The times are those of the call, which anyone with write permission may set.
  bool has_current_times = false;
  std::optional<Striping> striping;  // Of a directory.
  std::optional<bool> uses_write_behind;
  std::optional<Caller> caller;
  // By the caller's clock, which also gave its earlier writes their times.
  std::int64_t call_time_ns = 0;
  RequestId request_id;
  SF_FIELDS(file, mode, uid, gid, access_time_ns, modification_time_ns, expected_permission_version,
            has_current_times, striping, uses_write_behind, caller, call_time_ns, request_id)
};

struct TruncateReply {
  // False if `expected_revision` or `expected_fence_revision` was outdated.
  bool is_committed = false;
  LastTruncate last_truncate;
  Revision fence_revision = 0;
  SF_FIELDS(is_committed, last_truncate, fence_revision)
};

// Reads the state that a TruncateRequest is conditional on.
struct TruncateStateRequest {
  static constexpr MessageType kType = 211;
  using Reply = TruncateReply;
  FileId file = 0;
  // Also changes the `fence_revision`, so that no truncate commits versions that it has taken so
  // far.
  bool fences = false;
  SF_FIELDS(file, fences)
};

struct AppendStateReply {
  // False only if no append to the file has sent a TruncateStateRequest with `fences`.
  bool may_have_appends = false;
  SF_FIELDS(may_have_appends)
};

struct AppendStateRequest {
  static constexpr MessageType kType = 212;
  using Reply = AppendStateReply;
  FileId file = 0;
  SF_FIELDS(file)
};

// Commits a truncate, appends it to the event log and sets the modification time.
struct TruncateRequest {
  static constexpr MessageType kType = 134;
  using Reply = TruncateReply;
  FileId file = 0;
  // `last_truncate.revision`, as read before `versions` were taken.
  Revision expected_revision = 0;
  std::uint64_t size = 0;
  std::vector<Version> versions;         // One for each of `layout.servers`, in that order.
  Revision expected_fence_revision = 0;  // Read with `expected_revision`.
  // If not 0, the caller relies on its locks, and gets kSessionLostError once it has expired.
  SessionId lock_session = 0;
  std::uint32_t uid = 0;          // The user for whose share of etcd the call counts.
  std::int64_t call_time_ns = 0;  // From the caller's FileClock.
  bool hides_nothing = false;     // Whether every server has said so with its version.
  RequestId request_id;
  SF_FIELDS(file, expected_revision, size, versions, expected_fence_revision, lock_session, uid,
            hides_nothing, call_time_ns, request_id)
};

struct DirectoryEntry {
  std::string name;
  FileId id = 0;
  FileType type = FileType::kRegular;
  SF_FIELDS(name, id, type)
};

struct DirectoryPage {
  FileId directory = 0;
  FileId parent = 0;
  std::vector<DirectoryEntry> entries;  // In byte order, without "." and "..".
  bool has_more = false;
  SF_FIELDS(directory, parent, entries, has_more)
};

struct ReadDirectoryRequest {
  static constexpr MessageType kType = 135;
  using Reply = DirectoryPage;
  PathReference path;
  std::string after_name;  // The last name of the previous page.
  SF_FIELDS(path, after_name)
};

struct ListedFile {
  FileId id = 0;
  Layout layout;
  // Empty for an orphan, and without `includes_paths`. Of a path that exceeds kMaxPathSize, it is
  // "..." and the last components.
  std::string path;
  SF_FIELDS(id, layout, path)
};

struct FilePage {
  std::vector<ListedFile> files;  // May be empty although more follow.
  FileId next_id = 0;             // `first_id` of the next page; 0 after the last page.
  FileId id_limit = 0;            // Of ListFilesRequest: above the ids of all existing files.
  SF_FIELDS(files, next_id, id_limit)
};

inline constexpr FileId kMaxFileId = std::numeric_limits<FileId>::max();

// Lists the regular files, orphans included, by id.
struct ListFilesRequest {
  static constexpr MessageType kType = 136;
  using Reply = FilePage;
  FileId first_id = 0;
  ServerId server = kNoServer;  // If set, only files whose server set has it.
  bool includes_paths = false;
  // These two apply only without paths.
  bool includes_layouts = true;
  FileId end_id = kMaxFileId;  // Exclusive.
  SF_FIELDS(first_id, server, includes_paths, includes_layouts, end_id)

  bool SelectsLayout(const Layout& layout) const {
    return server == kNoServer || std::ranges::find(layout.servers, server) != layout.servers.end();
  }
};

inline constexpr std::size_t kMaxLayoutRequestCount = 128;

// The reply has those of `files` that exist, orphans included, without paths.
struct GetLayoutsRequest {
  static constexpr MessageType kType = 137;
  using Reply = FilePage;
  std::vector<FileId> files;
  SF_FIELDS(files)
};

// Makes `servers` delete the data of a file that has no metadata, because etcd was restored from an
// earlier backup. EEXIST if the file has metadata.
struct DeleteUnknownFileRequest {
  static constexpr MessageType kType = 138;
  using Reply = EmptyReply;
  FileId file = 0;
  std::vector<ServerId> servers;
  SF_FIELDS(file, servers)
};

}  // namespace stripeflow
