#pragma once

#include <cstdint>

#include "client/call.h"

// The calls that read or change a file's size.
namespace stripeflow::client {

inline constexpr std::uint64_t kExactSize = UINT64_MAX;

// Asks the server set, and returns the exact size or, as soon as it is known, a lower bound of at
// least `sufficient_size`. With parity it can do without one server. EIO if marks were lost.
Task<Result<KnownSize>> QuerySize(Call& call, std::uint64_t sufficient_size);

// Returns once `server` has applied the file's truncates up to `revision`.
Task<Status> ApplyTruncates(Call& call, ServerId server, Revision revision);

// Whether the call's known size is exact without a query.
bool HasSizeLease(const Call& call);

Task<Result<std::uint64_t>> RunGetSize(Call& call, bool requests_lease = false);
Task<Result<LeasedSize>> RunLeaseSize(Call& call);
Task<Result<AppendPosition>> RunGetEndPosition(Call& call);
Task<Status> RunTruncate(Call& call, std::uint64_t size, std::uint32_t uid);
Task<Status> RunExtend(Call& call, std::uint64_t size);

}  // namespace stripeflow::client
