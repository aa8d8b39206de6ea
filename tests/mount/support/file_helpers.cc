#include "mount/support/file_helpers.h"

#include <sys/syscall.h>
#include <sys/utsname.h>
#include <sys/wait.h>

#include <csignal>
#include <system_error>

#include "base/text_file.h"
#include "support/test_helpers.h"

namespace stripeflow::test {
namespace {

constexpr int kExceptionStatus = 125;

void ThrowIfError(int error, const std::string& operation) {
  if (error != 0) throw std::system_error(error, std::generic_category(), operation);
}

}  // namespace

FileDescriptor OpenFile(const std::string& path, int flags, mode_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  const int error = GetErrno(file.get());
  ThrowIfError(error, "open " + path);
  return file;
}

int TryOpen(const std::string& path, int flags) {
  const FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0644));
  return GetErrno(file.get());
}

int TryWriteAt(const FileDescriptor& file, off_t offset, std::string_view text) {
  const ssize_t size = ::pwrite(file.get(), text.data(), text.size(), offset);
  return size < 0 || size == std::ssize(text) ? GetErrno(size) : EIO;
}

void WriteAt(const FileDescriptor& file, off_t offset, std::string_view text) {
  ThrowIfError(TryWriteAt(file, offset, text), "pwrite");
}

std::string ReadAt(const FileDescriptor& file, off_t offset, std::size_t size) {
  std::string text(size, '?');
  const ssize_t read_size = ::pread(file.get(), text.data(), size, offset);
  ThrowIfError(GetErrno(read_size), "pread");
  text.resize(read_size);
  return text;
}

void WriteWholeFile(const std::string& path, std::string_view text) {
  WriteAt(OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC), 0, text);
}

std::string ReadWholeFile(const std::string& path) {
  const FileDescriptor file = OpenFile(path, O_RDONLY);
  return ReadAt(file, 0, GetAttributes(file).st_size + 1);
}

struct stat GetAttributes(const std::string& path) {
  struct stat attributes {};
  const int error = GetErrno(::lstat(path.c_str(), &attributes));
  ThrowIfError(error, "lstat " + path);
  return attributes;
}

struct stat GetAttributes(const FileDescriptor& file) {
  struct stat attributes {};
  ThrowIfError(GetErrno(::fstat(file.get(), &attributes)), "fstat");
  return attributes;
}

int SetRangeLock(const FileDescriptor& file, short type, off_t start, off_t size, int command) {
  struct flock range {};
  range.l_type = type;
  range.l_start = start;
  range.l_len = size;
  return GetErrno(::fcntl(file.get(), command, &range));
}

bool IsWaitingForMount(pid_t thread_id) {
  return GetValue(ReadTextFile(fmt::format("/proc/{}/wchan", thread_id))) == "request_wait_answer";
}

bool HasKernelVersion(int major, int minor) {
  utsname system{};
  ::uname(&system);
  std::pair<int, int> version;
  std::sscanf(system.release, "%d.%d", &version.first, &version.second);
  return version >= std::pair(major, minor);
}

bool HasSharedMappings() {
  return HasKernelVersion(6, 9) &&
         FileDescriptor(static_cast<int>(::syscall(SYS_fsopen, "fuse", 0))).is_valid();
}

std::string GenerateText(std::size_t size, std::uint64_t seed) {
  return std::string(AsString(GenerateBytes(size, seed)));
}

ChildProcess::ChildProcess(const std::function<int()>& function) : pid_(::fork()) {
  ThrowIfError(GetErrno(pid_), "fork");
  if (pid_ != 0) return;
  try {
    ::_exit(function());
  } catch (const std::exception& error) {
    std::cerr << "child process: " << error.what() << '\n';
    ::_exit(kExceptionStatus);
  }
}

ChildProcess::~ChildProcess() {
  if (exit_status_ >= 0) return;
  ::kill(pid_, SIGKILL);
  Wait();
}

int ChildProcess::Wait(Duration timeout) {
  const auto has_exited = [this] {
    int status = 0;
    if (exit_status_ < 0 && ::waitpid(pid_, &status, WNOHANG) == pid_) {
      exit_status_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
    }
    return exit_status_ >= 0;
  };
  WaitUntil(has_exited, timeout, 2ms);
  return exit_status_;
}

}  // namespace stripeflow::test
