#pragma once

#include <unordered_map>

#include "base/event_loop.h"
#include "protocol/layout.h"

namespace stripeflow {

// When this server last changed each file. It is not durable and forgets old changes, so its
// answers are upper bounds.
class ChangeTable {
 public:
  explicit ChangeTable(const Clock& clock) : clock_(clock) { RecordNewEpoch(); }

  // Call it once a change is visible, and before it is acknowledged.
  void RecordChange(FileId file);
  // Makes all files count as changed now. Call it on taking over bytes from another process.
  void RecordNewEpoch();
  Duration GetIdleTime(FileId file) const;

 private:
  struct Generation {
    TimePoint start_time;
    std::unordered_map<FileId, TimePoint> change_times;
  };
  static constexpr std::size_t kMaxGenerationSize = 32768;

  const Clock& clock_;
  Generation current_;
  Generation previous_;
};

}  // namespace stripeflow
