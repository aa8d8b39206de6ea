#pragma once

#include "store/store.h"

namespace stripeflow {

// Estimates which truncates of a file hide many of a home's fragments. A file can keep thousands of
// truncates, so those with nearby sizes share one listing if they are passed in order of size.
class PurgeEstimator {
 public:
  PurgeEstimator(Store& store, FileId file, ServerId home, std::size_t page_size)
      : store_(store), file_(file), home_(home), page_size_(page_size) {}

  // Whether `truncate` hides a quarter of the first `page_size` fragments that it may hide.
  Task<Result<bool>> IsWorthPurging(const Truncate& truncate);
  // Call after a purge has freed fragments.
  void DiscardListing() { listing_.reset(); }

 private:
  struct Listing {
    FragmentKey start;
    std::vector<FragmentKey> keys;
    bool is_last = false;  // No fragment follows `keys`.
  };

  // The listed keys from `start` on.
  std::span<const FragmentKey> GetKeys(const FragmentKey& start) const;
  bool HasPage(const FragmentKey& start) const;

  Store& store_;
  const FileId file_;
  const ServerId home_;
  const std::size_t page_size_;
  std::optional<Listing> listing_;
};

}  // namespace stripeflow
