#include "cli/file_command.h"

#include <sys/stat.h>

#include "config/client_config.h"

namespace stripeflow {

void FileCommand::DefineCommonOptions(OptionSet& options) {
  AddClientConfigOption(options, config_path_);
  options.AddDuration("timeout", timeout_, "Timeout of each call, unless client.toml sets one",
                      1ms);
  AddJsonOption(options, is_json_);
}

Result<DirectoryPtr> FileCommand::GetCluster(const OptionSet& options, bool accepts_lost_size) {
  if (cluster_) return cluster_;
  SF_ASSIGN_OR_RETURN(const ClientConfig config, LoadClientConfig(config_path_));
  const Duration timeout =
      options.IsAssigned("timeout") ? timeout_ : config.timeout.value_or(timeout_);
  SF_ASSIGN_OR_RETURN(
      cluster_,
      ConnectClusterFileSystem({.meta_addresses = config.meta_addresses,
                                .key_file = config.key_file,
                                .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout),
                                .accepts_lost_size = accepts_lost_size}));
  return cluster_;
}

std::string FileCommand::ToClusterPath(const std::string& operand) {
  return ParseClusterPath(operand).value_or(JoinPath("/", operand));
}

std::uint32_t FileCommand::GetUmask() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}

}  // namespace stripeflow
