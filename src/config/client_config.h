#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/result.h"

namespace stripeflow {

inline constexpr const char* kConfigVariable = "STRIPEFLOW_CONFIG";

// The contents of client.toml.
struct ClientConfig {
  std::vector<std::string> meta_addresses;  // Key "meta". Never empty.
  std::string key_file;                     // An absolute path.
  std::optional<Duration> timeout;          // Replaces the default timeout of a call.
};

// Returns `path` unless it is empty, otherwise the value of $STRIPEFLOW_CONFIG, otherwise
// /etc/stripeflow/client.toml if that file exists.
Result<std::string> FindClientConfig(const std::string& path);

// Loads the file that FindClientConfig selects.
Result<ClientConfig> LoadClientConfig(const std::string& path);

}  // namespace stripeflow
