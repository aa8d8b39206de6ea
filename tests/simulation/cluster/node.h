#pragma once

#include <memory>
#include <string>

#include "simulation/cluster/cluster_config.h"

namespace stripeflow::simulation {

// A host that runs one program, which can be paused, killed and started again. Call its methods
// from outside that program. A derived class's destructor calls Kill.
class Node {
 public:
  Node(Environment& environment, std::string host)
      : environment_(environment), host_(std::move(host)) {}
  virtual ~Node() = default;

  const std::string& host() const { return host_; }
  bool is_running() const { return process_ != nullptr; }

  // Each does nothing if the program is already in the resulting state.
  void Start();
  void Kill();
  virtual void CutPower();
  // These last until the program ends.
  void SetPaused(bool is_paused);
  void SetSchedulingDelay(Duration delay);
  // Steps the wall clock of the host to `offset` from the true time. It outlasts restarts.
  void SetClockOffset(Duration offset);

 protected:
  Environment& environment() const { return environment_; }
  simulator::Process& process() const { return *process_; }
  virtual void CreateProgram() = 0;
  virtual void DestroyProgram() = 0;

 private:
  Environment& environment_;
  const std::string host_;
  Duration clock_offset_{};
  std::unique_ptr<simulator::Process> process_;
};

}  // namespace stripeflow::simulation
