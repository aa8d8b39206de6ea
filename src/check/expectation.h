#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "check/call.h"

namespace stripeflow::check {

// Bytes that may each come from any of the same writes.
struct ExpectedRange {
  Range range;
  std::vector<WriteId> write_ids;
  SF_FIELDS(range, write_ids)
};

// Every result that the promises allow for one read or size query.
struct Expectation {
  // The requested ranges in order, split where the allowed writes change.
  std::vector<ExpectedRange> ranges;
  // Ascending and not empty.
  std::vector<std::uint64_t> sizes;
  // Whether the values between the first and the last of `sizes` are allowed too.
  bool allows_intermediate_sizes = false;
  SF_FIELDS(ranges, sizes, allows_intermediate_sizes)
};

// Each returns the explanation of a violation, or nullopt.
std::optional<std::string> FindSizeViolation(const Expectation& expectation, std::uint64_t size);
// `data` is what the read returned, so its size is the read's byte count.
std::optional<std::string> FindReadViolation(const Expectation& expectation, std::string_view data);

// Returns the ranges that allow several writes and in which `data` is all of one, each with that
// id.
std::vector<ExpectedRange> FindWinners(const Expectation& expectation, std::string_view data);

}  // namespace stripeflow::check
