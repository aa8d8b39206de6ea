#pragma once

#include <string>

#include "simulator/fabric.h"
#include "simulator/scheduler.h"
#include "simulator/simulated_loop.h"
#include "simulator/simulated_network.h"

// Runs any number of processes on one thread, in virtual time, from a seed:
//
//   Simulator simulator(/*seed=*/1);
//   Process server(simulator, "server");
//   Process client(simulator, "client");
//   auto service = Service::Create(server.loop(), server.network(), {"server:7000"});
//   Channel channel(client.loop(), client.network(), credentials, "server:7000");
//   simulator.fabric().Partition("client", "server");
//   auto reply = simulator.RunTask(channel.Call(request, simulator.Now() + 1s));
namespace stripeflow::simulator {

// Must outlive its processes.
class Simulator : public Scheduler {
 public:
  explicit Simulator(std::uint64_t seed) : Scheduler(seed), fabric_(*this) {}

  Fabric& fabric() { return fabric_; }

 private:
  Fabric fabric_;
};

// The event loop and network of one process on `host`. To crash the process, destroy the objects
// that use it and then the Process; for a power loss, call CutPower first. To restart it, construct
// a new Process on the same host.
class Process {
 public:
  Process(Simulator& simulator, std::string host)
      : fabric_(simulator.fabric()),
        host_(std::move(host)),
        loop_(simulator, host_),
        network_(fabric_, loop_, host_) {
    fabric_.SetPowered(host_, true);
  }

  const std::string& host() const { return host_; }
  SimulatedLoop& loop() { return loop_; }
  Network& network() { return network_; }

  void Pause() { loop_.Pause(); }
  void Resume() { loop_.Resume(); }
  // Stops the process and silences its host: peers see neither a reset nor an end of stream.
  void CutPower() {
    loop_.Pause();
    fabric_.SetPowered(host_, false);
  }

 private:
  Fabric& fabric_;
  const std::string host_;
  SimulatedLoop loop_;
  SimulatedNetwork network_;
};

}  // namespace stripeflow::simulator
