#include "etcd/etcd_invocation.h"

#include <unistd.h>

#include <string_view>

namespace stripeflow {
namespace {

// etcd refuses flags that a variable also sets, and would reach its peers through a proxy.
bool IsInterferingVariable(std::string_view assignment) {
  const std::string_view name = assignment.substr(0, assignment.find('='));
  return (name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH") ||
         name.ends_with("_proxy") || name.ends_with("_PROXY");
}

}  // namespace

EtcdInvocation::EtcdInvocation(std::vector<std::string> arguments)
    : arguments_(std::move(arguments)) {
  for (std::string& argument : arguments_) argument_pointers_.push_back(argument.data());
  argument_pointers_.push_back(nullptr);
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!IsInterferingVariable(*variable)) environment_.push_back(*variable);
  }
  environment_.push_back(nullptr);
}

void EtcdInvocation::Execute() const {
  ::execvpe(argument_pointers_[0], argument_pointers_.data(), environment_.data());
}

}  // namespace stripeflow
