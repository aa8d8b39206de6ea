#pragma once

#include <deque>
#include <functional>
#include <stop_token>
#include <thread>
#include <vector>

#include "check/call_generator.h"
#include "check/check_options.h"
#include "check/checked_caller.h"
#include "check/namespace_cycle.h"
#include "check/worker_process.h"

namespace stripeflow::check {

// A read or size query with the results that it may have once no mutation is in progress.
struct ExpectedQuery {
  Call call;
  Expectation expectation;
  // The format that `check --keep` stores, and that `--verify` of a later release reads.
  SF_FIELDS(call.kind, call.path, call.target_path, call.ranges, call.write_id, call.size,
            call.stripe_size, call.stripe_count, call.timeout_ms, call.cancel_delay_us,
            call.reopens, expectation)
};

// The worker processes and files of one check. A worker is one thread of such a process, and a
// thread here that draws its calls and checks their results. The methods are listed in the order of
// their use.
class Workload {
 public:
  Workload(CheckOptions options, Recorder& recorder);

  // Fails if the directory exists, so that no file of another user is modified.
  Status CreateFiles();
  void StartCalls();
  void SignalProcess(std::size_t process_index, int signal);
  // Runs `migrate` for the file `path`, whose calls may fail from then on. One process then writes
  // the file, and another queries it through a handle from before. Skips a file that is not one
  // of `files_`, one that is too sparse to copy, and one whose truncates would restart the copy.
  Status CheckMigration(const std::string& path, const std::function<Status()>& migrate);
  // Creates a file, runs `inject_fault`, and then requires that the file exists.
  Status CheckNewNameSurvives(const std::function<Status()>& inject_fault);
  // Recognizes the data of the acknowledged writes that may still be visible.
  PatternMatcher CreateAcknowledgedDataMatcher() const;
  // Waits for the calls in progress.
  void StopCalls();
  // Kills the workers instead of waiting.
  void AbortCalls();
  // Reads all files, overwrites part of each and reads that. Every call must succeed.
  void CheckRecovery();
  // The queries that cover all files.
  std::vector<ExpectedQuery> ListExpectedQueries();
  void CheckQueries(std::vector<ExpectedQuery> queries);
  void RemoveFiles();

 private:
  struct Worker {
    Worker(const CheckOptions& options, std::size_t worker_index, WriteId first_write_id,
           Executor& executor, Recorder& recorder);

    const std::size_t index;
    CheckedCaller caller;
    CallGenerator generator;
    NamespaceCycle namespace_cycle;
  };

  void MakeRandomCalls(Worker& worker, const std::stop_token& stop);
  // Calls `visit` for each index below `count`, on new worker processes whose calls have the
  // recovery timeout and must succeed.
  void RunWithoutFaults(std::size_t count, const std::function<void(Worker&, std::size_t)>& visit);

  const CheckOptions options_;
  Recorder& recorder_;
  WriteId next_write_id_;
  // The shared files by descending popularity, then one private file for each worker.
  std::deque<CheckedFile> files_;
  std::vector<std::unique_ptr<WorkerProcess>> processes_;
  std::deque<Worker> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace stripeflow::check
