#pragma once

namespace stripeflow {

// Gives the calling thread a descriptor table that holds only /dev/null as the standard streams.
// Threads that it creates share that table. Returns false if the kernel refuses.
bool IsolateDescriptors();

}  // namespace stripeflow
