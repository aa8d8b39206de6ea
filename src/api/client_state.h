#pragma once

#include <memory>
#include <optional>

#include "api/file_follower.h"

namespace stripeflow::internal {

// Adapts `task` to an IoThread::Job.
Task<Result<std::uint64_t>> ReturnOnSuccess(Task<Status> task, std::uint64_t value);

// What the handles of one client share. Thread-safe.
class ClientState {
 public:
  // Reads the configuration and starts the first I/O thread.
  static Result<std::shared_ptr<ClientState>> Create(const ClientOptions& options);

  EventLoop& loop() const { return thread_->loop(); }
  bool accepts_lost_size() const { return accepts_lost_size_; }
  // Of the cluster. It is set before the first handle exists.
  std::uint8_t parity_count() const { return parity_count_; }
  void set_parity_count(std::uint8_t count) { parity_count_ = count; }
  // EBADF in a forked child.
  Status CheckProcess() const;
  TimePoint GetDeadline(const CallOptions& options = {}) const;

  Operation Start(IoThread::Job job, CompletionHandler on_done = nullptr, FileId written_file = 0);

  // Runs `make_task(IoThread&)`, which returns Task<T>, and waits for it. `T` is Status or a
  // Result.
  template <typename T, typename MakeTask>
  T Run(MakeTask make_task) {
    SF_RETURN_IF_ERROR(IoThread::CheckCanBlock());
    std::optional<T> result;
    const auto job = [&](IoThread& thread) { return StoreResult(make_task(thread), result); };
    const Result<std::uint64_t> outcome = Start(job).Wait();
    return result ? std::move(*result) : T(outcome.status());
  }

 private:
  ClientState(std::unique_ptr<IoThread> thread, Duration timeout, bool accepts_lost_size)
      : timeout_(timeout), accepts_lost_size_(accepts_lost_size), thread_(std::move(thread)) {}
  static void Destroy(ClientState* state);

  template <typename T>
  static Task<Result<std::uint64_t>> StoreResult(Task<T> task, std::optional<T>& result) {
    T value = co_await task;
    result.emplace(std::move(value));
    co_return std::uint64_t{0};
  }

  const pid_t process_id_ = ::getpid();
  const Duration timeout_;
  const bool accepts_lost_size_;
  std::uint8_t parity_count_ = 0;
  const std::unique_ptr<IoThread> thread_;
};

class OpenFileState {
 public:
  // Returns the first offset of `range` that is in a hole, or else its end.
  static Result<std::uint64_t> FindHole(const File& file, Extent range);

  std::shared_ptr<ClientState> client;
  EngineFilePtr file;
  std::shared_ptr<FileFollower> follower;
  FileId id = 0;
  bool can_write = false;
};

}  // namespace stripeflow::internal
