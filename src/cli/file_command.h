#pragma once

#include <memory>
#include <string>

#include "cli/command.h"
#include "tools/file_system.h"

namespace stripeflow {

// A command that works on the cluster's files.
class FileCommand : public Command {
 protected:
  // Adds --config, --timeout and --json.
  void DefineCommonOptions(OptionSet& options);
  // Connects on the first call.
  Result<DirectoryPtr> GetCluster(const OptionSet& options, bool accepts_lost_size = false);
  // For commands that take only cluster paths, where "sf:" is optional.
  static std::string ToClusterPath(const std::string& operand);
  static std::uint32_t GetUmask();

  bool is_json() const { return is_json_; }
  const std::string& config_path() const { return config_path_; }

 private:
  std::string config_path_;
  Duration timeout_ = 1min;
  bool is_json_ = false;
  DirectoryPtr cluster_;
};

}  // namespace stripeflow
