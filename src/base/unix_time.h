#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace stripeflow {

inline timespec ToTimespec(std::int64_t time_ns) {
  const std::chrono::nanoseconds time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time_ns % std::nano::den + std::nano::den) % std::nano::den};
}

// Clamps to the representable range, from the year 1677 to 2262.
inline std::int64_t ToNanoseconds(const timespec& time) {
  constexpr std::int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return std::clamp<std::int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den +
         time.tv_nsec;
}

}  // namespace stripeflow
