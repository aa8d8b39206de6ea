#pragma once

#include <memory>
#include <optional>

#include "base/task.h"
#include "bench/bench_options.h"
#include "bench/phase_report.h"
#include "net/credentials.h"
#include "net/network.h"

namespace stripeflow {

// A host's finished phase.
struct HostReport {
  PhaseReport report;
  // From the start of the host's ranks until the report was sent. The coordinator derives the
  // host's start time from it, so the hosts' clocks need not agree.
  std::uint64_t age_ns = 0;
  SF_FIELDS(report, age_ns)
};

// Keeps the hosts of one benchmark in step. Host 0 is the coordinator. The hosts exchange only
// barriers, measurements and errors; each takes its workload from its own command line.
class Rendezvous {
 public:
  virtual ~Rendezvous() = default;

  // Waits until all hosts have joined, and returns the coordinator's checkpoint.
  virtual Task<Result<Checkpoint>> Join() = 0;
  // Waits until all hosts have made the same number of calls. On the coordinator it returns the
  // combination of the reports, timed from the previous barrier; elsewhere an empty report.
  virtual Task<Result<PhaseReport>> Synchronize(std::optional<HostReport> report) = 0;
  // Publishes this host's progress. Returns that of all hosts on the coordinator.
  virtual std::uint64_t ExchangeProgress(std::uint64_t transferred_size) = 0;
  // The first failure of any host.
  virtual Status GetFailure() const = 0;
  // Makes the pending and later barriers fail on this host.
  virtual void Fail(const Status& error) = 0;
  // Tells the other hosts the outcome. Call it last.
  virtual Task<> Leave(Status outcome) = 0;
};

// With one host, the coordinator does not use the network or `key`.
Result<std::unique_ptr<Rendezvous>> CreateCoordinator(EventLoop& loop, Network& network,
                                                      const BenchOptions& options,
                                                      const SecretKey& key, Checkpoint checkpoint);
std::unique_ptr<Rendezvous> CreateParticipant(EventLoop& loop, Network& network,
                                              const BenchOptions& options, const SecretKey& key);

}  // namespace stripeflow
