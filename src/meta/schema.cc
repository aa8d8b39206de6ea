#include "meta/schema.h"

#include <algorithm>
#include <charconv>

namespace stripeflow::meta {
namespace {

constexpr std::size_t kIdDigitCount = 16;

std::string GetPrefixEnd(std::string prefix) {
  ++prefix.back();
  return prefix;
}

std::string_view SkipIds(std::string_view key, std::string_view prefix, std::size_t id_count) {
  return key.substr(std::min(key.size(), prefix.size() + id_count * (kIdDigitCount + 1)));
}

}  // namespace

std::string Table::GetKey(std::uint64_t id) const { return fmt::format("{}{:016x}", prefix, id); }

std::string Table::GetKey(std::uint64_t first_id, std::uint64_t second_id) const {
  return fmt::format("{}{:016x}/{:016x}", prefix, first_id, second_id);
}

std::string Table::GetKey(std::uint64_t id, std::string_view name) const {
  return fmt::format("{}{:016x}/{}", prefix, id, name);
}

KeyRange Table::GetRange(std::uint64_t first_id, std::uint32_t limit) const {
  return {GetKey(first_id), GetPrefixEnd(std::string(prefix)), limit};
}

KeyRange Table::GetChildRange(std::uint64_t id, std::uint32_t limit) const {
  return {GetKey(id, ""), GetPrefixEnd(GetKey(id, "")), limit};
}

std::uint64_t Table::ParseId(std::string_view key, std::size_t id_index) const {
  const std::string_view digits = SkipIds(key, prefix, id_index).substr(0, kIdDigitCount);
  std::uint64_t id = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), id, 16);
  return id;
}

std::string_view Table::ParseName(std::string_view key) const { return SkipIds(key, prefix, 1); }

}  // namespace stripeflow::meta
