#pragma once

#include <deque>
#include <map>

#include "base/async.h"
#include "client/connections/server_link.h"
#include "protocol/size_batch_messages.h"

namespace stripeflow::client {

class Call;

// Sends the concurrent size queries of one engine to each server in one request. The requests go
// out in rounds, and a server has one at a time, so the batches grow with the load.
class SizeBatcher {
 public:
  // One question to any number of servers. Destroying it cancels it.
  struct Query {
    Call& call;
    SizeBatchRequest::Entry entry;
    // It must not destroy a query. See Enqueue for `index`.
    Function<void(std::size_t index, const Result<SizeBatchReply::Entry>&)> on_reply;
  };

  explicit SizeBatcher(EventLoop& loop) : loop_(loop), round_ended_(loop) {}

  // Sends `query` once through `link`. Its handler gets `index` with the reply.
  void Enqueue(const std::shared_ptr<Query>& query, ServerLink& link, std::size_t index);
  // Returns the server's answer. One that it leaves out of its batch is asked for separately.
  Task<Result<SizeBatchReply::Entry>> Fetch(Call& call, ServerId server,
                                            SizeBatchRequest::Entry entry);
  // Call it with the duration of each query of a whole server set.
  void RecordLatency(Duration latency);

 private:
  struct QueuedQuery {
    std::weak_ptr<Query> query;
    std::size_t index = 0;
  };
  struct Queue {
    ServerLink& link;
    std::deque<QueuedQuery> queries;
    bool is_ready = false;  // It is in `ready_queues_`.
    bool is_sending = false;
  };

  void RequestSend(Queue& queue);
  Task<> RunRounds();
  Task<> SendBatch(Queue& queue);

  EventLoop& loop_;
  std::map<ServerId, Queue> queues_;
  std::vector<Queue*> ready_queues_;  // For the next round.
  std::uint64_t round_count_ = 0;
  std::size_t awaited_count_ = 0;  // Of the replies that end the current round.
  TimePoint round_start_time_;
  Duration min_round_time_{};
  Condition round_ended_;
  TaskScope senders_;
  TaskScope rounds_;
};

}  // namespace stripeflow::client
