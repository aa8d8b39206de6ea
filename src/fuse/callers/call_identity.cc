#include "fuse/callers/call_identity.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <functional>
#include <thread>

#include "base/event_loop.h"
#include "fuse/callers/caller.h"

namespace stripeflow::mount {
namespace {

constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 1ms;
// The kernel estimates the time in user mode, so one tick proves nothing.
constexpr std::uint64_t kMinUserTickCount = 2;

// The thread may not sleep yet.
SystemCallInfo ReadWaitingCall(pid_t thread_id) {
  for (Duration interval = kMinPollInterval;; interval = std::min(2 * interval, kMaxPollInterval)) {
    SystemCallInfo call = ReadSystemCall(thread_id);
    if (call.kind != CallKind::kRunning) return call;
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace

std::vector<std::string_view> SplitPath(std::string_view path) {
  std::vector<std::string_view> names;
  while (!path.empty()) {
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(std::min(name.size() + 1, path.size()));
    if (!name.empty() && name != ".") names.push_back(name);
  }
  return names;
}

PathCall ReadPathCall(pid_t thread_id) {
  const SystemCallInfo info = ReadWaitingCall(thread_id);
  const bool is_rename = info.kind == CallKind::kRename;
  const std::uint64_t address =
      info.queried_path_address != 0 ? info.queried_path_address : info.path_addresses[0];
  if (address == 0 || (is_rename && !info.may_remove_file)) return {};
  // A call with a base has it in the argument before the path.
  const std::uint64_t first_argument = info.registers[2];
  PathCall call{
      .registers = info.registers,
      .base_descriptor = first_argument == address ? AT_FDCWD : static_cast<int>(first_argument),
      .path = ReadString(thread_id, address),
      .may_be_prepared = info.may_create_file || info.may_remove_file};
  if (!is_rename) return call;
  call.target_path = ReadString(thread_id, info.path_addresses[1]);
  const bool has_one_base = call.path.starts_with('/') == call.target_path.starts_with('/');
  return has_one_base && !call.target_path.empty() ? call : PathCall();
}

CallRegisters ReadCallRegisters(pid_t thread_id) { return ReadWaitingCall(thread_id).registers; }

bool IsQueryingName(pid_t thread_id, const std::string& name) {
  const std::uint64_t address = ReadWaitingCall(thread_id).queried_path_address;
  if (address == 0) return false;
  const std::filesystem::path path = ReadPath(thread_id, address);
  // An entry of /proc/PID/fd leads to a file without a lookup.
  return !name.empty() && path.filename() == name && path.parent_path().filename() != "fd";
}

bool IsQueryingDirectory(pid_t thread_id, const std::string& name) {
  const SystemCallInfo call = ReadWaitingCall(thread_id);
  if (call.queried_path_address == 0) return false;
  const std::string path = ReadPath(thread_id, call.queried_path_address).lexically_normal();
  const std::vector<std::string_view> names = SplitPath(path);
  if (!names.empty() && names.back() == name) return true;
  // The name is from a symbolic link. The creates through that link must not pay for this.
  return call.kind != CallKind::kFileOperation && std::ranges::count(names, name) == 0;
}

bool HasCallEnded(pid_t thread_id, const CallRegisters& registers) {
  if (std::ranges::all_of(registers, std::logical_not()))
    return thread_id != 0 && ::kill(thread_id, 0) != 0 && errno == ESRCH;
  const std::optional<ThreadState> first_state = ReadThreadState(thread_id);
  while (true) {
    const SystemCallInfo call = ReadSystemCall(thread_id);
    if (call.kind != CallKind::kRunning) return call.registers != registers;
    const std::optional<ThreadState> state = ReadThreadState(thread_id);
    if (!first_state || !state ||
        state->user_tick_count >= first_state->user_tick_count + kMinUserTickCount)
      return true;
    std::this_thread::sleep_for(kMaxPollInterval);
  }
}

}  // namespace stripeflow::mount
