#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"
#include "protocol/meta_quota_messages.h"

namespace stripeflow::mount {

// A call that gives `owners` a file, or raises the size of `file` from `known_size` to
// `end_offset`.
struct QuotaCharge {
  QuotaOwners owners;
  FileId file = 0;  // 0 for an additional file, whose size is `end_offset`.
  std::uint64_t known_size = 0;
  std::uint64_t end_offset = 0;
  bool is_append = false;  // `end_offset` then counts from the end of the file.
};

class QuotaTable;

// The charge of a call that has not finished, which a count may therefore lack. Destroy it once the
// call has had its effect.
class QuotaReservation {
 public:
  using Amounts = std::vector<std::pair<QuotaOwner, QuotaAmount>>;

  QuotaReservation() = default;
  QuotaReservation(QuotaTable& table, Amounts amounts, std::shared_ptr<const void> token)
      : table_(&table, Releaser{std::move(amounts)}), token_(std::move(token)) {}

  // Takes over `other`.
  void Merge(QuotaReservation other);

 private:
  struct Releaser {
    void operator()(QuotaTable* table) const;
    Amounts amounts;
  };

  std::unique_ptr<QuotaTable, Releaser> table_{nullptr, Releaser{}};
  std::shared_ptr<const void> token_;  // See QuotaTable::ChargedEnd.
};

// Estimates each owner's usage from above: the last count of the metadata service, plus what this
// mount has added since. Thread-safe.
class QuotaTable {
 public:
  // If an estimate would exceed a limit, it has no effect on any owner. It then returns EDQUOT if a
  // last count alone does too, and otherwise EAGAIN.
  Result<QuotaReservation> TryCharge(const QuotaCharge& charge);
  // The earliest time at which the last refresh of one of `owners` ended, even with an error. Empty
  // until one has succeeded for each.
  std::optional<TimePoint> FindRefreshTime(const QuotaOwners& owners);
  // Omits the owners whose limits are unknown.
  QuotaOwners SelectLimited(QuotaOwners owners);
  // Whether one of `owners` has limits, and the service that answered the last refresh was still
  // making its first count.
  bool IsCountPending(const QuotaOwners& owners);
  void NoteRefreshEnd(const QuotaOwners& owners, TimePoint now, bool has_succeeded);
  // Returns true if no caller has got that for one of `owners` within kQuotaRefreshInterval. The
  // caller must then refresh them all.
  bool TakeRefresh(const QuotaOwners& owners, TimePoint now);
  GetQuotaRequest BeginRefresh(const QuotaOwners& owners, TimePoint start_time);
  // With `is_exact`, the count in `quota` began after `start_time`.
  void EndRefresh(const OwnerQuota& quota, TimePoint start_time, bool is_exact);
  // Whether the lookup of the last RecordCheck of any file has timed out.
  std::atomic<bool>& is_lookup_stalled() { return is_lookup_stalled_; }

 private:
  friend class QuotaReservation;

  // The charges that were released from one refresh to the next.
  struct Period {
    TimePoint end_time = TimePoint::max();
    QuotaAmount amount;
  };
  struct ChargedEnd {
    std::uint64_t offset = 0;
    // Of the reservation that has raised it. Until that ends, the file's known size may lack it.
    std::weak_ptr<const void> token;
  };
  struct Account {
    QuotaAmount GetEstimate() const;
    // The size of the file of `charge` for which this owner has been charged.
    std::uint64_t GetChargedSize(const QuotaCharge& charge) const;

    QuotaAmount limits;
    QuotaAmount usage;
    TimePoint count_time = TimePoint::min();  // At or before the start of the count of `usage`.
    bool is_count_pending = false;
    TimePoint next_refresh_time = TimePoint::min();
    std::optional<TimePoint> refresh_time;
    QuotaAmount reserved;
    std::deque<Period> periods;
    // Keeps concurrent writes from being charged for the same growth.
    std::map<FileId, ChargedEnd> charged_ends;
  };

  void Release(QuotaOwner owner, const QuotaAmount& amount);

  std::atomic<bool> is_lookup_stalled_ = false;
  std::mutex mutex_;
  std::map<QuotaOwner, Account> accounts_;
};

}  // namespace stripeflow::mount
