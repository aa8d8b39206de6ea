#include "mount_protocol/process_tree.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <utility>

#include "base/text_file.h"

namespace stripeflow {
namespace {

bool IsGoneOrHidden(const Status& error) {
  return error.code() == ENOENT || error.code() == ESRCH || error.code() == EPERM ||
         error.code() == EACCES;
}

bool MayHaveOpenFile(pid_t pid, FileIdentity file) {
  const std::string directory = fmt::format("/proc/{}/fd", pid);
  std::error_code error;
  const std::vector<int> descriptors = ListNumbers(directory, error);
  if (error) return error != std::errc::no_such_file_or_directory;
  // The other threads' descriptors are not listed once the first thread has exited.
  if (descriptors.empty()) return ListNumbers(fmt::format("/proc/{}/task", pid), error).size() > 1;
  return std::ranges::any_of(descriptors, [&](int descriptor) {
    const Result<FileIdentity> identity =
        ReadFileIdentity(fmt::format("{}/{}", directory, descriptor));
    return identity.ok() ? *identity == file : identity.status().code() != ENOENT;
  });
}

}  // namespace

std::vector<int> ListNumbers(const std::string& path, std::error_code& error) {
  std::vector<int> numbers;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::isdigit(name[0]) != 0) numbers.push_back(std::stoi(name));
  }
  return numbers;
}

std::string FindField(const std::string& status, std::string_view field) {
  const std::size_t position = ('\n' + status).find(fmt::format("\n{}:\t", field));
  if (position == std::string::npos) return {};
  const std::size_t start = status.find('\t', position) + 1;
  return status.substr(start, status.find('\n', start) - start);
}

Result<std::vector<Ancestor>> ListAncestors(pid_t thread_id) {
  std::vector<Ancestor> ancestors;
  pid_t missing_pid = 0;
  for (pid_t pid = thread_id; pid != 0;) {
    const Result<std::string> status = ReadTextFile(fmt::format("/proc/{}/status", pid));
    if (!status.ok() && !IsGoneOrHidden(status.status())) return status.status();
    // A process that was reaped during the read has no thread group and no parent.
    if (status.ok() && FindField(*status, "Tgid") != "0") {
      ancestors.push_back({pid, FindField(*status, "Name")});
      pid = std::stoi(FindField(*status, "PPid"));
      continue;
    }
    if (std::exchange(missing_pid, pid) == pid) break;
    // If it has exited, its children have a new parent.
    ancestors.clear();
    pid = thread_id;
  }
  return ancestors;
}

Result<FileIdentity> ReadFileIdentity(const std::string& link_path) {
  struct statx attributes {};
  if (::statx(AT_FDCWD, link_path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &attributes) != 0) {
    return MakeSystemError(link_path);
  }
  return FileIdentity{makedev(attributes.stx_dev_major, attributes.stx_dev_minor),
                      attributes.stx_ino};
}

bool MayOwnTreeHaveOpenFile(FileIdentity file) {
  std::error_code error;
  // /proc may belong to an outer PID namespace.
  const std::string name = std::filesystem::read_symlink("/proc/self", error);
  if (error) return true;
  const pid_t pid = std::stoi(name);
  const std::vector<int> processes = ListNumbers("/proc", error);
  return error || std::ranges::any_of(processes, [&](pid_t process) {
           const Result<std::vector<Ancestor>> ancestors = ListAncestors(process);
           return !ancestors.ok() || (std::ranges::count(*ancestors, pid, &Ancestor::pid) != 0 &&
                                      MayHaveOpenFile(process, file));
         });
}

}  // namespace stripeflow
