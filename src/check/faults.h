#pragma once

#include <span>

#include "check/fault_context.h"

namespace stripeflow::check {

// Faults of one group have common targets and run one at a time. Different groups overlap.
enum class FaultGroup : std::uint8_t { kServer, kNetwork, kMetadata, kClient, kClock };

struct Fault {
  const char* name;
  FaultGroup group;
  // Injects and records the fault, and undoes it after a random time. An error is a violation.
  Status (*inject)(FaultContext&);
  // Whether no fault of another group may overlap it.
  bool is_exclusive = false;
  bool needs_parity = false;
  bool needs_failover = false;
  bool needs_two_parities = false;
  // Only the scan of every peer may reveal the loss. With failover a server does not wait for an
  // absent peer, so the fault is then exclusive.
  bool may_be_undetected = false;
  // Whether it is injected only if --faults names it, because it makes calls fail by design.
  bool is_opt_in = false;
};

std::span<const Fault> ListFaults();

}  // namespace stripeflow::check
