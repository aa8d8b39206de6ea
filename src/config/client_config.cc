#include "config/client_config.h"

#include <unistd.h>

#include <cstdlib>

#include "config/options.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

constexpr const char* kSystemConfigPath = "/etc/stripeflow/client.toml";

}  // namespace

Result<std::string> FindClientConfig(const std::string& path) {
  if (!path.empty()) return path;
  const char* variable = ::secure_getenv(kConfigVariable);
  if (variable != nullptr && *variable != '\0') return variable;
  if (::access(kSystemConfigPath, F_OK) == 0) return kSystemConfigPath;
  return MakeError(EINVAL,
                   "no client configuration: set {} or pass --config with the path of the "
                   "cluster's client.toml",
                   kConfigVariable);
}

Result<ClientConfig> LoadClientConfig(const std::string& path) {
  SF_ASSIGN_OR_RETURN(const std::string config_path, FindClientConfig(path));
  ClientConfig config;
  Duration timeout{};
  OptionSet options;
  options.AddStringList("meta", config.meta_addresses, "").Require();
  options.AddPath("key-file", config.key_file, "").Require();
  options.AddDuration("timeout", timeout, "", 1ms);
  SF_RETURN_IF_ERROR(options.LoadFile(config_path));
  for (const Option& option : options.entries()) {
    if (option.is_required && !option.is_assigned) {
      return MakeError(EINVAL, "{}: missing key {}", config_path, option.GetKey());
    }
  }
  for (const std::string& address : config.meta_addresses) {
    SF_RETURN_IF_ERROR(ValidateAddress(address).WithContext(config_path + ": meta"));
  }
  if (options.IsAssigned("timeout")) config.timeout = timeout;
  return config;
}

}  // namespace stripeflow
