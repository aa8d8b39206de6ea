#pragma once

#include <fuse_lowlevel.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/event_loop.h"
#include "fuse/async_io/process_watch.h"

namespace stripeflow::mount {

enum class InterruptPolicy : std::uint8_t {
  // Fatal signals, and kInterruptingSignals after kInterruptDelay.
  kTermination,
  // The same, without the kernel's notice, which it does not send for a process that is exiting.
  kTerminationOrExit,
  // For the wait of a blocking lock.
  kAnySignal,
  kFatalSignal,
  kNever,
};

enum class IoCallKind : std::uint8_t { kData, kReadAhead, kClose, kLock, kWriteBack, kMetadata };

// A call whose failure makes a job fail: see job_operations.h.
struct IoCall {
  const char* name = "";
  fuse_ino_t file = 0;
  std::uint64_t handle_id = 0;  // 0 for a call with a path.
  IoCallKind kind = IoCallKind::kData;
  std::optional<std::uint64_t> offset;      // Of a request that reads or writes.
  std::optional<std::uint64_t> end_offset;  // Only of a transfer of the preload library.
  std::uint64_t buffer_id = 0;              // Of that transfer.
  bool has_dropped_writes = false;          // Buffered ones, which have returned.
};

// A request of the kernel. It gets exactly one reply: EIO on destruction if there was none before.
class Request {
 public:
  explicit Request(fuse_req_t raw, std::optional<IoCall> io_call = std::nullopt)
      : raw_(raw), caller_(*fuse_req_ctx(raw)), io_call_(io_call) {}
  Request(Request&& other) noexcept
      : raw_(std::exchange(other.raw_, nullptr)),
        caller_(other.caller_),
        io_call_(other.io_call_),
        deferred_signals_(other.deferred_signals_),
        process_(std::move(other.process_)) {}
  ~Request() {
    if (is_pending()) ReplyStatus(EIO);
  }

  bool is_pending() const { return raw_ != nullptr; }
  const fuse_ctx& caller() const { return caller_; }
  const std::optional<IoCall>& io_call() const { return io_call_; }
  void SetIoCall(const IoCall& call) { io_call_ = call; }
  void RecordDroppedWrites() { io_call_->has_dropped_writes = true; }
  IoCall TakeIoCall() { return *std::exchange(io_call_, std::nullopt); }

  void SetInterruptPolicy(InterruptPolicy policy) { interrupt_policy_ = policy; }
  // See TransferMessage::deferred_signals. They interrupt the request as if they were not blocked.
  void SetDeferredSignals(std::uint64_t signals) { deferred_signals_ = signals; }
  // For a request that may be asynchronous, which gets no notice. It ends with that process.
  void SetProcess(std::shared_ptr<ProcessWatch> process) { process_ = std::move(process); }
  const std::shared_ptr<ProcessWatch>& process() const { return process_; }
  // On the current shard, the request counts as waiting only since this time.
  TimePoint& progress_time() { return progress_time_; }
  // Whether to cancel the request, which has waited for `wait_time`, and reply EINTR.
  bool ShouldInterrupt(Duration wait_time) const;

  // Calls one of the fuse_reply functions. Returns false if the kernel no longer expects a reply.
  template <typename ReplyFunction, typename... Arguments>
  bool Reply(ReplyFunction reply, Arguments... arguments) {
    return reply(std::exchange(raw_, nullptr), arguments...) == 0;
  }
  // `error` is an errno value or 0.
  void ReplyStatus(int error) { Reply(fuse_reply_err, error); }
  bool ReplyBytes(ByteView bytes) {
    return Reply(fuse_reply_buf, AsString(bytes).data(), bytes.size());
  }

 private:
  fuse_req_t raw_;
  fuse_ctx caller_;
  std::optional<IoCall> io_call_;
  std::uint64_t deferred_signals_ = 0;
  std::shared_ptr<ProcessWatch> process_;
  TimePoint progress_time_ = TimePoint::min();
  InterruptPolicy interrupt_policy_ = InterruptPolicy::kTermination;
};

}  // namespace stripeflow::mount
