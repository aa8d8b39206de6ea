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
  explicit SizeBatcher(EventLoop& loop) : loop_(loop), round_ended_(loop) {}

  // Returns the server's answer. One that it leaves out of its batch is asked for separately.
  Task<Result<SizeBatchReply::Entry>> Fetch(Call& call, ServerId server,
                                            SizeBatchRequest::Entry entry);

 private:
  struct Query {
    Call& call;
    SizeBatchRequest::Entry entry;
    Promise<Result<SizeBatchReply::Entry>> reply;
  };
  struct Queue {
    ServerLink& link;
    std::deque<std::weak_ptr<Query>> queries;  // A cancelled one has expired.
    bool is_sending = false;
  };

  void RequestSend(Queue& queue);
  Task<> RunRounds();
  Task<> SendBatch(Queue& queue);

  EventLoop& loop_;
  std::map<ServerId, Queue> queues_;
  std::map<ServerId, Queue*> ready_queues_;  // For the next round.
  std::uint64_t round_count_ = 0;
  std::size_t awaited_count_ = 0;  // Of the replies that end the current round.
  Condition round_ended_;
  TaskScope senders_;
  TaskScope rounds_;
};

}  // namespace stripeflow::client
