#include "etcd/member_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/durable_directory.h"
#include "base/text_file.h"
#include "etcd/etcdctl.h"
#include "etcd/write_ahead_log.h"

namespace stripeflow {
namespace {

constexpr const char* kMemberPath = "/member";
constexpr const char* kStampPath = "/member/stamp";
// Holds the change time of the stamp, which the stamp cannot hold itself.
constexpr const char* kStampTimePath = "/member/stamp_time";

struct FileTimes {
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
};

Result<FileTimes> ReadFileTimes(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return MakeSystemError(path);
  const auto to_ns = [](timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  return FileTimes{to_ns(status.st_mtim), to_ns(status.st_ctim)};
}

Result<bool> SearchFile(const std::string& path, std::string_view pattern) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open " + path);
  std::string block(kMiB, '\0');
  for (std::string window; file;) {
    file.read(block.data(), std::ssize(block));
    window.erase(0, window.size() - std::min(window.size(), pattern.size()));
    window.append(block, 0, file.gcount());
    if (window.find(pattern) != std::string::npos) return true;
  }
  if (file.bad()) return MakeSystemError("read " + path, EIO);
  return false;
}

}  // namespace

Result<MemberData> InspectMemberDirectory(const std::string& data_directory) {
  const Result<std::vector<std::string>> log_paths = ListLogFiles(data_directory + kLogPath);
  if (log_paths.status().code() == ENOENT) return MemberData();
  SF_RETURN_IF_ERROR(log_paths);
  SF_ASSIGN_OR_RETURN(const FileTimes log, ReadFileTimes(log_paths->back()));
  SF_ASSIGN_OR_RETURN(const RaftEntryId log_end, ReadLogEnd(data_directory + kLogPath));
  const Result<FileTimes> stamp = ReadFileTimes(data_directory + kStampPath);
  const Result<std::string> stamp_time = ReadTextFile(data_directory + kStampTimePath);
  // rsync skips an unchanged stamp, but setting the log's modification time is a later change.
  const bool is_original =
      stamp.ok() && stamp_time.ok() && *stamp_time == std::to_string(stamp->change_time_ns) &&
      log.change_time_ns <= std::max(log.modification_time_ns, stamp->change_time_ns);
  const std::string snapshot_path = fmt::format("{}/member/snap/{:016x}-{:016x}.snap",
                                                data_directory, log_end.term, log_end.index);
  const bool is_restored = log_end.term == kInitialRaftTerm && ReadFileTimes(snapshot_path).ok();
  return MemberData{is_original ? MemberDataState::kOriginal : MemberDataState::kUnverified,
                    log_end, is_restored};
}

Result<std::string> ReadBackupRevision(const std::string& data_directory) {
  const std::string path = data_directory + "/member/snap/db";
  SF_ASSIGN_OR_RETURN(const std::string output,
                      RunEtcdutl({"snapshot", "status", "--write-out=json", path}));
  const auto status = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  if (!status.contains("revision"))
    return MakeError(EPROTO, "\"snapshot status\" printed no revision for path={}", path);
  return status["revision"].dump();
}

// The encoded time identifies the rollback. etcd stores values uncompressed, in its log until a
// snapshot, and in its database from then on.
Result<bool> HasRollbackRecord(const std::string& data_directory, const RollbackRecord& record) {
  const ByteVector encoded = Encode(record.unix_time_ns);
  const std::string_view pattern(reinterpret_cast<const char*>(encoded.data()), encoded.size());
  SF_ASSIGN_OR_RETURN(std::vector<std::string> paths, ListLogFiles(data_directory + kLogPath));
  paths.insert(paths.begin(), data_directory + "/member/snap/db");
  for (const std::string& path : paths) {
    SF_ASSIGN_OR_RETURN(const bool is_found, SearchFile(path, pattern));
    if (is_found) return true;
  }
  return false;
}

Status StampMemberDirectory(const std::string& data_directory) {
  for (const std::string& path : {data_directory, data_directory + kMemberPath}) {
    SF_RETURN_IF_ERROR(EnsureDirectoryAndParents(path, S_IRWXU));
    if (::chmod(path.c_str(), S_IRWXU) != 0) return MakeSystemError("chmod " + path);
  }
  SF_RETURN_IF_ERROR(WriteTextFile(data_directory + kStampPath, ""));
  SF_ASSIGN_OR_RETURN(const FileTimes stamp, ReadFileTimes(data_directory + kStampPath));
  return WriteTextFile(data_directory + kStampTimePath, std::to_string(stamp.change_time_ns));
}

}  // namespace stripeflow
