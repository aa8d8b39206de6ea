#pragma once

#include <cstdint>
#include <vector>

#include "protocol/version.h"

namespace stripeflow {

// Upper bounds of the end offsets of one file's writes, by their versions, in bounded memory.
class WriteEnds {
 public:
  // The ends of the writes up to `unknown_version` are unknown.
  explicit WriteEnds(Version unknown_version) : unknown_version_(unknown_version) {}

  // Versions must increase. Writes after the same `last_truncate_version` share one bound.
  void AddWrite(Version version, std::uint64_t end_offset, Version last_truncate_version);
  // Returns a bound for the writes above `version`, or kMaxFileSize.
  std::uint64_t GetEndAfter(Version version) const;
  void ForgetThrough(Version version);

 private:
  // Covers the writes after the previous one, up to `last_version`.
  struct Bound {
    Version last_version = 0;
    std::uint64_t end_offset = 0;
  };

  Version unknown_version_;
  std::vector<Bound> bounds_;  // Versions increase, and end offsets decrease.
};

}  // namespace stripeflow
