#pragma once

#include <string>

#include "cli/command.h"
#include "cluster/cluster_monitor.h"

namespace stripeflow {

// A command that administers a running cluster. It has the options --config and --json.
class MonitorCommand : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    AddClientConfigOption(options, config_path_);
    AddJsonOption(options, is_json_);
  }
  Status Run(const OptionSet& /*options*/) final {
    SF_ASSIGN_OR_RETURN(config_path_, FindClientConfig(config_path_));
    SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(config_path_));
    return RunOnCluster(*monitor);
  }

 protected:
  // How long a call to the metadata service may take.
  static constexpr Duration kMetaTimeout = 1min;

  virtual Status RunOnCluster(ClusterMonitor& monitor) = 0;

  const std::string& config_path() const { return config_path_; }
  bool is_json() const { return is_json_; }

 private:
  std::string config_path_;
  bool is_json_ = false;
};

}  // namespace stripeflow
