#pragma once

#include "base/bytes.h"

namespace stripeflow {

// XORs `source` into the start of `target`, which must be at least as long. Any alignment works.
void XorInto(MutableByteView target, ByteView source);

}  // namespace stripeflow
