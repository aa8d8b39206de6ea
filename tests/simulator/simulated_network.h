#pragma once

#include <string>

#include "net/network.h"
#include "simulator/fabric.h"

namespace stripeflow::simulator {

// One process's access to the fabric. It listens on its own host, whatever host an address names.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(Fabric& fabric, EventLoop& loop, std::string host)
      : fabric_(fabric), loop_(loop), host_(std::move(host)) {}

  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  Result<std::unique_ptr<Socket>> Connect(const std::string& address,
                                          SegmentLimit segment_limit) override;

 private:
  class SimulatedListener;
  std::string AllocateAddress();

  Fabric& fabric_;
  EventLoop& loop_;
  const std::string host_;
};

}  // namespace stripeflow::simulator
