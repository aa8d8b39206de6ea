#pragma once

#include <mutex>
#include <set>

#include "base/event_loop.h"
#include "protocol/rebalance_messages.h"

namespace stripeflow::mount {

// The files that a rebalance may replace unless this mount objects. Thread-safe.
class ClaimTable {
 public:
  // Whether the metadata service has registered the mount. Until then, it must open no file.
  bool IsRegistered() const;
  // Call it with the first reply, and with each later one that has another claim.
  void SetClaim(const FileClaim& claim, TimePoint now);
  // Whether an open needs a KeepFileRequest. A request that began at `lookup_time` found `file`.
  bool MayBeReplaced(FileId file, TimePoint lookup_time) const;
  // Call it after the success of a KeepFileRequest that began at `start_time`.
  void RecordWithdrawal(FileId file, TimePoint start_time);

 private:
  mutable std::mutex mutex_;
  std::set<FileId> files_;
  // An earlier claim may have replaced files until then.
  TimePoint change_time_ = TimePoint::max();
};

}  // namespace stripeflow::mount
