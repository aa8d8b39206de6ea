#include "api/directory.h"
#include "meta_client/name_removal.h"
#include "protocol/meta_removal_messages.h"
#include "protocol/rebalance_messages.h"
#include "tools/file_system.h"

namespace stripeflow {
namespace {

using internal::Directory;

// Adds `display_path` to an error, in place of the last name that the metadata service reports.
template <typename Outcome>
Outcome AddPath(Outcome outcome, const std::string& display_path) {
  const Status& status = GetStatus(outcome);
  if (status.ok()) return outcome;
  std::string_view message = status.message();
  const std::size_t separator_index = message.rfind(": ");
  if (separator_index != std::string_view::npos &&
      display_path.ends_with(message.substr(0, separator_index))) {
    message.remove_prefix(separator_index + 2);
  }
  return MakeError(status.code(), "{}: {}", display_path, message);
}

// Returns the latest copy of `file`, or ESTALE unless a rebalance has moved it.
Result<Directory> FindMovedFile(const Directory& file) {
  const FindMovedFileRequest request{file.id()};
  internal::ClientState& client = *file.state();
  const auto find_copy = [&](internal::IoThread& thread) {
    return thread.meta().Call(request, client.GetDeadline());
  };
  SF_ASSIGN_OR_RETURN(const FileInfo copy, client.Run<Result<FileInfo>>(find_copy));
  return Directory(file.state(), copy.id);
}

// Returns `query(file)`, and repeats it on the copy if a rebalance has moved `file`.
template <typename Query>
std::invoke_result_t<Query, const Directory&> QueryCurrentFile(Directory file, const Query& query) {
  while (true) {
    auto result = query(file);
    if (result.status().code() != ESTALE) return result;
    Result<Directory> copy = FindMovedFile(file);
    if (copy.status().code() == ESTALE) return result;
    SF_ASSIGN_OR_RETURN(file, std::move(copy));
  }
}

class ClusterFile final : public FileAccess {
 public:
  ClusterFile(File file, const Directory& directory, std::string display_path)
      : file_(std::move(file)),
        metadata_(directory.state(), file_.id()),
        display_path_(std::move(display_path)) {}

  Result<std::uint64_t> Read(std::uint64_t offset, MutableByteView data) override {
    return AddPath(file_.Read(offset, data), display_path_);
  }
  Status Write(std::uint64_t offset, ByteView data) override {
    return AddPath(file_.Write(offset, data), display_path_);
  }
  Status WriteExtents(std::vector<WriteExtent> extents) override {
    return AddPath(file_.WriteExtents(std::move(extents)), display_path_);
  }
  Status Extend(std::uint64_t size) override { return AddPath(file_.Extend(size), display_path_); }
  // Every write is durable when it returns.
  Status Flush() override { return {}; }
  Result<std::uint64_t> GetId() const override { return file_.id(); }
  Result<bool> IsSameFile(std::uint64_t id) const override {
    if (id == file_.id()) return true;
    const Result<Directory> copy = FindMovedFile({metadata_.state(), id});
    if (copy.status().code() == ESTALE) return false;
    SF_RETURN_IF_ERROR(copy);
    return copy->id() == file_.id();
  }
  Result<FileAttributes> GetAttributes() const override {
    const auto get_attributes = [](const Directory& file) { return file.Stat(""); };
    return AddPath(QueryCurrentFile(metadata_, get_attributes), display_path_);
  }
  Status SetAttributes(const AttributeUpdate& update) override {
    return AddPath(metadata_.SetAttributes("", update), display_path_);
  }
  std::uint64_t FindHole(std::uint64_t offset, std::uint64_t size) override {
    const auto hole_offset = internal::OpenFileState::FindHole(file_, {offset, size});
    return hole_offset.ok() ? *hole_offset : offset;
  }
  // An extent is listed in its fragment and in that fragment's parity group.
  std::size_t GetMinHoleSize() const override { return 2 * sizeof(Extent); }

 private:
  const File file_;
  const Directory metadata_;
  const std::string display_path_;
};

class ClusterFileSystem final : public FileSystem {
 public:
  // `known_revision` is for RemoveNames, and shared by all directories of a client.
  ClusterFileSystem(Directory directory, std::string path,
                    std::shared_ptr<std::atomic<Revision>> known_revision)
      : directory_(std::move(directory)),
        path_(std::move(path)),
        known_revision_(std::move(known_revision)) {}

  std::string FormatPath(const std::string& path) const override {
    return std::string(kClusterPrefix) + JoinDisplayPath(path_, path);
  }
  bool IsCluster() const override { return true; }
  bool IsPrivileged() const override { return true; }

