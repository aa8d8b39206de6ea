#include "check/check_options.h"

#include "config/units.h"

namespace stripeflow::check {

bool CheckOptions::MayFillDisks() const {
  if (cluster_path.empty()) return true;
  const auto& settings = layout.settings.server;
  const Result<std::uint64_t> capacity =
      ParseSize(settings.contains("capacity") ? settings.at("capacity") : kDefaultServerCapacity);
  return !capacity.ok() || (shared_file_count + GetWorkerCount()) * file_size > *capacity / 2;
}

}  // namespace stripeflow::check
