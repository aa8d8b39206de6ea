#include "client/size/size_batcher.h"

#include "client/connections/server_request.h"

namespace stripeflow::client {

Task<Result<SizeBatchReply::Entry>> SizeBatcher::Fetch(Call& call, ServerId server,
                                                       SizeBatchRequest::Entry entry) {
  ServerRequest request(call, server, "size query");
  Queue& queue = queues_[server];
  for (;;) {
    // The queue of a silent server must not grow with the queries that have left it out.
    while (!queue.queries.empty() && queue.queries.back().expired()) queue.queries.pop_back();
    while (!queue.queries.empty() && queue.queries.front().expired()) queue.queries.pop_front();
    const auto query = std::make_shared<Query>(Query{call, entry, decltype(Query::reply)(loop_)});
    queue.queries.push_back(query);
    if (!std::exchange(queue.is_sending, true)) senders_.Spawn(SendBatches(request.link(), queue));
    Result<SizeBatchReply::Entry> reply = co_await query->reply.Wait();
    if (reply.ok() && reply->size) co_return reply;
    if (reply.ok()) break;
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(reply.status()));
  }
  SF_CO_ASSIGN_OR_RETURN(const SizeReply size,
                         co_await CallServer(call, server, "size query", entry.query));
  co_return SizeBatchReply::Entry{size};
}

Task<> SizeBatcher::SendBatches(ServerLink& link, Queue& queue) {
  while (!queue.queries.empty()) {
    // The other queries of this iteration of the loop join the batch.
    co_await YieldToLoop(loop_);
    SizeBatchRequest request;
    std::vector<decltype(Query::reply)> promises;
    for (; !queue.queries.empty() && promises.size() < kMaxSizeBatchCount;
         queue.queries.pop_front()) {
      const std::shared_ptr<Query> query = queue.queries.front().lock();
      if (!query) continue;
      if (query->call.before_size_query()) query->call.before_size_query()(link);
      request.entries.push_back(query->entry);
      promises.push_back(query->reply);
    }
    if (promises.empty()) break;
    Result<SizeBatchReply> reply = co_await link.channel().Call(request, TimePoint::max());
    if (reply.ok()) link.RecordReply();
    if (reply.ok() && reply->entries.size() != promises.size()) {
      reply = MakeError(EPROTO, "the reply has entry_count={}, expected {}", reply->entries.size(),
                        promises.size());
    }
    for (std::size_t index = 0; index < promises.size(); ++index) {
      if (reply.ok()) {
        promises[index].Set(reply->entries[index]);
      } else {
        promises[index].Set(reply.status());
      }
    }
  }
  queue.is_sending = false;
}

}  // namespace stripeflow::client
