#include "net/format_versions.h"

#include "net/latest_format.h"

namespace stripeflow {

// Replaces the library's definition in `stripeflow_next`, which stands for the next release.
FormatVersions GetSupportedFormatVersions() {
  return {kLatestFormatVersion, kLatestFormatVersion + 1};
}

}  // namespace stripeflow
