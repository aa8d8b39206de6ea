#include "check/fault_injector.h"

#include <condition_variable>

namespace stripeflow::check {
namespace {

// Above the streams of the workers.
constexpr std::uint64_t kFirstStreamIndex = 1'000'000;

// Returns false if a stop was requested.
bool SleepUnlessStopped(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Result<std::vector<Fault>> SelectFaults(const std::vector<std::string>& names,
                                        const ConfigValues& settings) {
  const auto has_value = [&](const char* key, const char* value) {
    return settings.contains(key) && settings.at(key) == value;
  };
  const bool has_parity = !has_value("redundancy", "none");
  const bool has_failover = has_parity && !has_value("failover", "off");
  std::vector<Fault> usable_faults;
  std::vector<const char*> usable_names;
  for (const Fault& fault : ListFaults()) {
    if ((fault.needs_parity && !has_parity) || (fault.needs_failover && !has_failover)) continue;
    if (fault.needs_two_parities && !has_value("redundancy", "parity2")) continue;
    usable_faults.emplace_back(fault).is_exclusive |= fault.may_be_undetected && has_failover;
    usable_names.push_back(fault.name);
  }
  if (names.empty()) {
    std::erase_if(usable_faults, [](const Fault& fault) { return fault.is_opt_in; });
    return usable_faults;
  }
  std::vector<Fault> faults;
  for (const std::string& name : names) {
    const auto fault = std::ranges::find(usable_faults, name, &Fault::name);
    if (fault == usable_faults.end()) {
      return MakeError(EINVAL, "--faults has \"{}\"; this cluster allows {}", name,
                       fmt::join(usable_names, ", "));
    }
    faults.push_back(*fault);
  }
  return faults;
}

FaultInjector::FaultInjector(const std::vector<Fault>& faults, const CheckOptions& options,
                             DisposableCluster& cluster, Workload& workload, Recorder& recorder) {
  std::map<FaultGroup, std::vector<Fault>> groups;
  for (const Fault& fault : faults) groups[fault.group].push_back(fault);
  for (const auto& group : groups) {
    const Random random(options.seed, kFirstStreamIndex + static_cast<std::uint64_t>(group.first));
    const FaultContext context{options, cluster, workload, recorder, random};
    threads_.emplace_back(
        [this, context, group_faults = group.second](const std::stop_token& stop) {
          InjectFaults(group_faults, context, stop);
        });
  }
}

FaultInjector::~FaultInjector() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void FaultInjector::InjectFaults(std::vector<Fault> faults, FaultContext context,
                                 const std::stop_token& stop) {
  const std::uint64_t max_delay_ms = 2 * context.options.fault_interval / 1ms;
  // Each kind is used once before any is repeated, so that a short run has many kinds.
  for (std::size_t index = 0;
       SleepUnlessStopped(context.random.DrawUniform(0, max_delay_ms) * 1ms, stop);
       index = (index + 1) % faults.size()) {
    std::swap(faults[index], faults[context.random.DrawUniform(index, faults.size() - 1)]);
    const Fault& fault = faults[index];
    std::unique_lock exclusive_lock(overlap_mutex_, std::defer_lock);
    std::shared_lock shared_lock(overlap_mutex_, std::defer_lock);
    {
      const std::lock_guard turn(turn_mutex_);
      fault.is_exclusive ? exclusive_lock.lock() : shared_lock.lock();
    }
    if (stop.stop_requested()) return;
    context.fault_name = fault.name;
    if (const Status status = fault.inject(context); !status.ok()) {
      context.recorder.RecordViolation(status.WithContext(fault.name).message());
      return;
    }
    context.recorder.RecordEvent(fmt::format("FAULT {} ended", fault.name));
  }
}

}  // namespace stripeflow::check
