#include "cli/output.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <utility>

namespace stripeflow {

std::string EscapeControlCharacters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const auto code = static_cast<unsigned char>(character);
    if (code < 0x20 || code == 0x7f) {
      escaped += fmt::format("\\x{:02x}", code);
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string QuoteForShell(std::string_view text) {
  const auto is_plain = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("/._-:+").find(character) != std::string_view::npos;
  };
  if (!text.empty() && std::ranges::all_of(text, is_plain)) return std::string(text);
  std::string quoted = "'";
  for (const char character : text) {
    quoted += character == '\'' ? std::string("'\\''") : std::string(1, character);
  }
  return quoted + '\'';
}

void PrintMessage(std::string_view message) {
  std::fflush(stdout);
  std::fputs(fmt::format("stripeflow: {}\n", EscapeControlCharacters(message)).c_str(), stderr);
}

std::string FormatJson(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void PrintJson(const Json& value) { fmt::print("{}\n", FormatJson(value)); }

std::string FormatTable(std::string_view alignments,
                        const std::vector<std::vector<std::string>>& rows) {
  std::vector<std::size_t> widths(alignments.size());
  for (const std::vector<std::string>& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], EscapeControlCharacters(row[column]).size());
    }
  }
  std::string table;
  for (const std::vector<std::string>& row : rows) {
    std::size_t pending_space_count = 0;
    for (std::size_t column = 0; column < row.size(); ++column) {
      const std::string cell = EscapeControlCharacters(row[column]);
      const std::size_t padding_size = widths[column] - cell.size();
      const bool is_right_aligned = alignments[column] == 'r';
      if (is_right_aligned) pending_space_count += padding_size;
      if (!cell.empty()) table += std::string(std::exchange(pending_space_count, 0), ' ') + cell;
      pending_space_count += 2 + (is_right_aligned ? 0 : padding_size);
    }
    table += '\n';
  }
  return table;
}

}  // namespace stripeflow
