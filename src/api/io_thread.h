#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "api/helper_threads.h"
#include "api/modification_log.h"
#include "api/operation_state.h"
#include "client/engine.h"
#include "meta_client/meta_client.h"
#include "net/epoll_loop.h"

namespace stripeflow::internal {

struct IoThreadOptions {
  std::vector<std::string> meta_addresses;
  Credentials credentials;
  EngineOptions engine;
  std::size_t max_thread_count = 1;  // This thread and its helpers.
};

// A thread that runs one engine and blocks all signals.
class IoThread {
 public:
  // Runs on the I/O thread. Its captures live until its task has ended.
  using Job = Function<Task<Result<std::uint64_t>>(IoThread&)>;

  static Result<std::unique_ptr<IoThread>> Create(const IoThreadOptions& options);
  // Cancels the unfinished jobs and joins the thread.
  ~IoThread();

  // Whether the calling thread is an I/O thread, and EDEADLK if so.
  static bool IsCurrent();
  static Status CheckCanBlock();

  // Thread-safe. Jobs start in the order of the calls. A job that writes to `written_file` fails
  // only after client::WaitForFailedWrite.
  Operation Start(Job job, CompletionHandler on_done = nullptr, FileId written_file = 0);
  EpollLoop& loop() { return *loop_; }

  // Only for jobs.
  MetaClient& meta() { return meta_; }
  ClientEngine& engine() { return engine_; }
  HelperThreads& helpers() { return helpers_; }
  ModificationLog& modifications() { return modifications_; }

 private:
  struct RunningJob {
    std::shared_ptr<OperationState> operation;  // Null once it is complete.
    Job job;
    FileId written_file = 0;
    bool is_completing = false;
    std::optional<Task<>> task;
  };

  IoThread(std::unique_ptr<EpollLoop> loop, const IoThreadOptions& options);
  Status StartThread();
  Task<> RunJob(std::uint64_t job_id, RunningJob& running);
  Task<> CompleteJob(std::uint64_t job_id, RunningJob& running, Result<std::uint64_t> result);
  void CancelJob(std::uint64_t job_id);
  void EndJob(std::uint64_t job_id);

  std::unique_ptr<EpollLoop> loop_;
  std::unique_ptr<Network> network_;
  MetaClient meta_;
  HelperThreads helpers_;
  ClientEngine engine_;
  ModificationLog modifications_;
  std::atomic<std::uint64_t> last_job_id_ = 0;
  std::map<std::uint64_t, RunningJob> jobs_;
  std::thread thread_;
};

}  // namespace stripeflow::internal
