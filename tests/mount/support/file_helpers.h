#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <functional>
#include <string>
#include <string_view>

#include "base/event_loop.h"
#include "base/file_descriptor.h"

// Wrappers of system calls. Those that return no errno throw on failure, which fails the test.
namespace stripeflow::test {

// Returns errno if `result` is negative, otherwise 0.
inline int GetErrno(long result) { return result < 0 ? errno : 0; }

FileDescriptor OpenFile(const std::string& path, int flags = O_RDWR | O_CREAT, mode_t mode = 0644);
// Returns the errno of open.
int TryOpen(const std::string& path, int flags);
// Returns the errno of pwrite, or EIO after a short write.
int TryWriteAt(const FileDescriptor& file, off_t offset, std::string_view text);
void WriteAt(const FileDescriptor& file, off_t offset, std::string_view text);
std::string ReadAt(const FileDescriptor& file, off_t offset, std::size_t size);
void WriteWholeFile(const std::string& path, std::string_view text);
std::string ReadWholeFile(const std::string& path);
// Does not follow a symbolic link.
struct stat GetAttributes(const std::string& path);
struct stat GetAttributes(const FileDescriptor& file);
// Returns the errno of fcntl.
int SetRangeLock(const FileDescriptor& file, short type, off_t start, off_t size,
                 int command = F_SETLK);
// Whether the thread sleeps until a mount has answered its request.
bool IsWaitingForMount(pid_t thread_id);
// Whether the kernel has at least that version.
bool HasKernelVersion(int major, int minor);
// They need a backing file, and so Linux 6.9 and CAP_SYS_ADMIN.
bool HasSharedMappings();
// Returns incompressible text that depends only on `seed`.
std::string GenerateText(std::size_t size, std::uint64_t seed);

// A forked process that runs `function` and exits with its result. It is killed on destruction.
class ChildProcess {
 public:
  explicit ChildProcess(const std::function<int()>& function);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  // Returns the exit status, 128 + the signal that ended it, or -1 if it still runs at `timeout`.
  int Wait(Duration timeout = 2min);

 private:
  pid_t pid_;
  int exit_status_ = -1;
};

}  // namespace stripeflow::test
