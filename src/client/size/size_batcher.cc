#include "client/size/size_batcher.h"

#include "client/connections/server_request.h"

namespace stripeflow::client {
namespace {

// A query waits at most this long for the previous round, which may be to a silent server.
constexpr Duration kMaxRoundTime = 10ms;
// A round ends without one in this many replies.
constexpr std::size_t kStragglerDivisor = 8;
// Rounds are at least this fraction of the latest query's latency apart, up to kMaxPacedRoundTime.
constexpr int kLatencyDivisor = 4;
constexpr Duration kMaxPacedRoundTime = 30ms;

Task<Result<SizeBatchReply>> SendRequest(ServerLink& link, SizeBatchRequest batch,
                                         StreamId recall_stream_id) {
  if (recall_stream_id == 0) return link.channel().Call(batch, TimePoint::max());
  const RecallableSizeBatchRequest request{std::move(batch), recall_stream_id};
  return link.channel().Call(request, TimePoint::max());
}

}  // namespace

// A query waits for its slowest servers, so more frequent rounds only add packets to the others.
void SizeBatcher::RecordLatency(Duration latency) {
  min_round_time_ = std::min(latency / kLatencyDivisor, kMaxPacedRoundTime);
}

void SizeBatcher::Enqueue(const std::shared_ptr<Query>& query, ServerLink& link,
                          std::size_t index) {
  auto found = queues_.find(link.id());
  if (found == queues_.end()) found = queues_.emplace(link.id(), Queue{link}).first;
  std::deque<QueuedQuery>& queries = found->second.queries;
  // The queue of a silent server must not grow with the queries that have left it out.
  while (!queries.empty() && queries.back().query.expired()) queries.pop_back();
  while (!queries.empty() && queries.front().query.expired()) queries.pop_front();
  queries.push_back({query, index});
  RequestSend(found->second);
}

Task<Result<SizeBatchReply::Entry>> SizeBatcher::Fetch(Call& call, ServerId server,
                                                       SizeBatchRequest::Entry entry) {
  ServerRequest request(call, server, "size query");
  for (;;) {
    const Promise<Result<SizeBatchReply::Entry>> promise(loop_);
    const auto set_reply = [promise](std::size_t /*index*/, const auto& reply) {
      promise.Set(reply);
    };
    const auto query = std::make_shared<Query>(Query{call, entry, set_reply});
    Enqueue(query, request.link(), /*index=*/0);
    Result<SizeBatchReply::Entry> reply = co_await promise.Wait();
    if (reply.ok() && reply->size) co_return reply;
    if (reply.ok()) break;
    SF_CO_RETURN_IF_ERROR(co_await request.WaitForRetry(reply.status()));
  }
  SF_CO_ASSIGN_OR_RETURN(const SizeReply size,
                         co_await CallServer(call, server, "size query", entry.query));
  co_return SizeBatchReply::Entry{size};
}

void SizeBatcher::RequestSend(Queue& queue) {
  if (queue.is_sending || queue.queries.empty() || std::exchange(queue.is_ready, true)) return;
  ready_queues_.push_back(&queue);
  if (rounds_.size() == 0) rounds_.Spawn(RunRounds());
}

// A query waits for its slowest server, so each server alone is idle too often to collect a batch.
Task<> SizeBatcher::RunRounds() {
  while (!ready_queues_.empty()) {
    // The other queries of this iteration of the loop join the round.
    co_await YieldToLoop(loop_);
    const TimePoint next_round_time = round_start_time_ + min_round_time_;
    if (next_round_time > loop_.Now()) co_await SleepUntil(loop_, next_round_time);
    round_start_time_ = loop_.Now();
    const std::vector<Queue*> queues = std::exchange(ready_queues_, {});
    ++round_count_;
    awaited_count_ = queues.size() - DivideRoundingUp(queues.size(), kStragglerDivisor);
    for (Queue* queue : queues) senders_.Spawn(SendBatch(*queue));
    if (awaited_count_ != 0) co_await round_ended_.WaitUntil(loop_.Now() + kMaxRoundTime);
  }
}

Task<> SizeBatcher::SendBatch(Queue& queue) {
  queue.is_ready = false;
  SizeBatchRequest request;
  std::vector<QueuedQuery> sent;
  StreamId recall_stream_id = 0;
  for (; !queue.queries.empty() && sent.size() < kMaxSizeBatchCount; queue.queries.pop_front()) {
    const std::shared_ptr<Query> query = queue.queries.front().query.lock();
    if (!query) continue;
    if (query->call.before_size_query()) query->call.before_size_query()(queue.link);
    SizeLeaseTracker& leases = query->call.engine().size_leases;
    if (recall_stream_id == 0 && query->entry.requests_lease && leases.AreRecallsEnabled())
      recall_stream_id = leases.OpenRecallStream(queue.link);
    request.entries.push_back(query->entry);
    sent.push_back(std::move(queue.queries.front()));
  }
  const std::uint64_t round_number = round_count_;
  Result<SizeBatchReply> reply = SizeBatchReply();
  if (!sent.empty()) {
    queue.is_sending = true;
    Task<Result<SizeBatchReply>> call =
        SendRequest(queue.link, std::move(request), recall_stream_id);
    reply = co_await call;
    queue.is_sending = false;
    if (reply.ok()) queue.link.RecordReply();
  }
  if (reply.ok() && reply->entries.size() != sent.size()) {
    reply = MakeError(EPROTO, "the reply has entry_count={}, expected {}", reply->entries.size(),
                      sent.size());
  }
  for (std::size_t index = 0; index < sent.size(); ++index) {
    const std::shared_ptr<Query> query = sent[index].query.lock();
    if (!query) continue;
    if (reply.ok()) {
      query->on_reply(sent[index].index, reply->entries[index]);
    } else {
      query->on_reply(sent[index].index, reply.status());
    }
  }
  if (round_number == round_count_ && awaited_count_ != 0 && --awaited_count_ == 0)
    round_ended_.NotifyAll();
  RequestSend(queue);
}

}  // namespace stripeflow::client