  Result<DirectoryPtr> OpenDirectory(const std::string& path,
                                     std::optional<std::uint64_t> id) override {
    if (id) return MakeChild(path, *id);
    if (path == "/") return MakeChild(path, kRootDirectoryId);
    if (path == ".") return std::make_shared<ClusterFileSystem>(directory_, path_, known_revision_);
    SF_ASSIGN_OR_RETURN(
        const FileInfo file,
        AddPath(directory_.LookUp(path, /*follows_symlink=*/false), FormatPath(path)));
    if (file.type != FileType::kDirectory) return MakeSystemError(FormatPath(path), ENOTDIR);
    return MakeChild(path, file.id);
  }
  Result<DirectoryPtr> MakeDirectory(const std::string& path, std::uint32_t mode) override {
    SF_ASSIGN_OR_RETURN(const FileId id,
                        AddPath(directory_.MakeDirectory(path, mode), FormatPath(path)));
    return MakeChild(path, id);
  }
  Status SetOwnAttributes(const AttributeUpdate& update) override {
    return AddPath(directory_.SetAttributes("", update), FormatPath("."));
  }

  Result<std::unique_ptr<FileAccess>> Open(const std::string& path,
                                           const OpenOptions& options) override {
    SF_ASSIGN_OR_RETURN(File file, AddPath(directory_.Open(path, options), FormatPath(path)));
    return std::make_unique<ClusterFile>(std::move(file), directory_, FormatPath(path));
  }
  Result<FileAttributes> Stat(const std::string& path) override {
    return AddPath(directory_.Stat(path), FormatPath(path));
  }
  Result<FileAttributes> LookUp(const std::string& path) override {
    return AddPath(directory_.StatWithoutSize(path), FormatPath(path));
  }
  Result<ExtendedMetadata> GetExtendedMetadata(const std::string& path, std::uint64_t id) override {
    auto query =
        QueryCurrentFile({directory_.state(), id}, std::mem_fn(&Directory::GetExtendedAttributes));
    SF_ASSIGN_OR_RETURN(auto reply, AddPath(std::move(query), FormatPath(path)));
    return ExtendedMetadata{reply.file.mode, std::move(reply.attributes)};
  }
  Status SetExtendedAttribute(const std::string& path, std::uint64_t id, const std::string& name,
                              const std::optional<std::string>& value) override {
    const Directory file(directory_.state(), id);
    return AddPath(file.SetExtendedAttribute(name, value), FormatPath(path));
  }
  Result<std::vector<DirectoryEntryInfo>> ListDirectory(const std::string& path) override {
    return AddPath(directory_.List(path), FormatPath(path));
  }
  std::size_t GetRemovalBatchSize() const override { return RemoveFilesRequest::kMaxNameCount; }
  // Enough to keep etcd busy if a call takes 100 ms.
  std::size_t GetRemovalConcurrency() const override { return 2048; }
  Status RemoveNames(std::span<const std::string> names, bool are_directories) override {
    internal::ClientState& client = *directory_.state();
    auto removal = client.Run<Result<std::vector<Status>>>([&](internal::IoThread& thread) {
      return stripeflow::RemoveNames(thread.meta(), directory_.id(), names, are_directories,
                                     *known_revision_, client.GetDeadline());
    });
    SF_ASSIGN_OR_RETURN(const auto outcomes, AddPath(std::move(removal), FormatPath(".")));
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (!outcomes[index].ok()) return AddPath(outcomes[index], FormatPath(names[index]));
    }
    return {};
  }
  Status RemoveDirectory(const std::string& path) override {
    return AddPath(directory_.Remove(path, /*is_directory=*/true), FormatPath(path));
  }
  Status Unlink(const std::string& path) override {
    return AddPath(directory_.Remove(path, /*is_directory=*/false), FormatPath(path));
  }
  Status Rename(const std::string& source_path, FileSystem& target_directory,
                const std::string& target_path) override {
    const auto& target = dynamic_cast<ClusterFileSystem&>(target_directory);
    return directory_.Rename(source_path, target.directory_, target_path)
        .WithContext(fmt::format("cannot rename {} to {}", FormatPath(source_path),
                                 target.FormatPath(target_path)));
  }
  Status CreateSymlink(const std::string& target, const std::string& path) override {
    return AddPath(directory_.CreateSymlink(target, path), FormatPath(path));
  }
  Result<Symlink> ReadSymlink(const std::string& path) override {
    SF_ASSIGN_OR_RETURN(FileInfo link, AddPath(directory_.LookUpSymlink(path), FormatPath(path)));
    return Symlink{std::move(link.symlink_target), link.uid};
  }
  ClientStatistics GetStatistics() const override { return directory_.GetStatistics(); }

 private:
  DirectoryPtr MakeChild(const std::string& path, FileId id) const {
    return std::make_shared<ClusterFileSystem>(Directory(directory_.state(), id),
                                               JoinDisplayPath(path_, path), known_revision_);
  }

  const Directory directory_;
  const std::string path_;
  const std::shared_ptr<std::atomic<Revision>> known_revision_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> ConnectClusterFileSystem(const ClientOptions& options) {
  SF_ASSIGN_OR_RETURN(Directory root, Directory::Connect(options));
  return std::make_unique<ClusterFileSystem>(std::move(root), "/",
                                             std::make_shared<std::atomic<Revision>>());
}

}  // namespace stripeflow
