#include "api/io_thread.h"

#include <pthread.h>

#include <csignal>
#include <system_error>

#include "base/scope_exit.h"
#include "client/write/failed_write.h"
#include "net/tcp_network.h"

namespace stripeflow::internal {
namespace {

thread_local bool is_io_thread = false;

Status MakeCancellationError() { return {ECANCELED, "the call was cancelled"}; }

}  // namespace

Result<std::unique_ptr<IoThread>> IoThread::Create(const IoThreadOptions& options) {
  SF_ASSIGN_OR_RETURN(std::unique_ptr<EpollLoop> loop, EpollLoop::Create());
  std::unique_ptr<IoThread> thread(new IoThread(std::move(loop), options));
  SF_RETURN_IF_ERROR(thread->StartThread());
  return thread;
}

IoThread::IoThread(std::unique_ptr<EpollLoop> loop, const IoThreadOptions& options)
    : loop_(std::move(loop)),
      network_(CreateTcpNetwork(*loop_)),
      meta_(*loop_, *network_, options.credentials, options.meta_addresses),
      helpers_(*loop_, options.max_thread_count - 1),
      engine_(*loop_, *network_, meta_, options.credentials, options.engine, &helpers_) {
  loop_->SetSpinner([this](const Function<bool()>& poll) { helpers_.SpinIfActive(poll); });
}

Status IoThread::StartThread() {
  // The new thread inherits the mask, so no signal can reach it in between.
  sigset_t all_signals;
  sigset_t caller_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &caller_signals);
  const ScopeExit restore([&] { ::pthread_sigmask(SIG_SETMASK, &caller_signals, nullptr); });
  try {
    thread_ = std::thread([this] {
      is_io_thread = true;
      ::pthread_setname_np(::pthread_self(), "stripeflow-io");
      loop_->Run();
    });
  } catch (const std::system_error& error) {
    return MakeSystemError("start of an I/O thread", error.code().value());
  }
  return {};
}

IoThread::~IoThread() {
  if (!thread_.joinable()) return;
  loop_->Post([this] {
    while (!jobs_.empty()) EndJob(jobs_.rbegin()->first);
  });
  loop_->Stop();
  thread_.join();
}

bool IoThread::IsCurrent() { return is_io_thread; }

Status IoThread::CheckCanBlock() {
  if (is_io_thread) return {EDEADLK, "a completion handler must not make a blocking call"};
  return {};
}

Operation IoThread::Start(Job job, CompletionHandler on_done, FileId written_file) {
  const std::uint64_t job_id = ++last_job_id_;
  auto operation = std::make_shared<OperationState>(std::move(on_done));
  operation->SetCanceller([this, job_id] { loop_->Post([this, job_id] { CancelJob(job_id); }); });
  loop_->Post([this, job_id, operation, written_file, job = std::move(job)]() mutable {
    RunningJob& running = jobs_[job_id] = {std::move(operation), std::move(job), written_file};
    running.task.emplace(RunJob(job_id, running)).Start();
  });
  return Operation(std::move(operation));
}

Task<> IoThread::RunJob(std::uint64_t job_id, RunningJob& running) {
  Result<std::uint64_t> result = co_await running.job(*this);
  co_await CompleteJob(job_id, running, std::move(result));
}

Task<> IoThread::CompleteJob(std::uint64_t job_id, RunningJob& running,
                             Result<std::uint64_t> result) {
  running.is_completing = true;
  if (!result.ok() && running.written_file != 0)
    co_await client::WaitForFailedWrite(*loop_, engine_, running.written_file);
  std::exchange(running.operation, nullptr)->Complete(std::move(result));
  loop_->Defer([this, job_id] { EndJob(job_id); });
}

void IoThread::CancelJob(std::uint64_t job_id) {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end() || entry->second.is_completing) return;
  RunningJob& running = entry->second;
  // The task releases the caller's buffers before the caller learns of the cancellation.
  running.task.reset();
  running.task.emplace(CompleteJob(job_id, running, MakeCancellationError())).Start();
}

void IoThread::EndJob(std::uint64_t job_id) {
  auto node = jobs_.extract(job_id);
  if (!node) return;
  RunningJob& running = node.mapped();
  running.task.reset();
  if (running.operation) running.operation->Complete(MakeCancellationError());
}

}  // namespace stripeflow::internal
