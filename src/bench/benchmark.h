#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "bench/bench_options.h"
#include "bench/rank_group.h"
#include "bench/rendezvous.h"

namespace stripeflow {

// One host's part of a benchmark. It forks, so the process should have no threads of its own.
class Benchmark {
 public:
  // The callbacks run only on host 0, with the figures of all hosts.
  struct Observer {
    std::function<void(Phase, std::uint64_t transferred_size)> on_progress;
    std::function<void(Phase, const PhaseReport&)> on_report;
  };

  Benchmark(EventLoop& loop, Network& network, BenchOptions options, Observer observer)
      : loop_(loop),
        network_(network),
        options_(std::move(options)),
        observer_(std::move(observer)) {}

  // Fails on the first error or mismatch of any rank on any host. Call it once.
  Task<Status> Run();
  // Makes Run clean up and fail.
  void Interrupt();

  // A read phase completes it from the checkpoint.
  const Workload& workload() const { return options_.workload; }

 private:
  Status CreateRendezvous();
  Status PrepareCheckpoint();
  Task<Status> RunPhases();
  Task<Status> RunPhase(Phase phase);
  Task<Status> WaitForRanks(Phase phase, RankGroup& ranks, bool (RankGroup::*is_done)() const);
  Status DropCachedPages() const;
  Status FinishCheckpoint(bool is_complete) const;
  bool is_coordinator() const { return options_.host_index == 0; }

  EventLoop& loop_;
  Network& network_;
  BenchOptions options_;
  const Observer observer_;
  Checkpoint checkpoint_;
  bool is_prepared_ = false;
  std::unique_ptr<Rendezvous> rendezvous_;
};

}  // namespace stripeflow
