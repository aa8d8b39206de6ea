#pragma once

#include <vector>

namespace stripeflow {

// Gives the calling thread a descriptor table that holds only /dev/null as the standard streams.
// Threads that it creates share that table. Returns false if the kernel refuses.
bool IsolateDescriptors();
// The same, but the table also keeps `descriptors`. It needs Linux 5.9.
bool KeepOnlyDescriptors(std::vector<int> descriptors);

}  // namespace stripeflow
