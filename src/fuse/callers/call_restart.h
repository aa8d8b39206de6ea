#pragma once

#include <sys/types.h>

#include <cerrno>

// The kernel accepts no restart code in a reply. So the mount attaches to the caller with ptrace
// for the moment of its return, and replaces the error there (journal/append-offsets.md). These
// functions may block, so they must not run on a shard.
namespace stripeflow::mount {

inline constexpr int kRestartError = ERESTART;

// Whether ScheduleCallRestart would succeed now: the mount has ptrace access to the thread, and no
// debugger is attached to it.
bool CanRestartCalls(pid_t thread_id);

// `thread_id` must be waiting for a reply. If this returns true and the thread's system call then
// fails with kRestartError, the kernel repeats that call instead of returning to the program.
bool ScheduleCallRestart(pid_t thread_id);

}  // namespace stripeflow::mount
