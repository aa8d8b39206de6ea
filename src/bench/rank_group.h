#pragma once

#include <sys/types.h>

#include <map>
#include <memory>

#include "bench/bench_options.h"
#include "bench/shared_state.h"

namespace stripeflow {

// This host's rank processes for one phase. They are killed when the group is destroyed or the
// creating thread dies. The process must have no other children.
class RankGroup {
 public:
  static Result<std::unique_ptr<RankGroup>> Spawn(const BenchOptions& options,
                                                  const Checkpoint& checkpoint, Phase phase);
  ~RankGroup();

  // Returns the first error of a rank, or an error if a rank has died.
  Status CheckRanks();
  bool IsReady() const { return shared_->ready_count == rank_count_; }
  void Start();
  bool IsFinished() const { return shared_->finished_count == rank_count_; }

  std::uint64_t GetTransferredSize() const { return shared_->transferred_size; }
  // Increases whenever any rank completes a step.
  std::uint64_t GetActivityCount() const;
  Duration GetTimeSinceStart() const;
  // Requires IsFinished.
  PhaseReport GetReport() const;

 private:
  RankGroup(void* memory, std::uint32_t rank_count);
  static std::size_t GetMemorySize(std::uint32_t rank_count);

  const std::uint32_t rank_count_;
  SharedState* const shared_;
  RankTimes* const times_;
  std::map<pid_t, std::uint32_t> rank_by_pid_;
};

}  // namespace stripeflow
