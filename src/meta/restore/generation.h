#pragma once

#include "meta/key_value/operation.h"

// Each accepted restore starts a generation. Revisions, file ids and permission versions continue
// from its number, which must therefore exceed all that the discarded histories have issued.
// See journal/wall-clock.md.
namespace stripeflow::meta {

// Returns a number above all that a history can have issued which continued from `base`.
// `random_value` makes it differ from that of another restore of the same backup.
std::uint64_t ChooseGeneration(std::uint64_t base, std::uint64_t random_value);

// Buffers the start of `generation`, whose restore is then pending.
Task<Status> WriteGeneration(Operation& operation, std::uint64_t generation,
                             std::int64_t rollback_time_ns);

// Replaces the pending `generation` with a higher one if `witness` is from a history that may have
// reached it.
Task<Status> RaiseGenerationAbove(Operation& operation, std::uint64_t generation,
                                  EtcdWitness witness);

}  // namespace stripeflow::meta
