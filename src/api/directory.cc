#include "api/directory.h"

#include <sys/stat.h>

#include "client/call.h"
#include "protocol/write_time.h"

namespace stripeflow::internal {
namespace {

// A wrong address should not take as long to report as an overloaded server may take to write.
constexpr Duration kMaxConnectTime = 60s;

std::uint32_t ToModeType(FileType type) {
  return type == FileType::kDirectory ? S_IFDIR : type == FileType::kSymlink ? S_IFLNK : S_IFREG;
}

// Whether `status` shows that the file `id` was removed or replaced after its lookup, which must be
// repeated. After a restore of etcd a name can lead to a deleted file, so `deleted_id` counts once.
bool IsNewlyDeleted(const Status& status, FileId id, FileId& deleted_id) {
  return status.code() == ESTALE && std::exchange(deleted_id, id) != id;
}

// Returns a time after all that `info` and the servers have for `file`.
Task<Result<std::int64_t>> LoadFileTimes(IoThread& thread, EngineFilePtr file,
                                         const FileInfo& info) {
  file->clock->ObserveRecord(info);
  co_await thread.engine().LoadWriteTime(file);
  co_return thread.engine().IssueFileTime(file);
}

// The same, once no earlier mapped store can replace a modification time that is set at the result.
Task<Result<std::int64_t>> PrepareTimeUpdate(IoThread& thread, EngineFilePtr file,
                                             const FileInfo& info) {
  co_await thread.engine().RequestWriteBack(file);
  co_return co_await LoadFileTimes(thread, file, info);
}

Task<Status> AnnounceUpdate(IoThread& thread, const SetAttributesRequest& request,
                            const FileInfo& updated, TimePoint deadline) {
  if (request.uid) co_await thread.engine().AnnounceOwner(updated);
  if (!request.mode && !request.gid) co_return Status();
  co_return co_await thread.engine().AnnounceMode(updated, deadline);
}

// `found` is the reply that `handle` is from, if there is one.
Result<File> MakeFile(std::shared_ptr<ClientState> client, FileHandle handle, bool can_write,
                      const CreateReply* found = nullptr) {
  auto state = std::make_shared<OpenFileState>();
  state->client = std::move(client);
  state->follower = std::make_shared<FileFollower>(state->client->loop());
  state->id = handle.id;
  state->can_write = can_write;
  SF_ASSIGN_OR_RETURN(state->file, ClientEngine::OpenFile(std::move(handle)));
  if (found != nullptr && found->is_created) {
    state->file->clock->ObserveRecord(found->file);
    state->file->clock->RecordLoad(client::FileClock::kServers, std::chrono::steady_clock::now());
  } else if (found != nullptr && can_write) {
    SF_RETURN_IF_ERROR(state->client->Run<Result<std::int64_t>>(
        [&](IoThread& thread) { return LoadFileTimes(thread, state->file, found->file); }));
  }
  return File(std::move(state));
}

// Returns the size of the regular file `info`, and applies the time of its latest write to `info`.
Task<Result<std::uint64_t>> QueryServers(IoThread& thread, FileInfo& info, bool accepts_lost_size,
                                         TimePoint deadline) {
  SF_CO_ASSIGN_OR_RETURN(const EngineFilePtr file,
                         ClientEngine::OpenFile({info.id, info.layout, accepts_lost_size}));
  file->clock->ObserveRecord(info);
  const Result<std::uint64_t> size = co_await thread.engine().GetSize(file, deadline);
  ApplyLoggedWriteTime(file->write_time_ns, info);
  co_return size;
}

Task<Result<ClientStatistics>> CopyStatistics(const ClientEngine& engine) {
  co_return engine.statistics();
}

FileAttributes ToAttributes(const FileInfo& file, const ClientState& state) {
  FileAttributes attributes{.id = file.id,
                            .mode = ToModeType(file.type) | file.mode,
                            .uid = file.uid,
                            .gid = file.gid,
                            .size = file.symlink_target.size(),
                            .access_time_ns = file.access_time_ns,
                            .modification_time_ns = file.modification_time_ns,
                            .change_time_ns = file.change_time_ns};
  if (file.type == FileType::kRegular) {
    attributes.stripe_size = file.layout.stripe_size;
    attributes.stripe_count = file.layout.stripe_count;
    attributes.has_parity = file.layout.redundancy == Redundancy::kParity;
    if (attributes.has_parity) attributes.parity_count = state.parity_count();
    attributes.servers = file.layout.servers;
  }
  return attributes;
}

}  // namespace

Result<Directory> Directory::Connect(const ClientOptions& options) {
  SF_ASSIGN_OR_RETURN(std::shared_ptr<ClientState> state, ClientState::Create(options));
  const auto get_view = [&](IoThread& thread) {
    const TimePoint deadline =
        std::min(state->GetDeadline(), thread.loop().Now() + kMaxConnectTime);
    return thread.meta().GetView(Duration::zero(), deadline);
  };
  SF_ASSIGN_OR_RETURN(const auto view,
                      state->Run<Result<std::shared_ptr<const ClusterView>>>(get_view));
  state->set_parity_count(view->settings.parity_count);
  return Directory(std::move(state), kRootDirectoryId);
}

Result<PathReference> Directory::ParsePath(std::string_view path) const {
  if (path.size() > kMaxPathSize) {
    return MakeError(ENAMETOOLONG, "path size={} exceeds {}", path.size(), kMaxPathSize);
  }
  return PathReference{id_, std::string(path)};
}

Result<FileInfo> Directory::LookUp(std::string_view path, bool follows_symlink) const {
  LookupRequest request{.follows_symlink = follows_symlink};
  SF_ASSIGN_OR_RETURN(request.path, ParsePath(path));
  return state_->Run<Result<FileInfo>>(
      [&](IoThread& thread) { return thread.meta().Call(request, state_->GetDeadline()); });
}

Result<CreateReply> Directory::Create(std::string_view path, CreateRequest request) const {
  SF_ASSIGN_OR_RETURN(request.path, ParsePath(path));
  request.uid = ::geteuid();
  request.gid = ::getegid();
  return state_->Run<Result<CreateReply>>(
      [&](IoThread& thread) { return thread.meta().Call(request, state_->GetDeadline()); });
}

Result<CreateReply> Directory::FindOrCreate(std::string_view path,
                                            const OpenOptions& options) const {
  if (options.creates) {
    return Create(path, {.is_exclusive = options.is_exclusive,
                         .mode = options.mode,
                         .stripe_size = options.stripe_size,
                         .stripe_count = options.stripe_count});
  }
  SF_ASSIGN_OR_RETURN(FileInfo file, LookUp(path, /*follows_symlink=*/true));
  return CreateReply{.file = std::move(file)};
}

Status Directory::Remove(std::string_view path, bool is_directory) const {
  RemoveRequest request{.is_directory = is_directory};
  SF_ASSIGN_OR_RETURN(request.path, ParsePath(path));
  const auto remove = [&](IoThread& thread) {
    return thread.meta().Remove(request, state_->GetDeadline());
  };
  return state_->Run<Result<RemoveReply>>(remove).status();
}

Result<File> Directory::Open(std::string_view path, const OpenOptions& options) const {
  if (options.truncates && !options.can_write) {
    return MakeError(EINVAL, "truncating '{}' needs write access", path);
  }
  for (FileId deleted_id = 0;;) {
    SF_ASSIGN_OR_RETURN(const CreateReply found, FindOrCreate(path, options));
    if (found.file.type != FileType::kRegular)
      return MakeError(EISDIR, "'{}' is a directory", path);
    SF_ASSIGN_OR_RETURN(
        File file, MakeFile(state_, {found.file.id, found.file.layout, state_->accepts_lost_size()},
                            options.can_write, &found));
    Status status = options.truncates && !found.is_created ? file.Truncate(0) : Status();
    if (status.ok()) return file;
    if (!IsNewlyDeleted(status, found.file.id, deleted_id)) return status;
  }
}

Result<FileAttributes> Directory::Stat(std::string_view path) const {
  for (FileId deleted_id = 0;;) {
    SF_ASSIGN_OR_RETURN(FileInfo info, LookUp(path, /*follows_symlink=*/false));
    if (info.type != FileType::kRegular) return ToAttributes(info, *state_);
    const auto query_size = [&](bool accepts_lost_size) {
      return state_->Run<Result<std::uint64_t>>([&](IoThread& thread) {
        return QueryServers(thread, info, accepts_lost_size, state_->GetDeadline());
      });
    };
    Result<std::uint64_t> size = query_size(/*accepts_lost_size=*/false);
    const bool is_size_lost = size.status().code() == EIO && state_->accepts_lost_size();
    if (is_size_lost) size = query_size(/*accepts_lost_size=*/true);
    FileAttributes attributes = ToAttributes(info, *state_);
    attributes.is_size_lost = is_size_lost;
    if (IsNewlyDeleted(size.status(), info.id, deleted_id)) continue;
    SF_ASSIGN_OR_RETURN(attributes.size, size);
    return attributes;
  }
}

Result<FileAttributes> Directory::StatWithoutSize(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const FileInfo info, LookUp(path, /*follows_symlink=*/false));
  return ToAttributes(info, *state_);
}

