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
  bool is_append = false;  // `end_offset` then counts from the end of the file.
};

class QuotaTable;

// The charge of a call that has not finished, which a count may therefore lack. Destroy it once the
// call has had its effect.
class QuotaReservation {
 public:
  QuotaReservation() = default;
  QuotaReservation(QuotaTable& table, std::uint32_t uid, QuotaAmount amount)
      : table_(&table, Releaser{uid, amount}) {}

  // Takes over `other`. If that is of another user, it replaces this one.
  void Merge(QuotaReservation other);

 private:
  struct Releaser {
    void operator()(QuotaTable* table) const;
    std::uint32_t uid;
    QuotaAmount amount;
  };

  std::unique_ptr<QuotaTable, Releaser> table_{nullptr, Releaser{}};
};

// Estimates each user's usage from above: the last count of the metadata service, plus what this
// mount has added since. Thread-safe.
class QuotaTable {
 public:
  // If the estimate would exceed a limit, it has no effect. It then returns EDQUOT if the last
  // count alone does too, and otherwise EAGAIN.
  Result<QuotaReservation> TryCharge(const QuotaCharge& charge);
  // When a refresh last ended, even with an error. Empty until one has succeeded.
  std::optional<TimePoint> FindRefreshTime(std::uint32_t uid);
  // False while the limits are unknown.
  bool IsUnlimited(std::uint32_t uid);
  void NoteRefreshEnd(std::uint32_t uid, TimePoint now, bool has_succeeded);
  // Returns true for one caller in each kQuotaRefreshInterval, which must then refresh the user.
  bool TakeRefresh(std::uint32_t uid, TimePoint now);
  GetQuotaRequest BeginRefresh(std::uint32_t uid, TimePoint start_time);
  // With `is_exact`, the count in `reply` began after `start_time`.
  void EndRefresh(const QuotaReply& reply, TimePoint start_time, bool is_exact);

 private:
  friend class QuotaReservation;

  // The charges that were released from one refresh to the next.
  struct Period {
    TimePoint end_time = TimePoint::max();
    QuotaAmount amount;
  };
  struct User {
    QuotaAmount limits;
    QuotaAmount usage;
    TimePoint count_time = TimePoint::min();  // At or before the start of the count of `usage`.
    TimePoint next_refresh_time = TimePoint::min();
    std::optional<TimePoint> refresh_time;
    QuotaAmount reserved;
    std::deque<Period> periods;
    // Keeps concurrent writes from being charged for the same growth.
    std::map<FileId, std::uint64_t> charged_ends;
  };

  void Release(std::uint32_t uid, const QuotaAmount& amount);

  std::mutex mutex_;
  std::map<std::uint32_t, User> users_;
};

}  // namespace stripeflow::mount
