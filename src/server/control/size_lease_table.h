#pragma once

#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <unordered_map>

#include "base/async.h"
#include "net/service.h"
#include "protocol/size_batch_messages.h"
#include "server/control/change_table.h"

namespace stripeflow {

// The clients that may use this server's answer to a size query again (journal/size-leases.md,
// specs/size_lease_recall.pml). A change is stored at once. Its writer and the queries that would
// show it wait until each holder has answered a recall, or its lease has expired.
class SizeLeaseTable {
 public:
  // Registers the handler of SizeLeaseRecall. The leases of an earlier table must have expired.
  SizeLeaseTable(EventLoop& loop, Service& service, const ChangeTable& changes);

  // Call it before the lookup of the file. With `recall_stream_id` 0, the lease cannot be recalled.
  // Returns false for a file that has changed recently.
  bool GrantLease(FileId file, const SessionPtr& session, StreamId recall_stream_id);
  // Call it with each answer to a size query. If that differs from what the holders have, it
  // recalls their leases, and returns false: the answer must wait for WaitForRecalls.
  bool CheckReply(FileId file, const SizeReply& reply);
  void RecallLeases(FileId file);

  // These leave out the holder `writer_session_id`, which receives its recall before any later
  // frame.
  bool HasPendingRecalls(FileId file, std::uint64_t writer_session_id) const;
  Task<> WaitForRecalls(FileId file, std::uint64_t writer_session_id);

 private:
  struct Holder {
    std::weak_ptr<Session> session;
    StreamId recall_stream_id = 0;
    TimePoint expiry = TimePoint::min();
  };
  // The size, truncate revision, write time and damage of a SizeReply.
  using Value = std::tuple<std::uint64_t, Revision, std::int64_t, bool>;
  struct Entry {
    std::map<std::uint64_t, Holder> holders;  // By session id.
    TimePoint expiry = TimePoint::min();      // Of the latest grant.
    std::optional<Value> value;               // Of the first answer since the first grant.
    bool is_recalled = false;
  };
  static constexpr std::size_t kMaxLeaseCount = 65536;

  void ReleaseLease(FileId file, std::uint64_t session_id);
  void RemoveExpiredLeases();

  EventLoop& loop_;
  const ChangeTable& changes_;
  std::unordered_map<FileId, Entry> entries_;
  std::size_t lease_count_ = 0;  // An upper bound. RemoveExpiredLeases corrects it.
  Condition lease_released_{loop_};
  Timer removal_timer_{loop_};
};

}  // namespace stripeflow
