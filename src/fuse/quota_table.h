#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"
#include "protocol/meta_quota_messages.h"

namespace stripeflow::mount {

// A call that adds a file, or raises the size of `file` from `known_size` to `end_offset`.
struct QuotaCharge {
  std::uint32_t uid = 0;
  FileId file = 0;  // 0 for a new file.
  std::uint64_t known_size = 0;
  std::uint64_t end_offset = 0;
};

// Estimates each user's usage from above: the last count of the metadata service, plus what this
// mount has added since. Thread-safe.
class QuotaTable {
 public:
  // Returns EDQUOT, without an effect, if the estimate would exceed a limit.
  Status TryCharge(const QuotaCharge& charge, TimePoint now);
  // Returns true for one caller in each kQuotaRefreshInterval, which must then refresh the user.
  bool TakeRefresh(std::uint32_t uid, TimePoint now);
  GetQuotaRequest BeginRefresh(std::uint32_t uid);
  // `start_time` precedes BeginRefresh. With `is_exact`, the count in `reply` began after it.
  void EndRefresh(const QuotaReply& reply, TimePoint start_time, bool is_exact);
  void RemoveIdleUsers(TimePoint now);

 private:
  // The charges from one refresh to the next.
  struct Period {
    TimePoint last_charge_time;
    QuotaAmount amount;
  };
  struct User {
    QuotaAmount limits;
    QuotaAmount usage;
    TimePoint count_time = TimePoint::min();  // At or before the start of the count of `usage`.
    TimePoint next_refresh_time = TimePoint::min();
    std::deque<Period> periods;
    bool is_period_open = false;
    // Keeps concurrent writes from being charged for the same growth.
    std::map<FileId, std::uint64_t> charged_ends;
  };

  std::mutex mutex_;
  std::map<std::uint32_t, User> users_;
};

}  // namespace stripeflow::mount
