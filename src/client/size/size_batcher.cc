#include "client/size/size_batcher.h"

#include "client/connections/server_request.h"

namespace stripeflow::client {
namespace {

// A query waits at most this long for the previous round, which may be to a silent server.
constexpr Duration kMaxRoundTime = 10ms;
// A round ends without one in this many replies.
constexpr std::size_t kStragglerDivisor = 8;

Task<Result<SizeBatchReply>> SendRequest(ServerLink& link, SizeBatchRequest batch,
                                         StreamId recall_stream_id) {
  if (recall_stream_id == 0) return link.channel().Call(batch, TimePoint::max());
  const RecallableSizeBatchRequest request{std::move(batch), recall_stream_id};
  return link.channel().Call(request, TimePoint::max());
}

}  // namespace

Task<Result<SizeBatchReply::Entry>> SizeBatcher::Fetch(Call& call, ServerId server,
                                                       SizeBatchRequest::Entry entry) {
  ServerRequest request(call, server, "size query");
  Queue& queue = queues_.try_emplace(server, Queue{request.link()}).first->second;
  for (;;) {
    // The queue of a silent server must not grow with the queries that have left it out.
    while (!queue.queries.empty() && queue.queries.back().expired()) queue.queries.pop_back();
    while (!queue.queries.empty() && queue.queries.front().expired()) queue.queries.pop_front();
    const auto query = std::make_shared<Query>(Query{call, entry, decltype(Query::reply)(loop_)});
    queue.queries.push_back(query);
    RequestSend(queue);
    Result<SizeBatchReply::Entry> reply = co_await query->reply.Wait();
    if (reply.ok() && reply->size) co_return reply;
    if (reply.ok()) break;
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(reply.status()));
  }
  SF_CO_ASSIGN_OR_RETURN(const SizeReply size,
                         co_await CallServer(call, server, "size query", entry.query));
  co_return SizeBatchReply::Entry{size};
}

void SizeBatcher::RequestSend(Queue& queue) {
  if (queue.is_sending || queue.queries.empty()) return;
  ready_queues_.emplace(queue.link.id(), &queue);
  if (rounds_.size() == 0) rounds_.Spawn(RunRounds());
}

// A query waits for its slowest server, so each server alone is idle too often to collect a batch.
Task<> SizeBatcher::RunRounds() {
  while (!ready_queues_.empty()) {
    // The other queries of this iteration of the loop join the round.
    co_await YieldToLoop(loop_);
    const std::map<ServerId, Queue*> queues = std::exchange(ready_queues_, {});
    ++round_count_;
    awaited_count_ = queues.size() - DivideRoundingUp(queues.size(), kStragglerDivisor);
    for (const auto& entry : queues) senders_.Spawn(SendBatch(*entry.second));
    if (awaited_count_ != 0) co_await round_ended_.WaitUntil(loop_.Now() + kMaxRoundTime);
  }
}

Task<> SizeBatcher::SendBatch(Queue& queue) {
  SizeBatchRequest request;
  std::vector<decltype(Query::reply)> promises;
  StreamId recall_stream_id = 0;
  for (; !queue.queries.empty() && promises.size() < kMaxSizeBatchCount;
       queue.queries.pop_front()) {
    const std::shared_ptr<Query> query = queue.queries.front().lock();
    if (!query) continue;
    if (query->call.before_size_query()) query->call.before_size_query()(queue.link);
    SizeLeaseTracker& leases = query->call.engine().size_leases;
    if (recall_stream_id == 0 && query->entry.requests_lease && leases.AreRecallsEnabled())
      recall_stream_id = leases.OpenRecallStream(queue.link);
    request.entries.push_back(query->entry);
    promises.push_back(query->reply);
  }
  const std::uint64_t round_number = round_count_;
  Result<SizeBatchReply> reply = SizeBatchReply();
  if (!promises.empty()) {
    queue.is_sending = true;
    Task<Result<SizeBatchReply>> call =
        SendRequest(queue.link, std::move(request), recall_stream_id);
    reply = co_await call;
    queue.is_sending = false;
    if (reply.ok()) queue.link.RecordReply();
  }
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
  if (round_number == round_count_ && awaited_count_ != 0 && --awaited_count_ == 0)
    round_ended_.NotifyAll();
  RequestSend(queue);
}

}  // namespace stripeflow::client
