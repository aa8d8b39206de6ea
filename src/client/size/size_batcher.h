#pragma once

#include <deque>
#include <map>

#include "base/async.h"
#include "client/connections/server_link.h"
#include "protocol/size_batch_messages.h"

namespace stripeflow::client {

class Call;

// Sends the concurrent size queries of one engine to each server in one request. A server has one
// such request at a time, so the batches grow with the load.
class SizeBatcher {
 public:
  explicit SizeBatcher(EventLoop& loop) : loop_(loop) {}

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
    std::deque<std::weak_ptr<Query>> queries;  // A cancelled one has expired.
    bool is_sending = false;
  };

  Task<> SendBatches(ServerLink& link, Queue& queue);

  EventLoop& loop_;
  std::map<ServerId, Queue> queues_;
  TaskScope senders_;
};

}  // namespace stripeflow::client
