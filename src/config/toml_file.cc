#include "config/toml_file.h"

#include <toml++/toml.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/text_file.h"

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

std::string QuoteToml(std::string_view text) {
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

std::string QuoteTomlList(const std::vector<std::string>& texts) {
  std::vector<std::string> quoted;
  std::ranges::transform(texts, std::back_inserter(quoted), QuoteToml);
  return fmt::format("[{}]", fmt::join(quoted, ", "));
}

}  // namespace stripeflow
