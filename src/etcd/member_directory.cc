#include "etcd/member_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "base/text_file.h"

namespace stripeflow {
namespace {

constexpr const char* kMemberPath = "/member";
constexpr const char* kLogPath = "/member/wal";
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

// etcd creates the directory by a rename, once it holds the first file. ENOENT before that.
Result<std::string> FindLastLogFile(const std::string& directory) {
  std::error_code error;
  std::string last_path;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") last_path = std::max(last_path, entry.path().string());
  }
  if (error || last_path.empty()) return MakeSystemError(directory, error ? error.value() : ENOENT);
  return last_path;
}

}  // namespace

Result<MemberData> InspectMemberDirectory(const std::string& data_directory) {
  const Result<std::string> log_path = FindLastLogFile(data_directory + kLogPath);
  if (log_path.status().code() == ENOENT) return MemberData();
  SF_RETURN_IF_ERROR(log_path);
  SF_ASSIGN_OR_RETURN(const FileTimes log, ReadFileTimes(*log_path));
  const Result<FileTimes> stamp = ReadFileTimes(data_directory + kStampPath);
  const Result<std::string> stamp_time = ReadTextFile(data_directory + kStampTimePath);
  // rsync skips an unchanged stamp, but setting the log's modification time is a later change.
  const bool is_original =
      stamp.ok() && stamp_time.ok() && *stamp_time == std::to_string(stamp->change_time_ns) &&
      log.change_time_ns <= std::max(log.modification_time_ns, stamp->change_time_ns);
  return MemberData{is_original ? MemberDataState::kOriginal : MemberDataState::kUnverified,
                    log.modification_time_ns};
}

Status StampMemberDirectory(const std::string& data_directory) {
  std::error_code error;
  std::filesystem::create_directories(data_directory + kMemberPath, error);
  if (error) return MakeSystemError("cannot create " + data_directory, error.value());
  for (const std::string& path : {data_directory, data_directory + kMemberPath}) {
    if (::chmod(path.c_str(), S_IRWXU) != 0) return MakeSystemError("chmod " + path);
  }
  SF_RETURN_IF_ERROR(WriteTextFile(data_directory + kStampPath, ""));
  SF_ASSIGN_OR_RETURN(const FileTimes stamp, ReadFileTimes(data_directory + kStampPath));
  return WriteTextFile(data_directory + kStampTimePath, std::to_string(stamp.change_time_ns));
}

}  // namespace stripeflow
