#include "fuse/callers/caller.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <iterator>
#include <sstream>
#include <thread>

#include "base/event_loop.h"
#include "base/text_file.h"
#include "mount_protocol/process_tree.h"

namespace stripeflow::mount {
namespace {

Result<std::string> ReadStatus(pid_t thread_id) {
  return ReadTextFile(fmt::format("/proc/{}/status", thread_id));
}

std::uint64_t ParseMask(const std::string& status, std::string_view field) {
  return std::strtoull(FindField(status, field).c_str(), nullptr, 16);
}

// Returns the fields of /proc/PID/stat from the state on, which follows the command name.
std::vector<std::string> ReadStatFields(pid_t thread_id) {
  const Result<std::string> text = ReadTextFile(fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  if (!text.ok()) return {};
  std::istringstream fields(text->substr(text->rfind(')') + 1));
  return {std::istream_iterator<std::string>(fields), {}};
}

bool HasDescriptorTable(const std::string& status) {
  return std::strtoull(FindField(status, "FDSize").c_str(), nullptr, 10) != 0;
}

// Returns the bit of the signal that has ended an exiting thread, or 0. It needs ptrace access.
std::uint64_t ReadExitSignalMask(pid_t thread_id) {
  constexpr std::size_t kExitStatusIndex = 49;
  const std::vector<std::string> fields = ReadStatFields(thread_id);
  const int status = fields.size() > kExitStatusIndex ? std::stoi(fields[kExitStatusIndex]) : 0;
  return WIFSIGNALED(status) ? std::uint64_t{1} << (WTERMSIG(status) - 1) : 0;
}

}  // namespace

std::optional<SignalSet> ReadPendingSignals(pid_t thread_id, std::uint64_t deferred_signals) {
  const Result<std::string> status = ReadStatus(thread_id);
  if (!status.ok()) return std::nullopt;
  const std::uint64_t queued = ParseMask(*status, "SigPnd") | ParseMask(*status, "ShdPnd");
  std::uint64_t pending = queued & (~ParseMask(*status, "SigBlk") | deferred_signals);
  // The last thread of a process closes its descriptors, even if it blocks the fatal signal.
  if (pending != queued && !HasDescriptorTable(*status))
    pending |= queued & ReadExitSignalMask(thread_id);
  // The kernel adds SIGKILL by itself for a fatal signal, unless that dumps core. A thread that is
  // exiting has taken its SIGKILL, but the signal itself stays pending.
  const SignalSet unhandled(pending & ~ParseMask(*status, "SigCgt") &
                            ~ParseMask(*status, "SigIgn"));
  for (const int signal : {SIGHUP, SIGINT, SIGTERM, SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS,
                           SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS}) {
    if (unhandled.Contains(signal)) pending |= std::uint64_t{1} << (SIGKILL - 1);
  }
  return SignalSet(pending);
}

std::optional<Privileges> ReadPrivileges(pid_t thread_id) {
  const Result<std::string> status = ReadStatus(thread_id);
  if (!status.ok()) return std::nullopt;
  std::istringstream groups(FindField(*status, "Groups"));
  // The real, effective, saved and file system ids.
  std::istringstream uids(FindField(*status, "Uid"));
  uid_t uid = 0;
  uids >> uid >> uid >> uid >> uid;
  return Privileges{uid, {std::istream_iterator<gid_t>(groups), {}}, ParseMask(*status, "CapEff")};
}

bool IsThreadExiting(pid_t thread_id) {
  // The flags in /proc/PID/stat need a lock that exec holds while it closes descriptors.
  const Result<std::string> status = ReadStatus(thread_id);
  return !status.ok() || !HasDescriptorTable(*status);
}

std::optional<int> ReadLastCpu(pid_t thread_id) {
  constexpr std::size_t kCpuIndex = 36;
  const std::vector<std::string> fields = ReadStatFields(thread_id);
  return fields.size() > kCpuIndex ? std::optional(std::stoi(fields[kCpuIndex])) : std::nullopt;
}

bool IsTraced(pid_t thread_id) {
  const Result<std::string> status = ReadStatus(thread_id);
  return !status.ok() || std::strtoull(FindField(*status, "TracerPid").c_str(), nullptr, 10) != 0;
}

pid_t ReadProcessId(pid_t thread_id) {
  // The main thread comes first. Unlike the status, this needs no reference to the address space.
  std::error_code error;
  const std::filesystem::directory_iterator threads(fmt::format("/proc/{}/task", thread_id), error);
  return threads != end(threads) ? std::stoi(threads->path().filename()) : 0;
}

bool IsProcessEnding(pid_t process_id) {
  const auto is_ending = [](pid_t thread_id) {
    const Result<std::string> status = ReadStatus(thread_id);
    if (!status.ok()) return status.status().code() == ENOENT || status.status().code() == ESRCH;
    if (FindField(*status, "VmSize").empty()) return true;
    const std::optional<SignalSet> pending = ReadPendingSignals(thread_id);
    return pending && pending->Contains(SIGKILL);
  };
  std::error_code error;
  return is_ending(process_id) &&
         std::ranges::all_of(ListNumbers(fmt::format("/proc/{}/task", process_id), error),
                             is_ending);
}

std::optional<ThreadState> ReadThreadState(pid_t thread_id) {
  constexpr std::size_t kUserTimeIndex = 11;
  const std::vector<std::string> fields = ReadStatFields(thread_id);
  if (fields.size() <= kUserTimeIndex) return std::nullopt;
  return ThreadState{fields[0] == "R", std::stoull(fields[kUserTimeIndex])};
}

bool IsSameProcess(pid_t first_thread_id, pid_t second_thread_id) {
  return ::access(fmt::format("/proc/{}/task/{}", first_thread_id, second_thread_id).c_str(),
                  F_OK) == 0;
}

void WaitUntilReplyIsProcessed(pid_t thread_id) {
  if (thread_id == 0) return;
  // A reply makes the thread runnable, and it stores the attributes before it sleeps again or
  // returns to user mode.
  const std::optional<ThreadState> state = ReadThreadState(thread_id);
  while (state && state->is_runnable && ReadThreadState(thread_id) == state) {
    std::this_thread::sleep_for(1ms);
  }
}

std::string ReadMappingTable(pid_t thread_id) {
  constexpr std::size_t kMaxTableSize = std::size_t{256} << 20;
  Result<std::string> table = ReadTextFile(fmt::format("/proc/{}/maps", thread_id), kMaxTableSize);
  return table.ok() ? std::move(*table) : "";
}

std::string ReadKernelStack(pid_t thread_id) {
  Result<std::string> stack = ReadTextFile(fmt::format("/proc/{}/stack", thread_id));
  return stack.ok() ? std::move(*stack) : "";
}

std::optional<std::uint64_t> ReadFileOffset(pid_t thread_id, int descriptor, FileIdentity file) {
  const Result<FileIdentity> source =
      ReadFileIdentity(fmt::format("/proc/{}/fd/{}", thread_id, descriptor));
  if (!source.ok() || *source != file) return std::nullopt;
  const Result<std::string> text =
      ReadTextFile(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  if (!text.ok()) return std::nullopt;
  return std::strtoull(FindField("\n" + *text, "pos").c_str(), nullptr, 10);
}

}  // namespace stripeflow::mount
