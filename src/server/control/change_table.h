#pragma once

#include <unordered_map>

#include "base/event_loop.h"
#include "base/result.h"
#include "protocol/query_messages.h"

namespace stripeflow {

// When this server last changed each file, and the read leases that promise no change for a while
// (specs/read_lease.pml). It is not durable and forgets old changes, so its times are upper bounds.
class ChangeTable {
 public:
  // How long a client may rely on a lease, by a server's clock.
  static constexpr Duration kMaxLeaseTime = kReadLeaseTerm + kReadLeaseTerm / kClockRateDivisor;

  // All files count as changed now. The leases of an earlier table must have expired.
  explicit ChangeTable(const Clock& clock)
      : clock_(clock), current_{clock.Now()}, previous_{clock.Now()} {}

  // Returns from when on the file's bytes may change, and grants no lease until well after that.
  TimePoint RevokeLeases(FileId file);
  // RevokeLeases, with EBUSY if that time has not come.
  Status CheckNotLeased(FileId file);
  // Returns when the revoked leases of the file have expired.
  TimePoint GetRevokedExpiry(FileId file) const;

  // Call these around the append of a record of the file.
  void BeginChange(FileId file) { ++UpdateEntry(file).pending_count; }
  void EndChange(FileId file);
  // Appends end in order, so these two wait for the ones that are pending at the first call.
  std::uint64_t CountBegunChanges(FileId file) const;
  bool HaveChangesEnded(FileId file, std::uint64_t begun_count) const;
  // For any other change, once it is visible and before it is acknowledged.
  void RecordChange(FileId file) { UpdateEntry(file); }
  Duration GetIdleTime(FileId file) const;

  // Returns false for a file that is being written.
  bool GrantLease(FileId file, std::uint64_t holder);
  void ReleaseLease(FileId file, std::uint64_t holder);

 private:
  struct Entry {
    TimePoint change_time;
    std::size_t pending_count = 0;
    std::uint64_t ended_count = 0;
  };
  struct Generation {
    TimePoint start_time;
    std::unordered_map<FileId, Entry> entries;
  };
  // Only the latest holder can release its lease early.
  struct Leases {
    std::uint64_t latest_holder = 0;
    TimePoint expiry = TimePoint::min();
    TimePoint other_expiry = TimePoint::min();
    TimePoint refusal_end = TimePoint::min();
  };
  static constexpr std::size_t kMaxGenerationSize = 32768;
  static constexpr std::size_t kMaxLeasedFileCount = 65536;

  Entry& UpdateEntry(FileId file);
  void RemoveExpiredLeases();

  const Clock& clock_;
  Generation current_;  // It has every entry with a pending change.
  Generation previous_;
  std::unordered_map<FileId, Leases> leases_;
  TimePoint next_removal_time_;
};

}  // namespace stripeflow
