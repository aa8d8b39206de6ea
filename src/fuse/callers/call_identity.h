#pragma once

#include <string>

#include "fuse/callers/call_kind.h"

// The kernel does not tell a mount where one system call ends and the next begins. What the mount
// saves for a later request of a call is therefore checked against /proc before it is used. These
// functions may block, so they must not run on a shard.
namespace stripeflow::mount {

// These two are for a thread that waits for the reply to its request.
CallRegisters ReadCallRegisters(pid_t thread_id);
// Whether the thread's call is known to have looked up `name` as the last component of its path.
bool IsQueryingName(pid_t thread_id, const std::string& name);

// Whether the thread is known to have left the call with `registers`.
bool HasCallEnded(pid_t thread_id, const CallRegisters& registers);

}  // namespace stripeflow::mount
