#include "client/write/write_confirmer.h"

namespace stripeflow::client {
namespace {

// A confirmation waits for one to two of these at most.
constexpr Duration kSendInterval = 100ms;
constexpr std::size_t kMaxMessageFragmentCount = 256;

}  // namespace

void WriteConfirmer::EndWrite() {
  if (--write_count_ == 0) SendOlderConfirmations(0s);
}

void WriteConfirmer::AddFragment(FileId file, const FragmentKey& key) {
  StartTimer();
  PendingMessage& pending = pending_messages_[key.home];
  std::vector<FileFragmentKey>& fragments = pending.message.fragments;
  if (fragments.empty()) pending.start_time = servers_.loop().Now();
  fragments.push_back({file, key});
  if (fragments.size() == kMaxMessageFragmentCount) SendConfirmations(key.home);
}

void WriteConfirmer::SendConfirmations(ServerId home) {
  const auto pending = pending_messages_.extract(home);
  if (pending.empty()) return;
  Channel& channel = servers_.GetLink(home).channel();
  const StreamId stream = channel.OpenStream(*this);
  channel.Send(stream, pending.mapped().message);
  channel.CloseStream(stream);
}

void WriteConfirmer::SendOlderConfirmations(Duration min_age) {
  timer_.Cancel();
  const TimePoint max_start_time = servers_.loop().Now() - min_age;
  for (auto next = pending_messages_.begin(); next != pending_messages_.end();) {
    const auto& [home, pending] = *next++;
    if (pending.start_time <= max_start_time) SendConfirmations(home);
  }
  if (!pending_messages_.empty()) StartTimer();
}

void WriteConfirmer::StartTimer() {
  if (timer_.is_pending()) return;
  timer_.StartAfter(kSendInterval, [this] { SendOlderConfirmations(kSendInterval); });
}

}  // namespace stripeflow::client
