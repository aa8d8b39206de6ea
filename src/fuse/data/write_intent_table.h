#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <set>

#include "meta_client/meta_session.h"
#include "protocol/write_intent_messages.h"

namespace stripeflow::mount {

// Sends the changes of a mount's write intents in order and in batches, under one session. It runs
// on the event loop of the MetaClient that Start gets. Only Start and Stop are not thread-safe.
class WriteIntentTable {
 public:
  // Gets whether the intent exists after the change. Before its format version is active, nothing
  // is stored, and the result is true.
  using ResultHandler = Function<void(bool exists)>;

  // `is_aborted` tells whether the kernel may have failed a close without the mount's reply.
  void Start(MetaClient& meta, std::function<bool()> is_aborted);
  // Waits until all intents are removed or abandoned, or until `deadline`, and closes the session.
  Task<> Stop(TimePoint deadline);

  // Repeats `change` until it has a result, for which `on_result` then runs on `loop`.
  void Submit(WriteIntentChange change, EventLoop& loop, ResultHandler on_result);
  // Until when a call waits for a result. It is in the past during an outage of the service.
  TimePoint GetWaitDeadline(TimePoint now) const;
  bool HasIntents() const { return has_intents_; }
  // It grows when the earlier intents need replacements, because their session has ended or they
  // precede their format version.
  std::uint64_t generation() const { return generation_; }

 private:
  struct Entry {
    WriteIntentChange change;
    EventLoop* loop = nullptr;
    ResultHandler on_result;
  };

  Task<> SendQueuedChanges();
  Task<Result<UpdateWriteIntentsReply>> TrySend(UpdateWriteIntentsRequest& request);
  Task<Status> RefreshActiveFormat(TimePoint deadline);
  void CheckSessionLoss();
  Task<> MonitorIntents();
  Task<> CloseSessionWhenIdle();

  MetaClient* meta_ = nullptr;
  std::optional<MetaSession> session_;
  std::deque<Entry> queue_;
  std::set<std::uint64_t> live_ids_;
  std::atomic<bool> has_intents_ = false;  // Whether `live_ids_` has any.
  std::uint64_t last_sequence_ = 0;
  std::atomic<std::uint64_t> generation_ = 0;
  // These describe the additions of the current generation.
  SessionId intent_session_ = 0;
  bool has_unstored_intents_ = false;
  bool is_stopped_ = false;
  bool is_format_active_ = false;
  TimePoint next_format_query_time_ = TimePoint::min();
  std::atomic<TimePoint> request_start_time_ = TimePoint::max();
  // The session answers no probe while etcd may show an abandoned intent as live.
  std::atomic<std::size_t> pending_abandon_count_ = 0;
  TaskScope sender_;
  TaskScope monitor_;
  TaskScope closer_;
};

}  // namespace stripeflow::mount
