#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "mount_protocol/process_tree.h"

// What /proc tells about the thread that made a request. `thread_id` is 0 for a thread outside the
// mount's PID namespace.
//
// Most of these briefly hold the thread's address space. If its process exits meanwhile, they wait
// for its libaio calls. So a shard must call them only for a thread that waits for its request.
namespace stripeflow::mount {

class SignalSet {
 public:
  explicit SignalSet(std::uint64_t bits) : bits_(bits) {}
  bool Contains(int signal) const { return (bits_ >> (signal - 1) & 1) != 0; }

 private:
  std::uint64_t bits_;
};

// Returns the signals that are pending and either not blocked or in `deferred_signals`.
// They include SIGKILL if one of them will end the process.
std::optional<SignalSet> ReadPendingSignals(pid_t thread_id, std::uint64_t deferred_signals = 0);

struct Privileges {
  uid_t file_system_uid = 0;
  std::vector<gid_t> supplementary_groups;
  std::uint64_t capabilities = 0;  // The effective set, with one bit for each CAP_ constant.
};

// Returns nullopt if the thread is not visible.
std::optional<Privileges> ReadPrivileges(pid_t thread_id);

// Whether the thread has begun to release its descriptors, or is gone or not visible.
bool IsThreadExiting(pid_t thread_id);

// Whether a debugger is attached to the thread, or the thread is gone or not visible.
bool IsTraced(pid_t thread_id);

// Returns the CPU on which the thread has run last, or nullopt if it is not visible.
std::optional<int> ReadLastCpu(pid_t thread_id);

// Returns 0 if the thread is gone or not visible.
pid_t ReadProcessId(pid_t thread_id);

// Whether each thread of the process has a fatal signal, or has released its memory.
bool IsProcessEnding(pid_t process_id);

struct ThreadState {
  bool operator==(const ThreadState&) const = default;

  bool is_runnable = false;
  std::uint64_t user_tick_count = 0;  // Its time in user mode.
};

// Returns nullopt if the thread is gone or not visible.
std::optional<ThreadState> ReadThreadState(pid_t thread_id);

// Returns false if either thread is gone or not visible.
bool IsSameProcess(pid_t first_thread_id, pid_t second_thread_id);

// Returns the text of /proc/PID/maps, which is empty without ptrace access. It may block.
std::string ReadMappingTable(pid_t thread_id);

// Returns the kernel functions that the thread is in, one on each line and the innermost first. The
// result is empty without CAP_SYS_ADMIN and ptrace access, and unreliable while the thread runs.
std::string ReadKernelStack(pid_t thread_id);

// Returns the file offset of `descriptor`, or nullopt unless it is known to refer to `file`.
std::optional<std::uint64_t> ReadFileOffset(pid_t thread_id, int descriptor, FileIdentity file);

// Blocks until the kernel has finished with the last reply that was sent to `thread_id`.
void WaitUntilReplyIsProcessed(pid_t thread_id);

}  // namespace stripeflow::mount
