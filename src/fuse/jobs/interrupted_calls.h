#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "fuse/connection/request.h"

// Many programs repeat a call after EINTR, and its repetition reports any failure by itself. So a
// call whose repetition the mount can recognize fails its jobs only if they end without one. See
// journal/bugs/repeated-call-fails-job.md.
namespace stripeflow::mount {

class SharedBufferTable;

// What tells a call from others that send the same request.
struct CallArguments {
  bool operator==(const CallArguments&) const = default;

  std::uint64_t end_offset = 0;  // Of a write.
  std::uint32_t checksum = 0;    // Of its bytes from the request's offset on.
  std::uint64_t number = 0;      // Of any other system call.
};

// Whether an equal call makes up for an interruption of `call`. That is false for a read, stat or
// open, since the program may already have gone on without its result.
bool IsRepeatable(const IoCall& call);

// Returns nullopt if a later call with the same arguments may mean something else, as at the file
// offset. It reads /proc, so it must not run on a shard.
std::optional<CallArguments> ReadCallArguments(const fuse_ctx& caller, const IoCall& call,
                                               SharedBufferTable& buffers);

struct InterruptedCall {
  pid_t thread_id = 0;
  IoCall call;
  std::optional<CallArguments> arguments;
  std::string description;
  bool is_repetition_expected = false;  // It then needs no `arguments`.
  std::atomic<bool> is_repeated = false;
};

// The interrupted calls that their jobs still hold. Thread-safe.
class InterruptedCalls {
 public:
  void Add(const std::shared_ptr<InterruptedCall>& call);
  // Whether the request of `thread_id` for `call` equals an interrupted one.
  bool HasEqualRequest(pid_t thread_id, const IoCall& call);
  // For kAnnounceRepetitionIoctl.
  void ExpectRepetition(pid_t thread_id, std::uint64_t handle_id);
  void RecordRepetition(pid_t thread_id, const IoCall& call,
                        const std::optional<CallArguments>& arguments);

 private:
  std::mutex mutex_;
  std::list<std::weak_ptr<InterruptedCall>> calls_;  // The latest is first.
  std::atomic<bool> is_empty_ = true;
};

}  // namespace stripeflow::mount