Result<std::vector<DirectoryEntryInfo>> Directory::List(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const PathReference directory, ParsePath(path));
  const auto read = [&](IoThread& thread) {
    return thread.meta().ReadDirectory(directory, state_->GetDeadline());
  };
  SF_ASSIGN_OR_RETURN(auto entries, state_->Run<Result<std::vector<DirectoryEntry>>>(read));
  std::vector<DirectoryEntryInfo> result;
  result.reserve(entries.size());
  for (DirectoryEntry& entry : entries) {
    result.push_back({std::move(entry.name), entry.id, ToModeType(entry.type)});
  }
  return result;
}

Result<FileId> Directory::MakeDirectory(std::string_view path, std::uint32_t mode) const {
  SF_ASSIGN_OR_RETURN(const CreateReply reply,
                      Create(path, {.type = FileType::kDirectory, .mode = mode}));
  return reply.file.id;
}

Status Directory::Rename(std::string_view source_path, const Directory& target_directory,
                         std::string_view target_path) const {
  RenameRequest request;
  SF_ASSIGN_OR_RETURN(request.source, ParsePath(source_path));
  SF_ASSIGN_OR_RETURN(request.target, target_directory.ParsePath(target_path));
  const auto rename = [&](IoThread& thread) {
    return thread.meta().Rename(request, state_->GetDeadline());
  };
  return state_->Run<Result<RemoveReply>>(rename).status();
}

