#include "tools/file_system.h"

namespace stripeflow {
namespace {

// Adds `display_path` to an error whose message does not already name the path.
template <typename Outcome>
Outcome AddPath(Outcome outcome, const std::string& display_path) {
  const Status& status = GetStatus(outcome);
  const std::string_view path = std::string_view(display_path).substr(kClusterPrefix.size());
  if (status.ok() || status.message().find(path) != std::string::npos) return outcome;
  return status.WithContext(display_path);
}

class ClusterFile final : public FileAccess {
 public:
  ClusterFile(File file, std::string display_path)
      : file_(std::move(file)), display_path_(std::move(display_path)) {}

  Result<std::uint64_t> Read(std::uint64_t offset, MutableByteView data) override {
    return AddPath(file_.Read(offset, data), display_path_);
  }
  Status Write(std::uint64_t offset, ByteView data) override {
    return AddPath(file_.Write(offset, data), display_path_);
  }
  Status Extend(std::uint64_t size) override { return AddPath(file_.Extend(size), display_path_); }
  // Every write is durable when it returns.
  Status Flush() override { return {}; }
  bool HasId(std::uint64_t id) const override { return file_.id() == id; }

 private:
  const File file_;
  const std::string display_path_;
};

class ClusterFileSystem final : public FileSystem {
 public:
  explicit ClusterFileSystem(Client client) : client_(std::move(client)) {}

  std::string FormatPath(const std::string& path) const override {
    return std::string(kClusterPrefix) + path;
  }
  Result<std::unique_ptr<FileAccess>> Open(const std::string& path,
                                           const OpenOptions& options) override {
    SF_ASSIGN_OR_RETURN(File file, AddPath(client_.Open(path, options), FormatPath(path)));
    return std::make_unique<ClusterFile>(std::move(file), FormatPath(path));
  }
  Result<FileAttributes> Stat(const std::string& path) override {
    return AddPath(client_.Stat(path), FormatPath(path));
  }
  Result<std::vector<DirectoryEntryInfo>> ListDirectory(const std::string& path) override {
    return AddPath(client_.ListDirectory(path), FormatPath(path));
  }
  Status MakeDirectory(const std::string& path, std::uint32_t mode) override {
    return AddPath(client_.MakeDirectory(path, mode), FormatPath(path));
  }
  Status RemoveDirectory(const std::string& path) override {
    return AddPath(client_.RemoveDirectory(path), FormatPath(path));
  }
  Status Unlink(const std::string& path) override {
    return AddPath(client_.Unlink(path), FormatPath(path));
  }
  Status Rename(const std::string& source_path, const std::string& target_path) override {
    return client_.Rename(source_path, target_path)
        .WithContext(fmt::format("cannot rename {} to {}", FormatPath(source_path),
                                 FormatPath(target_path)));
  }
  Status CreateSymlink(const std::string& target, const std::string& path) override {
    return AddPath(client_.CreateSymlink(target, path), FormatPath(path));
  }
  Result<std::string> ReadSymlink(const std::string& path) override {
    return AddPath(client_.ReadSymlink(path), FormatPath(path));
  }
  Status SetAttributes(const std::string& path, const AttributeUpdate& update) override {
    return AddPath(client_.SetAttributes(path, update), FormatPath(path));
  }
  ClientStatistics GetStatistics() const override { return client_.GetStatistics(); }

 private:
  const Client client_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> ConnectClusterFileSystem(const ClientOptions& options) {
  SF_ASSIGN_OR_RETURN(Client client, Client::Connect(options));
  return std::make_unique<ClusterFileSystem>(std::move(client));
}

}  // namespace stripeflow
