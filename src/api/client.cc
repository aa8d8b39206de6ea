#include "api/directory.h"

namespace stripeflow {
namespace {

using internal::Directory;

// Returns the directory that resolves `path`.
Result<Directory> GetRoot(const std::shared_ptr<internal::ClientState>& state,
                          std::string_view path) {
  if (!path.starts_with('/')) return MakeError(EINVAL, "path '{}' is not absolute", path);
  return Directory(state, kRootDirectoryId);
}

}  // namespace

Result<Client> Client::Connect(const ClientOptions& options) {
  SF_ASSIGN_OR_RETURN(const Directory root, Directory::Connect(options));
  return Client(root.state());
}

Result<File> Client::Open(std::string_view path, const OpenOptions& options) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.Open(path, options);
}

Result<FileAttributes> Client::Stat(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.Stat(path);
}

Result<std::vector<DirectoryEntryInfo>> Client::ListDirectory(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.List(path);
}

Status Client::MakeDirectory(std::string_view path, std::uint32_t mode) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.MakeDirectory(path, mode).status();
}

Status Client::RemoveDirectory(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.Remove(path, /*is_directory=*/true);
}

Status Client::Unlink(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.Remove(path, /*is_directory=*/false);
}

Status Client::CreateSymlink(std::string_view target, std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.CreateSymlink(target, path);
}

Result<std::string> Client::ReadSymlink(std::string_view path) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  SF_ASSIGN_OR_RETURN(FileInfo link, root.LookUpSymlink(path));
  return std::move(link.symlink_target);
}

Status Client::SetAttributes(std::string_view path, const AttributeUpdate& update) const {
  SF_ASSIGN_OR_RETURN(const Directory root, GetRoot(state_, path));
  return root.SetAttributes(path, update);
}

Status Client::Rename(std::string_view source_path, std::string_view target_path) const {
  SF_ASSIGN_OR_RETURN(const Directory source_root, GetRoot(state_, source_path));
  SF_ASSIGN_OR_RETURN(const Directory target_root, GetRoot(state_, target_path));
  return source_root.Rename(source_path, target_root, target_path);
}

ClientStatistics Client::GetStatistics() const {
  return Directory(state_, kRootDirectoryId).GetStatistics();
}

}  // namespace stripeflow