Status Directory::CreateSymlink(std::string_view target, std::string_view path) const {
  const CreateRequest request{
      .type = FileType::kSymlink, .mode = 0777, .symlink_target = std::string(target)};
  return Create(path, request).status();
}

Result<FileInfo> Directory::LookUpSymlink(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(FileInfo file, LookUp(path, /*follows_symlink=*/false));
  if (file.type != FileType::kSymlink) return MakeError(EINVAL, "'{}' is not a symlink", path);
  return file;
}

Status Directory::SetAttributes(std::string_view path, const AttributeUpdate& update) const {
  for (FileId deleted_id = 0;;) {
    SF_ASSIGN_OR_RETURN(const FileInfo file, LookUp(path, /*follows_symlink=*/true));
    SetAttributesRequest request{.file = file.id,
                                 .mode = update.mode,
                                 .uid = update.uid,
                                 .gid = update.gid,
                                 .access_time_ns = update.access_time_ns,
                                 .modification_time_ns = update.modification_time_ns};
    if (update.modification_time_ns && file.type == FileType::kRegular) {
      SF_ASSIGN_OR_RETURN(const EngineFilePtr opened,
                          ClientEngine::OpenFile({file.id, file.layout}));
      const auto load = [&](IoThread& thread) { return PrepareTimeUpdate(thread, opened, file); };
      SF_ASSIGN_OR_RETURN(request.call_time_ns, state_->Run<Result<std::int64_t>>(load));
    }
    const auto set = [&](IoThread& thread) {
      return thread.meta().SetAttributes(request, state_->GetDeadline());
    };
    const Result<FileInfo> updated = state_->Run<Result<FileInfo>>(set);
    Status status = updated.status();
    if (updated.ok() && (update.mode || update.uid || update.gid)) {
      status = state_->Run<Status>([&](IoThread& thread) {
        return AnnounceUpdate(thread, request, *updated, state_->GetDeadline());
      });
    }
    if (!IsNewlyDeleted(status, file.id, deleted_id)) return status;
  }
}

Result<ExtendedAttributesReply> Directory::GetExtendedAttributes() const {
  const GetExtendedAttributesRequest request{id_};
  return state_->Run<Result<ExtendedAttributesReply>>(
      [&](IoThread& thread) { return thread.meta().Call(request, state_->GetDeadline()); });
}

Status Directory::SetExtendedAttribute(std::string name, std::optional<std::string> value) const {
  const SetExtendedAttributeRequest request{id_, std::move(name), std::move(value)};
  const auto set = [&](IoThread& thread) {
    return thread.meta().SetExtendedAttribute(request, state_->GetDeadline());
  };
  return state_->Run<Result<FileInfo>>(set).status();
}

ClientStatistics Directory::GetStatistics() const {
  const auto statistics = state_->Run<Result<ClientStatistics>>(
      [](IoThread& thread) { return CopyStatistics(thread.engine()); });
  return statistics.ok() ? *statistics : ClientStatistics();
}

}  // namespace stripeflow::internal
