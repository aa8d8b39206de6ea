#pragma once

#include <cstdint>
#include <string>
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

// Edits the keys of a generated configuration file. Saving drops comments.
class ConfigFile {
 public:
  // A missing file has no keys.
  static Result<ConfigFile> Load(std::string path);

  const std::vector<TomlEntry>& entries() const { return entries_; }
  // Empty if `key` is missing.
  std::vector<std::string> GetList(const std::string& key) const;
  std::string Get(const std::string& key) const;
  void Set(const std::string& key, std::string value);
  void SetList(const std::string& key, std::vector<std::string> values);
  // Does nothing if no value has changed.
  Status Save();

 private:
  explicit ConfigFile(std::string path) : path_(std::move(path)) {}
  void SetEntry(TomlEntry entry);

  std::string path_;
  std::vector<TomlEntry> entries_;
  bool is_modified_ = false;
};

}  // namespace stripeflow
