#pragma once

#include <string>
#include <vector>

namespace stripeflow {

inline constexpr const char* kEtcdExecErrorMessage =
    "cannot run etcd from $PATH (Debian package: etcd-server)";

// The command line and the environment of an etcd process.
class EtcdInvocation {
 public:
  explicit EtcdInvocation(std::vector<std::string> arguments);
  EtcdInvocation(const EtcdInvocation&) = delete;
  EtcdInvocation& operator=(const EtcdInvocation&) = delete;

  // Replaces this process, or sets errno. It allocates no memory, so it may follow a fork.
  void Execute() const;

 private:
  std::vector<std::string> arguments_;
  std::vector<char*> argument_pointers_;
  std::vector<char*> environment_;
};

}  // namespace stripeflow
