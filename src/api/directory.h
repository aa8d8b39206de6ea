#pragma once

#include <memory>

#include "api/client_state.h"

namespace stripeflow::internal {

// The namespace calls of Client, for paths that are relative to the file `id`. An empty path is
// that file itself. Thread-safe.
class Directory {
 public:
  // Validates the configuration and fetches the list of servers. Returns the root.
  static Result<Directory> Connect(const ClientOptions& options);

  Directory(std::shared_ptr<ClientState> state, FileId id) : state_(std::move(state)), id_(id) {}

  const std::shared_ptr<ClientState>& state() const { return state_; }
  FileId id() const { return id_; }

  Result<FileInfo> LookUp(std::string_view path, bool follows_symlink) const;
  Result<File> Open(std::string_view path, const OpenOptions& options) const;
  Result<FileAttributes> Stat(std::string_view path) const;
  // Asks no storage server, so a regular file has size 0 and lacks the times of its writes.
  Result<FileAttributes> StatWithoutSize(std::string_view path) const;
  Result<std::vector<DirectoryEntryInfo>> List(std::string_view path) const;
  Result<FileId> MakeDirectory(std::string_view path, std::uint32_t mode) const;
  Status Remove(std::string_view path, bool is_directory) const;
  Status Rename(std::string_view source_path, const Directory& target_directory,
                std::string_view target_path) const;
  Status CreateSymlink(std::string_view target, std::string_view path) const;
  // Returns EINVAL unless the file is a symbolic link.
  Result<FileInfo> LookUpSymlink(std::string_view path) const;
  Status SetAttributes(std::string_view path, const AttributeUpdate& update) const;
  // These two are for the file `id` itself.
  Result<ExtendedAttributesReply> GetExtendedAttributes() const;
  Status SetExtendedAttribute(std::string name, std::optional<std::string> value) const;
  ClientStatistics GetStatistics() const;

 private:
  Result<PathReference> ParsePath(std::string_view path) const;
  Result<CreateReply> Create(std::string_view path, CreateRequest request) const;
  Result<CreateReply> FindOrCreate(std::string_view path, const OpenOptions& options) const;

  std::shared_ptr<ClientState> state_;
  FileId id_;
};

}  // namespace stripeflow::internal
