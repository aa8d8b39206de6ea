#include "meta/namespace/file_attributes.h"

#include <sys/stat.h>

#include "meta/locks/session_check.h"
#include "meta/namespace/extended_attributes.h"
#include "meta/namespace/file_queries.h"
#include "meta/namespace/path_resolver.h"
#include "protocol/permissions.h"

namespace stripeflow::meta {
namespace {

// Markers, whose revisions are the `fence_revision` of files. Files share them, so that they need
// no deletion: a collision only makes a truncate take its versions again.
constexpr Table kTruncateFences{"/stripeflow/truncate_fence/"};
constexpr std::uint64_t kTruncateFenceCount = 4093;

std::string GetFenceKey(FileId file) { return kTruncateFences.GetKey(file % kTruncateFenceCount); }

// The highest id of the files that have had an append, among those that share a fence.
struct AppendedFiles {
  FileId max_id = 0;
  SF_FIELDS(max_id)
};
constexpr Table kAppendedFiles{"/stripeflow/appended/"};

std::string GetAppendedKey(FileId file) {
  return kAppendedFiles.GetKey(file % kTruncateFenceCount);
}

// Also prefetches the file.
Task<Result<Revision>> ReadFenceRevision(Operation& operation, FileId file) {
  std::vector<KeyRange> keys = {{GetFenceKey(file)}, {kFiles.GetKey(file)}};
  SF_CO_RETURN_IF_ERROR(co_await operation.store().Prefetch(std::move(keys)));
  SF_CO_ASSIGN_OR_RETURN(const auto fence, co_await operation.Read<Marker>(GetFenceKey(file)));
  co_return fence.revision;
}

Result<Truncate> MakeTruncate(const Layout& layout, const TruncateRequest& request) {
  if (request.size > kMaxFileSize) {
    return MakeError(EFBIG, "size={} exceeds {}", request.size, kMaxFileSize);
  }
  if (request.versions.size() != layout.servers.size()) {
    return MakeError(EINVAL, "version_count={} differs from server_count={}",
                     request.versions.size(), layout.servers.size());
  }
  Truncate truncate{.size = request.size, .hides_nothing = request.hides_nothing};
  for (std::uint32_t index = 0; index < layout.servers.size(); ++index) {
    truncate.boundaries.push_back(
        {layout.servers[index], request.versions[index], layout.GetLocalSize(index, request.size)});
  }
  return truncate;
}

}  // namespace

Task<Result<FileInfo>> FileAttributes::Set(Operation& operation,
                                           const SetAttributesRequest& request,
                                           std::uint64_t generation) {
  records_.Speculate(operation, {kFiles.GetKey(request.file)});
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, request.file));
  SF_CO_RETURN_IF_ERROR(co_await AddDirectoryTimes(operation, file));
  const std::int64_t now_ns = std::max(clock_.GetUnixTimeNs(), request.call_time_ns);
  const bool sets_permissions = request.mode || request.uid || request.gid;
  file.permission_version = std::max(file.permission_version, GetMinPermissionVersion(generation));
  if (sets_permissions && file.permission_version != request.expected_permission_version) {
    co_return MakeError(kPreconditionError, "the mode or owner of file={} has changed", file.id);
  }
  if (sets_permissions) ++file.permission_version;
  if (request.caller) SF_CO_RETURN_IF_ERROR(CheckUpdate(*request.caller, file, request));
  if (request.striping) {
    if (file.type != FileType::kDirectory) {
      co_return MakeError(ENOTDIR, "file={} is not a directory, and a layout never changes",
                          file.id);
    }
    SF_CO_RETURN_IF_ERROR(ValidateStriping(*request.striping));
    file.striping = *request.striping;
  }
  file.uses_write_behind = request.uses_write_behind.value_or(file.uses_write_behind);
  file.mode = request.mode.value_or(file.mode) & ALLPERMS;
  file.uid = request.uid.value_or(file.uid);
  file.gid = request.gid.value_or(file.gid);
  if (request.mode && request.caller && !MaySetGroupId(*request.caller, file))
    file.mode &= ~S_ISGID;
  file.access_time_ns = request.access_time_ns.value_or(file.access_time_ns);
  if (request.modification_time_ns) {
    file.modification_time_ns = *request.modification_time_ns;
    file.superseded_write_time_ns = std::max(file.superseded_write_time_ns, request.call_time_ns);
  }
  file.change_time_ns = now_ns;
  operation.Write(kFiles.GetKey(file.id), file);
  if (file.type == FileType::kDirectory && request.modification_time_ns) {
    operation.Write(kDirectoryTimes.GetKey(file.id),
                    DirectoryTimes{file.modification_time_ns, now_ns});
  }
  co_return file;
}

Task<Result<TruncateReply>> FileAttributes::CommitTruncate(Operation& operation,
                                                           const TruncateRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const Revision fence_revision,
                         co_await ReadFenceRevision(operation, request.file));
  SF_CO_ASSIGN_OR_RETURN(FileInfo file, co_await ReadFile(operation, request.file));
  if (file.type != FileType::kRegular) {
    co_return MakeError(file.type == FileType::kDirectory ? EISDIR : EINVAL,
                        "file={} is not a regular file", file.id);
  }
  SF_CO_ASSIGN_OR_RETURN(Truncate truncate, MakeTruncate(file.layout, request));
  if (request.lock_session != 0) {
    SF_CO_RETURN_IF_ERROR(co_await RequireOpenSession(operation, request.lock_session));
  }
  if (file.last_truncate.revision != request.expected_revision ||
      fence_revision != request.expected_fence_revision) {
    // The refusal stays true whatever happens to the file, so it needs no watch.
    operation.DiscardWatches();
    co_return TruncateReply{false, file.last_truncate, fence_revision};
  }
  file.last_truncate = {kCommitRevision, request.expected_revision, request.size};
  file.modification_time_ns = file.change_time_ns =
      std::max(request.call_time_ns, file.change_time_ns + 1);
  file.superseded_write_time_ns = 0;
  if (request.size == 0) SF_CO_RETURN_IF_ERROR(co_await ClearFailedWrite(operation, file));
  operation.Write(kFiles.GetKey(file.id), file);
  events_.Append(operation, {file.id, file.layout.servers, std::move(truncate)});
  co_return TruncateReply{true, file.last_truncate, fence_revision};
}

Task<Result<TruncateReply>> GetTruncateState(SpaceLimiter& space, Operation& operation,
                                             const TruncateStateRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const Revision fence_revision,
                         co_await ReadFenceRevision(operation, request.file));
  SF_CO_ASSIGN_OR_RETURN(const FileInfo file, co_await ReadFile(operation, request.file));
  if (request.fences) {
    SF_CO_RETURN_IF_ERROR(space.CheckFreeSpace(WriteClass::kEssential));
    const AppendStateRequest query{file.id};
    SF_CO_ASSIGN_OR_RETURN(const AppendStateReply state, co_await GetAppendState(operation, query));
    if (!state.may_have_appends) operation.Write(GetAppendedKey(file.id), AppendedFiles{file.id});
    operation.Write(GetFenceKey(file.id), Marker());
    space.NoteWrites(operation.transaction());
  }
  co_return TruncateReply{false, file.last_truncate, fence_revision};
}

Task<Result<AppendStateReply>> GetAppendState(Operation& operation,
                                              const AppendStateRequest& request) {
  SF_CO_ASSIGN_OR_RETURN(const auto files,
                         co_await operation.Read<AppendedFiles>(GetAppendedKey(request.file)));
  co_return AppendStateReply{request.file <= files.value.max_id};
}

}  // namespace stripeflow::meta
