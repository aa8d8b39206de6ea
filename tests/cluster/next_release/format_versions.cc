#include "net/format_versions.h"

#include "net/frame.h"

namespace stripeflow {

// Replaces the library's definition in `stripeflow_next`, which stands for the next release.
FormatVersions GetSupportedFormatVersions() { return {kWireFormatVersion, kWireFormatVersion + 1}; }

}  // namespace stripeflow
