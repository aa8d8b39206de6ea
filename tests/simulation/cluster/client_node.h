#pragma once

#include "simulation/cluster/checked_client.h"
#include "simulation/cluster/node.h"

namespace stripeflow::simulation {

// An application process with one client.
class ClientNode final : public Node {
 public:
  using Node::Node;
  ~ClientNode() override { Kill(); }

  // Only while the node is running. The client's tasks belong in `scope`, which Kill cancels.
  CheckedClient& client() { return *client_; }
  TaskScope& scope() { return scope_; }

 private:
  void CreateProgram() override {
    client_ = std::make_unique<CheckedClient>(environment(), process());
  }
  void DestroyProgram() override {
    scope_.CancelAll();
    client_.reset();
  }

  std::unique_ptr<CheckedClient> client_;
  TaskScope scope_;
};

}  // namespace stripeflow::simulation
