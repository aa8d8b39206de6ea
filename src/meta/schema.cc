#include "meta/schema.h"

#include <algorithm>
#include <array>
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

void AppendId(std::uint64_t id, std::string& key) {
  std::array<char, kIdDigitCount> digits{};
  for (std::size_t index = kIdDigitCount; index-- > 0; id >>= 4U)
    digits[index] = "0123456789abcdef"[id & 15U];
  key.append(digits.data(), digits.size());
}

// It has the capacity for `suffix_size` further bytes.
std::string StartKey(std::string_view prefix, std::uint64_t id, std::size_t suffix_size) {
  std::string key;
  key.reserve(prefix.size() + kIdDigitCount + suffix_size);
  AppendId(id, key.append(prefix));
  return key;
}

}  // namespace

std::string Table::GetKey(std::uint64_t id) const { return StartKey(prefix, id, 0); }

std::string Table::GetKey(std::uint64_t first_id, std::uint64_t second_id) const {
  std::string key = StartKey(prefix, first_id, 1 + kIdDigitCount);
  AppendId(second_id, key += '/');
  return key;
}

std::string Table::GetKey(std::uint64_t id, std::string_view name) const {
  std::string key = StartKey(prefix, id, 1 + name.size());
  (key += '/').append(name);
  return key;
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

void EventRecord::EncodeTo(Encoder& encoder) const {
  encoder.Write(file);
  encoder.Write(servers);
  encoder.Write(truncate);
  if (!further_deletions.empty()) encoder.Write(further_deletions);
}

bool EventRecord::DecodeFrom(Decoder& decoder) {
  return decoder.Read(file) && decoder.Read(servers) && decoder.Read(truncate) &&
         (decoder.remaining_size() == 0 || decoder.Read(further_deletions));
}

}  // namespace stripeflow::meta
