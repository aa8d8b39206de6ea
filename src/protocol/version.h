#pragma once

#include <cstdint>

namespace stripeflow {

// Counts the starts of one server id, from 1. The metadata service assigns it.
using Incarnation = std::uint32_t;

// Orders the writes of one home: for each byte, the highest durable version wins. It is
// (incarnation, counter), so it increases across restarts and lost disks. 0 is no version.
using Version = std::uint64_t;

// (incarnation, batch sequence number) in one server's log. A disk at position P holds everything
// that the server acknowledged at or before P.
using LogPosition = std::uint64_t;

// An etcd revision.
using Revision = std::int64_t;

inline constexpr int kCounterBitCount = 44;
inline constexpr Incarnation kMaxIncarnation = (1U << (64 - kCounterBitCount)) - 1;

// Builds a Version or a LogPosition.
constexpr std::uint64_t MakeStamp(Incarnation incarnation, std::uint64_t counter) {
  return (std::uint64_t{incarnation} << kCounterBitCount) | counter;
}
constexpr Incarnation GetIncarnation(std::uint64_t stamp) {
  return static_cast<Incarnation>(stamp >> kCounterBitCount);
}

}  // namespace stripeflow
