#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace stripeflow {

using Json = nlohmann::ordered_json;

// Replaces control characters with \xNN, so that file names cannot drive the terminal.
std::string EscapeControlCharacters(std::string_view text);

// Returns `text` as one word of a POSIX shell command.
std::string QuoteForShell(std::string_view text);

// Prints "stripeflow: <message>" to the standard error stream.
void PrintMessage(std::string_view message);

// Return and print `value` as one line. Bytes that are not valid UTF-8 become U+FFFD.
std::string FormatJson(const Json& value);
void PrintJson(const Json& value);

// Aligns `rows` in columns. `alignments` has one letter for each column: 'l' or 'r'.
std::string FormatTable(std::string_view alignments,
                        const std::vector<std::vector<std::string>>& rows);

}  // namespace stripeflow
