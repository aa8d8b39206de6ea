#include "client/write/write_confirmer.h"

namespace stripeflow::client {
namespace {

constexpr Duration kMaxBatchDelay = 50ms;
constexpr std::size_t kMaxMessageFragmentCount = 256;

}  // namespace

void WriteConfirmer::EndWrite() {
  if (--write_count_ == 0) SendConfirmations();
}

void WriteConfirmer::AddFragment(FileId file, const FragmentKey& key) {
  if (pending_messages_.empty()) timer_.StartAfter(kMaxBatchDelay, [this] { SendConfirmations(); });
  std::vector<FileFragmentKey>& fragments = pending_messages_[key.home].fragments;
  fragments.push_back({file, key});
  if (fragments.size() == kMaxMessageFragmentCount) SendConfirmations();
}

void WriteConfirmer::SendConfirmations() {
  timer_.Cancel();
  for (const auto& [home, message] : std::exchange(pending_messages_, {})) {
    Channel& channel = servers_.GetLink(home).channel();
    const StreamId stream = channel.OpenStream(*this);
    channel.Send(stream, message);
    channel.CloseStream(stream);
  }
}

}  // namespace stripeflow::client
