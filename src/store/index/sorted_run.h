#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "store/index/index.h"

namespace stripeflow {

// Immutable index updates in key order, in two contiguous arrays.
class SortedRun {
 public:
  struct Update {
    std::string_view key;
    std::optional<std::string_view> value;  // Nullopt deletes the key.
  };

  explicit SortedRun(const IndexBatch& batch);
  // Of two updates of one key, that of `newer` remains.
  SortedRun(const SortedRun& older, const SortedRun& newer);
  SortedRun(const SortedRun&) = delete;
  SortedRun& operator=(const SortedRun&) = delete;

  std::span<const Update> updates() const { return updates_; }
  // Returns the updates whose keys are not less than `key`.
  std::span<const Update> FindUpdatesFrom(std::string_view key) const;
  std::size_t GetMemorySize() const { return bytes_.size() + updates_.size() * sizeof(Update); }

 private:
  void AppendUpdate(const Update& update);
  std::string_view AppendBytes(std::string_view bytes);

  // Its capacity is reserved in advance, because `updates_` points into it.
  std::vector<char> bytes_;
  std::vector<Update> updates_;
};

}  // namespace stripeflow
