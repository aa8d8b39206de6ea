#include "client/write/write_confirmer.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMaxBatchDelay = 50ms;
constexpr std::size_t kMaxMessageFragmentCount = 256;

}  // namespace

void WriteConfirmer::EndWrite() {
  if (--write_count_ == 0) SendAllConfirmations();
}

void WriteConfirmer::AddFragment(FileId file, const FragmentKey& key) {
  if (pending_messages_.empty())
    timer_.StartAfter(kMaxBatchDelay, [this] { SendAllConfirmations(); });
  std::vector<FileFragmentKey>& fragments = pending_messages_[key.home].fragments;
  fragments.push_back({file, key});
  if (fragments.size() == kMaxMessageFragmentCount) SendAllConfirmations();
}

void WriteConfirmer::SendConfirmations(ServerId home) {
  const auto pending = pending_messages_.extract(home);
  if (pending.empty()) return;
  Channel& channel = servers_.GetLink(home).channel();
  const StreamId stream = channel.OpenStream(*this);
  channel.Send(stream, pending.mapped());
  channel.CloseStream(stream);
}

void WriteConfirmer::SendAllConfirmations() {
  timer_.Cancel();
  while (!pending_messages_.empty()) SendConfirmations(pending_messages_.begin()->first);
}

}  // namespace stripeflow::client
