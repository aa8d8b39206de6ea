#include "server/server_options.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMaxBufferCount = 1 << 20;

Status ValidatePoolSize(std::string_view name, std::size_t size, std::size_t chunk_size) {
  if (size / chunk_size >= kMinPoolChunkCount && size / chunk_size <= kMaxBufferCount) return {};
  return MakeError(EINVAL, "{}={} is not between {} and {} times chunk_size={}", name, size,
                   kMinPoolChunkCount, kMaxBufferCount, chunk_size);
}

}  // namespace

Status ValidateFlowOptions(const FlowOptions& options, std::size_t chunk_size) {
  if (options.ring_depth == 0 || options.ring_depth > kMaxRingDepth) {
    return MakeError(EINVAL, "ring_depth={} is not between 1 and {}", options.ring_depth,
                     kMaxRingDepth);
  }
  SF_RETURN_IF_ERROR(ValidatePoolSize("write_pool_size", options.write_pool_size, chunk_size));
  return ValidatePoolSize("read_pool_size", options.read_pool_size, chunk_size);
}

}  // namespace stripeflow
