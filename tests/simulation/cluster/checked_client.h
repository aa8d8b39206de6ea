#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/engine.h"
#include "meta_client/meta_client.h"
#include "simulation/cluster/cluster_config.h"
#include "simulation/cluster/simulated_executor.h"

namespace stripeflow::simulation {

// A production client that records every call in the history and checks every result against it.
// Cancelling a task counts as a failed call. Extents are ascending and disjoint; the engine gets
// them in a random order.
class CheckedClient {
 public:
  CheckedClient(Environment& environment, simulator::Process& process);
  ~CheckedClient();

  EventLoop& loop() const { return loop_; }
  MetaClient& meta() { return meta_; }
  // Its calls bypass the history.
  ClientEngine& engine() { return engine_; }
  const ClientStatistics& statistics() const { return engine_.statistics(); }

  Task<Status> Write(TrackedFile& file, std::vector<Extent> extents, Duration timeout);
  Task<Status> Truncate(TrackedFile& file, std::uint64_t size, Duration timeout);
  Task<Status> Extend(TrackedFile& file, std::uint64_t size, Duration timeout);
  // Returns the concatenation of the requested bytes that lie below the file size.
  Task<Result<ByteVector>> Read(TrackedFile& file, std::vector<Extent> extents, Duration timeout);
  Task<Result<std::uint64_t>> GetSize(TrackedFile& file, Duration timeout,
                                      bool requests_lease = false);

  // Of all clients together, one namespace call may be in progress. 0 selects a default layout.
  Task<Result<TrackedFile*>> Create(std::string name, std::uint32_t stripe_size,
                                    std::uint32_t stripe_count, Duration timeout);
  // Renames, or unlinks if `target` is kNoName.
  Task<Status> Move(std::string source, std::string target, Duration timeout);
  Task<Status> Lookup(std::string name, Duration timeout);

 private:
  // What the history and the log need to know about one call.
  struct Call {
    std::string type;
    Tick start = 0;
    TimePoint deadline;
    std::string description;
  };

  static BufferAccess GetAccess(const Call& call);
  EngineFilePtr OpenFile(const TrackedFile& file);
  Call StartCall(std::string type, const std::string& arguments, Duration timeout);
  // Reports a violation for an error that is neither a timeout nor `is_permitted`.
  void FinishCall(const Call& call, const Status& status, bool is_permitted);
  bool IsPermitted(const TrackedFile& file, const Status& error) const;
  Query FinishQuery(const TrackedFile& file, const Call& call);
  Task<Status> RunMutation(TrackedFile& file, Call call, Mutation mutation, Task<Status> task);
  void CheckRead(TrackedFile& file, const Call& call, const std::vector<Extent>& extents,
                 ByteView bytes);

  Environment& environment_;
  History& history_;
  EventLoop& loop_;
  const std::string host_;
  const std::uint64_t id_;
  MetaClient meta_;
  SimulatedExecutor executor_;
  ClientEngine engine_;
  std::map<FileId, EngineFilePtr> open_files_;
};

}  // namespace stripeflow::simulation
