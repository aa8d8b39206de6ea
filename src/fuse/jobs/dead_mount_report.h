#pragma once

#include <linux/fuse.h>

#include <string_view>

namespace stripeflow::mount {

// Fails the jobs of the caller of `request`, which has arrived after the death of the mount.
void ReportCallOnDeadMount(std::string_view mount_point, const fuse_in_header& request);

}  // namespace stripeflow::mount
