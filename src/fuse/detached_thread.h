#pragma once

#include <system_error>
#include <thread>

namespace stripeflow::mount {

// Returns false at the host's thread limit.
template <typename Work>
bool StartDetachedThread(Work work) {
  try {
    std::thread(std::move(work)).detach();
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace stripeflow::mount
