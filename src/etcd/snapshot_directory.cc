#include "etcd/snapshot_directory.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <regex>

#include "base/bytes.h"
#include "base/durable_directory.h"
#include "base/file_descriptor.h"

namespace stripeflow {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kNamePrefix = "stripeflow-etcd-";
// etcdctl adds it a second time while it writes.
constexpr const char* kTemporarySuffix = ".part";
// A backup that started this long before the latest one is no longer running.
constexpr std::time_t kMaxBackupSeconds = 3600;

// With the times in their names, latest first. It includes the temporary files.
using SnapshotPaths = std::map<fs::path, std::time_t, std::greater<>>;

Result<SnapshotPaths> ListSnapshots(const std::string& directory) {
  std::error_code error;
  SnapshotPaths paths;
  const std::regex name_pattern(std::string(kNamePrefix) + R"(\d{8}T\d{6}Z\.db(\.part){0,2})");
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    std::tm fields{};
    if (std::regex_match(name, name_pattern) &&
        ::strptime(name.c_str() + kNamePrefix.size(), "%Y%m%dT%H%M%S", &fields)) {
      paths.emplace(entry.path(), ::timegm(&fields));
    }
  }
  if (error) return MakeSystemError("cannot list " + directory, error.value());
  return paths;
}

// Returns an unused path, whose temporary file it has created. The time in the name exceeds those
// of all present names, so that the names sort in the order of their creation even if the clock has
// stepped back.
Result<std::string> ReserveSnapshotPath(const std::string& directory) {
  SF_ASSIGN_OR_RETURN(const SnapshotPaths paths, ListSnapshots(directory));
  std::time_t time = std::time(nullptr);
  if (!paths.empty()) time = std::max(time, paths.begin()->second + 1);
  for (;; ++time) {
    std::string path =
        fmt::format("{}/{}{:%Y%m%dT%H%M%SZ}.db", directory, kNamePrefix, fmt::gmtime(time));
    const std::string temporary_path = path + kTemporarySuffix;
    const FileDescriptor file(
        ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file.is_valid() && errno == EEXIST) continue;
    if (!file.is_valid()) return MakeSystemError("cannot create " + temporary_path);
    // Another backup may have completed under this name since the listing.
    if (::access(path.c_str(), F_OK) != 0) return path;
    ::unlink(temporary_path.c_str());
  }
}

// A snapshot ends with the SHA-256 of the database before it. Only a restore compares the two.
Status VerifySnapshot(const std::string& path) {
  std::error_code error;
  const std::uint64_t size = fs::file_size(path, error);
  if (error) return MakeSystemError("cannot read " + path, error.value());
  if (size <= SHA256_DIGEST_LENGTH)
    return MakeError(EIO, "the snapshot has size={}, and lacks its SHA-256 checksum", size);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  if (!context || EVP_DigestInit(context.get(), EVP_sha256()) != 1)
    return MakeError(EIO, "OpenSSL cannot compute SHA-256");
  std::ifstream file(path, std::ios::binary);
  std::string buffer;
  const auto read_next = [&](std::size_t byte_count) {
    buffer.resize(byte_count);
    return file.read(buffer.data(), std::ssize(buffer)).good();
  };
  for (std::uint64_t rest = size - SHA256_DIGEST_LENGTH; rest > 0; rest -= buffer.size()) {
    if (!read_next(std::min<std::uint64_t>(rest, kMiB))) break;
    EVP_DigestUpdate(context.get(), buffer.data(), buffer.size());
  }
  if (!read_next(SHA256_DIGEST_LENGTH)) return MakeError(EIO, "cannot read {}", path);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  EVP_DigestFinal(context.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  if (digest == buffer) return {};
  return MakeError(EIO, "the snapshot of size={} does not match its SHA-256 checksum", size);
}

}  // namespace

Result<std::string> AddSnapshot(const std::string& directory,
                                const std::function<Status(const std::string& path)>& save) {
  SF_ASSIGN_OR_RETURN(std::string path, ReserveSnapshotPath(directory));
  const std::string temporary_path = path + kTemporarySuffix;
  Status status = save(temporary_path);
  if (status.ok()) status = VerifySnapshot(temporary_path);
  if (status.ok() && ::rename(temporary_path.c_str(), path.c_str()) != 0)
    status = MakeSystemError("cannot rename " + temporary_path);
  if (!status.ok()) {
    ::unlink((temporary_path + kTemporarySuffix).c_str());
    ::unlink(temporary_path.c_str());
    return status.WithContext("cannot save " + path);
  }
  SF_RETURN_IF_ERROR(SyncParentDirectory(path));
  return path;
}

Status RemoveOldSnapshots(const std::string& directory, std::size_t keep_count) {
  SF_ASSIGN_OR_RETURN(const SnapshotPaths paths, ListSnapshots(directory));
  std::error_code error;
  std::size_t snapshot_count = 0;
  for (const auto& [path, time] : paths) {
    const bool is_old = path.extension() == kTemporarySuffix
                            ? time + kMaxBackupSeconds < paths.begin()->second
                            : ++snapshot_count > keep_count;
    if (is_old && !fs::remove(path, error) && error) break;
  }
  return error ? MakeSystemError("cannot clean " + directory, error.value()) : Status();
}

}  // namespace stripeflow
