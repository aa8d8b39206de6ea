#include "protocol/striping.h"

#include "protocol/layout.h"

namespace stripeflow {

Striping MergeStriping(const Striping& first, const Striping& second) {
  return {first.stripe_size != 0 ? first.stripe_size : second.stripe_size,
          first.stripe_count != 0 ? first.stripe_count : second.stripe_count};
}

Status ValidateStriping(const Striping& striping) {
  if (striping.stripe_size % kMinStripeSize != 0 || striping.stripe_size > kMaxStripeSize) {
    return MakeError(EINVAL, "stripe_size={} is not a multiple of {} up to {}",
                     striping.stripe_size, kMinStripeSize, kMaxStripeSize);
  }
  if (striping.stripe_count > kMaxServerSetSize) {
    return MakeError(EINVAL, "stripe_count={} exceeds {}", striping.stripe_count,
                     kMaxServerSetSize);
  }
  return {};
}

}  // namespace stripeflow
