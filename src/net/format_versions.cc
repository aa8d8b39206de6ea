#include "net/format_versions.h"

#include "net/frame.h"
#include "net/latest_format.h"

namespace stripeflow {

// Tests link a second executable with another definition, so this file must define nothing else.
FormatVersions GetSupportedFormatVersions() { return {kWireFormatVersion, kLatestFormatVersion}; }

}  // namespace stripeflow
