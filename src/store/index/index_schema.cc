#include "store/index/index_schema.h"

namespace stripeflow {
namespace {

// Only a single extent makes a longer run.
constexpr std::uint64_t kMaxRunSize = 128 * kKiB;

}  // namespace

std::vector<Extent> SplitIntoRuns(const Fragment& fragment) {
  std::vector<Extent> runs;
  for (const Extent& extent : fragment.extents) {
    if (!runs.empty() && extent.end() - runs.back().offset <= kMaxRunSize) {
      runs.back().size = extent.end() - runs.back().offset;
    } else {
      runs.push_back(extent);
    }
  }
  return runs;
}

std::string MakeDataKey(const Record& record) {
  if (const auto* put = std::get_if<PutGroup>(&record)) {
    return MakeRecordKey(put->file, RecordKind::kGroup, put->group.id);
  }
  const auto& put = std::get<PutFragment>(record);
  return MakeRecordKey(put.file, RecordKind::kFragment, put.entry.fragment.GetKey());
}

std::string GetPrefixEnd(std::string prefix) {
  // The first byte is a key space, so the loop ends there at the latest.
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<std::uint8_t>(prefix.back()) + 1);
  return prefix;
}

std::uint64_t ParseFirstKeyPart(std::string_view key) {
  std::uint64_t value = 0;
  for (const char byte : key.substr(1, sizeof(value))) {
    value = (value << 8) | static_cast<std::uint8_t>(byte);
  }
  return value;
}

RecordKind ParseRecordKind(std::string_view key) {
  return static_cast<RecordKind>(key.at(1 + sizeof(FileId)));
}

}  // namespace stripeflow
