#include "check/byte_toggler.h"

#include "base/event_loop.h"

namespace stripeflow::check {
namespace {

// The race with the call is the purpose.
[[gnu::no_sanitize_thread]] void StoreByte(volatile char* target, char value) { *target = value; }

}  // namespace

std::jthread StartByteToggler(const Call& call, std::string& buffer) {
  if (call.toggled_id == kHoleId) return {};
  std::array<char, 2> values = {buffer.at(0)};
  FillPattern(call.toggled_id, call.ranges[0].offset,
              std::as_writable_bytes(std::span(values).last(1)));
  return std::jthread([values, target = buffer.data()](const std::stop_token& stop) {
    // The accesses of a short call are microseconds apart.
    const auto spin_end = std::chrono::steady_clock::now() + 5ms;
    for (std::size_t count = 1; !stop.stop_requested(); ++count) {
      StoreByte(target, values[count % 2]);
      if (std::chrono::steady_clock::now() > spin_end) std::this_thread::sleep_for(20us);
    }
  });
}

}  // namespace stripeflow::check
