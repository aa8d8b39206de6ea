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

  // The confirmations of concurrent writes share messages. The last write sends them at its end,
  // because the process may exit then.
  void BeginWrite() { ++write_count_; }
  void EndWrite();
  void AddFragment(FileId file, const FragmentKey& key);
  // Call it before a read from `home`, which would otherwise ask the holders.
  void SendConfirmations(ServerId home);

 private:
  void SendAllConfirmations();
  void OnFrame(const Frame& /*frame*/) override {}
  void OnError(const Status& /*error*/) override {}

  ServerPool& servers_;
  std::size_t write_count_ = 0;
  std::map<ServerId, ConfirmFragments> pending_messages_;
  Timer timer_;
};

}  // namespace stripeflow::client
