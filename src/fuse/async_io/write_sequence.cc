#include "fuse/async_io/write_sequence.h"

namespace stripeflow::mount {

WriteSequence::Ticket::Ticket(std::shared_ptr<State> state, pid_t thread_id,
                              std::uint64_t request_id, Extent extent)
    : state_(std::move(state)), key_(thread_id, request_id), extent_(extent) {
  state_->tickets.emplace(key_, this);
}

WriteSequence::Ticket::~Ticket() {
  const auto next = state_->tickets.erase(state_->tickets.find(key_));
  if (next == state_->tickets.end() || next->first.first != key_.first) return;
  if (next->second->extent_.offset == extent_.end()) next->second->earlier_result_ = result_;
  state_->ticket_removed.NotifyAll();
}

std::uint64_t WriteSequence::Ticket::GetLaterSize() const {
  std::uint64_t size = 0;
  const auto end = state_->tickets.lower_bound({key_.first + 1, 0});
  for (auto entry = state_->tickets.upper_bound(key_); entry != end; ++entry)
    size += entry->second->extent_.size;
  return size;
}

Task<Status> WriteSequence::Ticket::WaitForTurn() {
  while (state_->tickets.lower_bound({key_.first, 0})->second != this)
    co_await state_->ticket_removed.Wait();
  co_return earlier_result_;
}

std::unique_ptr<WriteSequence::Ticket> WriteSequence::AddRequest(EventLoop& loop, pid_t thread_id,
                                                                 std::uint64_t request_id,
                                                                 Extent extent) {
  if (!state_) state_ = std::make_shared<State>(loop);
  return std::make_unique<Ticket>(state_, thread_id, request_id, extent);
}

}  // namespace stripeflow::mount
