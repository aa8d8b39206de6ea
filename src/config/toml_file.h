#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace stripeflow {

// A top-level key whose value is a scalar or an array of scalars, converted to text.
struct TomlEntry {
  std::string key;
  std::vector<std::string> values;
  bool is_array = false;
  std::uint32_t line = 0;
};

// Returns the entries in file order. Errors name the file and the line.
Result<std::vector<TomlEntry>> ReadTomlFile(const std::string& path);

// Return a TOML string and a TOML array of strings.
std::string QuoteToml(std::string_view text);
std::string QuoteTomlList(const std::vector<std::string>& texts);

}  // namespace stripeflow
