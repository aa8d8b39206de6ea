#include "config/toml_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/text_file.h"
#include "config/units.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxConfigFileSize = 1 * kMiB;

Result<std::string> FormatScalar(const toml::node& node) {
  if (const auto* text = node.as_string()) {
    if (text->get().find('\0') != std::string::npos) {
      return MakeError(EINVAL, "the string contains a NUL character");
    }
    return text->get();
  }
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::format("{}", real->get());
  if (const auto* boolean = node.as_boolean()) return fmt::format("{}", boolean->get());
  return MakeError(EINVAL, "expected a string, a number, a boolean or an array of those");
}

Result<std::vector<std::string>> FormatValues(const toml::node& node) {
  std::vector<std::string> values;
  if (!node.is_array()) {
    SF_ASSIGN_OR_RETURN(values.emplace_back(), FormatScalar(node));
    return values;
  }
  for (const toml::node& element : *node.as_array()) {
    SF_ASSIGN_OR_RETURN(values.emplace_back(), FormatScalar(element));
  }
  return values;
}

std::string FormatTomlValue(const std::string& text) {
  const Result<std::uint64_t> number = ParseUnsigned(text);
  if (number.ok() && std::to_string(static_cast<std::int64_t>(*number)) == text) return text;
  std::string quoted = "\"";
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    if (code < 0x20 || code == 0x7f) {
      quoted += fmt::format("\\u{:04X}", code);
      continue;
    }
    if (character == '"' || character == '\\') quoted += '\\';
    quoted += character;
  }
  return quoted + '"';
}

}  // namespace

Result<std::vector<TomlEntry>> ReadTomlFile(const std::string& path) {
  SF_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxConfigFileSize));
  const toml::parse_result document = toml::parse(text);
  if (!document) {
    return MakeError(EINVAL, "{}:{}: invalid TOML: {}", path, document.error().source().begin.line,
                     document.error().description());
  }
  std::vector<TomlEntry> entries;
  for (const auto& [key, node] : document.table()) {
    const std::uint32_t line = key.source().begin.line;
    Result<std::vector<std::string>> values = FormatValues(node);
    SF_RETURN_IF_ERROR(
        values.status().WithContext(fmt::format("{}:{}: {}", path, line, key.str())));
    entries.push_back({std::string(key.str()), std::move(*values), node.is_array(), line});
  }
  std::ranges::sort(entries, {}, &TomlEntry::line);
  return entries;
}

Result<ConfigFile> ConfigFile::Load(std::string path) {
  ConfigFile file(std::move(path));
  Result<std::vector<TomlEntry>> entries = ReadTomlFile(file.path_);
  if (entries.status().code() == ENOENT) return file;
  SF_ASSIGN_OR_RETURN(file.entries_, std::move(entries));
  return file;
}

std::vector<std::string> ConfigFile::GetList(const std::string& key) const {
  const auto entry = std::ranges::find(entries_, key, &TomlEntry::key);
  return entry == entries_.end() ? std::vector<std::string>() : entry->values;
}

std::string ConfigFile::Get(const std::string& key) const {
  const std::vector<std::string> values = GetList(key);
  return values.empty() ? "" : values.front();
}

void ConfigFile::Set(const std::string& key, std::string value) {
  SetEntry({key, {std::move(value)}, false});
}

void ConfigFile::SetList(const std::string& key, std::vector<std::string> values) {
  SetEntry({key, std::move(values), true});
}

void ConfigFile::SetEntry(TomlEntry entry) {
  const auto existing = std::ranges::find(entries_, entry.key, &TomlEntry::key);
  if (existing != entries_.end() && existing->values == entry.values) return;
  (existing == entries_.end() ? entries_.emplace_back() : *existing) = std::move(entry);
  is_modified_ = true;
}

Status ConfigFile::Save() {
  if (!is_modified_) return {};
  std::string text;
  for (const TomlEntry& entry : entries_) {
    std::vector<std::string> values;
    std::ranges::transform(entry.values, std::back_inserter(values), FormatTomlValue);
    text += fmt::format(fmt::runtime(entry.is_array ? "{} = [{}]\n" : "{} = {}\n"), entry.key,
                        fmt::join(values, ", "));
  }
  if (!toml::parse(text)) return MakeError(EILSEQ, "{}: a value is not valid UTF-8", path_);
  SF_RETURN_IF_ERROR(WriteTextFile(path_, text));
  is_modified_ = false;
  return {};
}

}  // namespace stripeflow
