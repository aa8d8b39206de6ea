#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "protocol/fragment.h"

// The RAID 6 code of parity groups. A group has `parity_count` rows. Each is a ParityGroup record
// with the same members in the same order, on a holder in a domain of its own. Row `r` is the sum
// in GF(2^8) of 2^(r * i) times the zero-padded data of member `i`. So row 0 (P) is the XOR, and
// each row of a group of one is a copy.
namespace stripeflow {

// The ids of the rows of one group differ only in their remainder by `parity_count`.
inline std::size_t GetParityRow(GroupId id, std::size_t parity_count) { return id % parity_count; }
// Returns the id of `row` in the group of which `id` is any row.
inline GroupId GetRowId(GroupId id, std::size_t row, std::size_t parity_count) {
  return id - GetParityRow(id, parity_count) + row;
}
// Only for two rows.
inline GroupId GetOtherRowId(GroupId id) { return id ^ 1U; }

// Adds `data` of the member at `member_index` to the start of `parity`, which must be at least as
// long. Adding it again removes it. Thread-safe, and any alignment works.
void AddToParityRow(MutableByteView parity, std::size_t row, std::size_t member_index,
                    ByteView data);

// Returns the member at `member_index` from a `row` that contains no other member.
ByteVector SolveOneErasure(ByteVector parity, std::size_t row, std::size_t member_index);

// Returns the member at `member_index` from rows 0 and 1, which have one size and contain only
// that member and the one at `other_index`.
ByteVector SolveTwoErasures(ByteView row0, ByteView row1, std::size_t member_index,
                            std::size_t other_index);

}  // namespace stripeflow
