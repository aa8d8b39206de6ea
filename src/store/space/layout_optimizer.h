#pragma once

#include <optional>
#include <set>

#include "store/log/log_reader.h"
#include "store/space/segment_cleaner.h"

namespace stripeflow {

// While a disk that needs large reads is idle, rewrites the scattered runs of its files so that
// each is contiguous. It follows the log, so its own reads merge and old segments die as it goes.
// Its records are the cleaner's conditional moves: a crash, an overwrite or a deletion at any step
// loses nothing, and parity stays valid. See journal/restart-layout.md.
class LayoutOptimizer {
 public:
  struct Parts {
    EventLoop& loop;
    LogDevice& device;
    const SegmentTable& segments;
    QueryRunner& queries;
    LogReader& reader;
    SegmentCleaner& cleaner;
    // Durably records that the segments up to this generation are done.
    Function<void(std::uint64_t)> save_generation;
  };

  LayoutOptimizer(Parts parts, const LogGeometry& geometry, const StoreOptions& options);

  // Continues after the segments up to `generation`.
  void Start(std::uint64_t generation);
  void Stop();
  // Call for every other use of the disk. The optimizer stops at once, until the disk is idle.
  void Interrupt();
  // An upper bound of the log that is still to be rewritten. 0 if no pass is due or running.
  std::uint64_t GetRemainingSize() const;

 private:
  struct Run {
    FileId file = 0;
    std::vector<StoredFragment> fragments;
  };
  using RunKey = std::tuple<FileId, ServerId, std::uint64_t>;

  void ScheduleResumption(TimePoint time);
  Task<Status> OptimizeSegments();
  Task<Status> OptimizeSegment(SegmentUsage usage);
  static Result<std::vector<RunKey>> ListWrittenRuns(IndexSnapshot& snapshot,
                                                     const LogBatch& batch);
  static Result<std::vector<Run>> FindScatteredRuns(IndexSnapshot& snapshot,
                                                    const std::vector<RunKey>& keys,
                                                    std::size_t max_fragment_count);
  Task<Status> RewriteRuns(std::vector<RunKey> keys);
  Task<Status> MoveRuns(std::vector<Run> runs);
  Task<> WaitForFreeSegments();

  const Parts parts_;
  const LogGeometry geometry_;
  const Duration idle_time_;
  bool is_enabled_ = false;
  std::uint64_t done_generation_ = 0;
  std::uint64_t saved_generation_ = 0;
  // The latest generation for which the disk did not need large reads.
  std::uint64_t declined_generation_ = 0;
  // While a pass is in progress: the later segments hold only its own copies.
  std::optional<std::uint64_t> last_generation_;
  TimePoint interruption_time_;
  Timer timer_;
  TaskScope task_;
};

}  // namespace stripeflow
