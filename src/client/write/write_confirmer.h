#pragma once

#include <map>

#include "client/connections/server_pool.h"
#include "protocol/confirmation_messages.h"

namespace stripeflow::client {

// Tells the homes which of their fragments have parity. A home that misses the message asks the
// holders when the fragment is read, so nothing is resent.
class WriteConfirmer : private StreamHandler {
 public:
  explicit WriteConfirmer(ServerPool& servers) : servers_(servers), timer_(servers.loop()) {}

  // While writes are in progress, a confirmation waits for the next request to its home, and shares
  // that packet. The last write sends them at its end, because the process may exit then.
  void BeginWrite() { ++write_count_; }
  void EndWrite();
  void AddFragment(FileId file, const FragmentKey& key);
  // Call it before each flow to `home`. A read would otherwise make it ask the holders.
  void SendConfirmations(ServerId home);

 private:
  struct PendingMessage {
    ConfirmFragments message;
    TimePoint start_time;
  };

  // Sends the messages that have waited for `min_age`.
  void SendOlderConfirmations(Duration min_age);
  void StartTimer();
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override {}

  ServerPool& servers_;
  std::size_t write_count_ = 0;
  std::map<ServerId, PendingMessage> pending_messages_;
  Timer timer_;
};

}  // namespace stripeflow::client
