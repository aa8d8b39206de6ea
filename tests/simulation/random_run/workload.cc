#include "simulation/random_run/workload.h"

#include "base/scope_exit.h"

namespace stripeflow::simulation {

// Results are ignored here: CheckedClient has already checked them.

Workload::Workload(Cluster& cluster, const RunPlan& plan)
    : cluster_(cluster),
      plan_(plan),
      random_(cluster.simulator.random()),
      offset_salt_(random_.Generate()) {
  for (std::uint32_t index = 0; index < plan.name_count; ++index) {
    names_.push_back(fmt::format("/file{}", index));
  }
}

void Workload::StartActors(ClientNode& node) {
  for (std::uint32_t index = 0; index < plan_.actor_count_per_client; ++index) {
    node.scope().Spawn(RunActor(node.client()));
  }
  if (offset_salt_ % 3 == 0) node.scope().Spawn(RunSequentialReader(node.client()));
}

Extent Workload::GetActiveRange(const TrackedFile& file) const {
  switch ((file.id() + offset_salt_) % 11) {
    case 0:
      return {(std::uint64_t{1} << 32) - plan_.max_file_size / 2, plan_.max_file_size};
    case 1:
      return {(std::uint64_t{1} << 45) + 1, plan_.max_file_size};
    default:
      return {0, plan_.max_file_size};
  }
}

Task<> Workload::RunActor(CheckedClient& client) {
  while (true) {
    co_await SleepUntil(client.loop(), GenerateNextCallTime());
    if (is_stopped_) co_return;
    co_await RunCall(client, plan_.namespace_probability);
  }
}

// Its pauses let read leases expire, and let writes fall between a prefetch and its use.
Task<> Workload::RunSequentialReader(CheckedClient& client) {
  const Duration mean_gap = plan_.duration * plan_.cluster.client_count / plan_.call_count / 2;
  while (!is_stopped_) {
    co_await SleepFor(client.loop(), random_.GenerateBetween(mean_gap, 4 * mean_gap));
    TrackedFile* file = ChooseFile();
    if (file == nullptr) continue;
    Extent extent{GenerateOffset(*file), random_.GenerateSkewed(64, 8 * kKiB)};
    for (std::uint64_t count = random_.GenerateBetween(4, 24);
         count > 0 && extent.end() <= GetActiveRange(*file).end() && !is_stopped_; --count) {
      const std::vector<Extent> extents = {extent};
      std::ignore = co_await client.Read(*file, extents, GenerateTimeout());
      extent.offset += extent.size;
      co_await SleepFor(client.loop(), random_.GenerateSkewed(mean_gap / 64, 4 * mean_gap));
    }
  }
}

void Workload::StartBurst() {
  for (std::uint64_t count = random_.GenerateSkewed(1, 16); count > 0 && !is_stopped_; --count) {
    ClientNode& node = *random_.Choose(cluster_.clients());
    if (node.is_running())
      node.scope().Spawn(RunCall(node.client(), /*namespace_probability=*/0.3));
  }
}

Task<> Workload::RunCall(CheckedClient& client, double namespace_probability) {
  TrackedFile* file = ChooseFile();
  if (file == nullptr || random_.Draw(namespace_probability)) return RunNamespaceCall(client);
  return RunDataCall(client, *file);
}

// Actors mostly wake at shared instants, so that their calls overlap.
TimePoint Workload::GenerateNextCallTime() {
  const std::uint32_t actor_count = plan_.actor_count_per_client * plan_.cluster.client_count;
  const Duration period = plan_.duration * actor_count / plan_.call_count * 2;
  const TimePoint now = cluster_.simulator.Now();
  if (random_.Draw(0.5)) return now;
  return now - now.time_since_epoch() % period + period + random_.GenerateSkewed(1us, period / 4);
}

Task<> Workload::RunNamespaceCall(CheckedClient& client) {
  if (std::exchange(is_namespace_call_running_, true)) co_return;
  const ScopeExit release([this] { is_namespace_call_running_ = false; });
  const std::string name = random_.Choose(names_);
  const Duration timeout = GenerateTimeout();
  if (plan_.moves_files && random_.Draw(0.4)) {
    const std::string target = random_.Choose(names_);
    TaskScope readers;
    TrackedFile* file = FindFile(target);
    if (file != nullptr && random_.Draw(plan_.read_across_deletion_probability)) {
      for (int count = 0; count < 4; ++count) readers.Spawn(ReadRepeatedly(client, *file));
      co_await SleepFor(client.loop(), random_.GenerateSkewed(5ms, 100ms));
    }
    std::ignore = co_await client.Move(name, target == name ? kNoName : target, timeout);
    // The servers apply a deletion at different times within this interval.
    if (readers.size() != 0) co_await SleepFor(client.loop(), kHeartbeatInterval);
  } else if (random_.Draw(0.3)) {
    std::ignore = co_await client.Lookup(name, timeout);
  } else {
    const std::uint32_t stripe_size = random_.Choose({4 * kKiB, 4 * kKiB, 8 * kKiB, 32 * kKiB});
    const std::uint32_t stripe_count = random_.Choose({0, 0, 1, 2, 3});
    std::ignore = co_await client.Create(name, stripe_size, stripe_count, timeout);
  }
}

Task<> Workload::RunDataCall(CheckedClient& client, TrackedFile& file) {
  const Duration timeout = GenerateTimeout();
  if (random_.Draw(plan_.truncate_probability)) {
    const std::uint64_t size = random_.Draw(0.25) ? 0 : GenerateOffset(file);
    std::ignore = co_await client.Truncate(file, size, timeout);
  } else if (random_.Draw(0.02)) {
    std::ignore = co_await client.Extend(file, GenerateOffset(file), timeout);
  } else if (random_.Draw(0.1)) {
    std::ignore = co_await client.GetSize(file, timeout);
  } else if (random_.Draw(0.35)) {
    std::ignore = co_await client.Read(file, GenerateExtents(file), timeout);
  } else if (random_.Draw(0.1)) {
    co_await WriteAsynchronously(client, file);
  } else {
    co_await WriteAndVerify(client, file);
  }
}

Task<> Workload::WriteAndVerify(CheckedClient& client, TrackedFile& file) {
  const std::vector<Extent> extents = GenerateExtents(file);
  recent_file_ = file.id();
  recent_extents_ = extents;
  const Status status = co_await client.Write(file, extents, GenerateTimeout());
  if (random_.Draw(status.ok() ? 0.1 : 0.5)) {
    std::ignore = co_await client.Read(file, extents, GenerateTimeout());
  }
}

Task<> Workload::WriteAsynchronously(CheckedClient& client, TrackedFile& file) {
  std::vector<Task<>> writes;
  for (std::uint64_t count = random_.GenerateBetween(2, 4); count > 0; --count) {
    writes.push_back(WriteAndVerify(client, file));
  }
  co_await WhenAll(std::move(writes));
}

// Single bytes below the size, so that each read involves only one home.
Task<> Workload::ReadRepeatedly(CheckedClient& client, TrackedFile& file) {
  const std::uint64_t start = GetActiveRange(file).offset;
  const Result<std::uint64_t> size = co_await client.GetSize(file, GenerateTimeout());
  while (size.ok() && *size > start) {
    const std::vector<Extent> extents = {{random_.GenerateBetween(start, *size - 1), 1}};
    std::ignore = co_await client.Read(file, extents, GenerateTimeout());
    co_await SleepFor(client.loop(), random_.GenerateBetween(5ms, 80ms));
  }
}

TrackedFile* Workload::FindFile(const std::string& name) {
  for (auto& [id, file] : cluster_.history.files()) {
    if (file.possible_names.contains(name)) return &file;
  }
  return nullptr;
}

// Early files are far busier than late ones. Deleted files are rarely chosen.
TrackedFile* Workload::ChooseFile() {
  const bool includes_deleted = random_.Draw(0.03);
  std::vector<TrackedFile*> files;
  for (auto& [id, file] : cluster_.history.files()) {
    if (includes_deleted || !file.MayBeDeleted()) files.push_back(&file);
  }
  return files.empty() ? nullptr : files[random_.GenerateSkewed(0, files.size() - 1)];
}

std::uint64_t Workload::GenerateOffset(const TrackedFile& file) {
  const Extent range = GetActiveRange(file);
  const std::uint64_t offset = range.offset + random_.GenerateBelow(range.size);
  const std::uint64_t alignment =
      random_.Choose<std::uint64_t>({1, file.handle.layout.stripe_size});
  return std::max(range.offset, offset - offset % alignment);
}

std::vector<Extent> Workload::GenerateExtents(const TrackedFile& file) {
  if (file.id() == recent_file_ && random_.Draw(0.25)) return recent_extents_;
  if (random_.Draw(0.01)) return {{GenerateOffset(file), 0}};
  const std::uint64_t end = GetActiveRange(file).end();
  const std::uint64_t extent_count = random_.Draw(0.15) ? random_.GenerateSkewed(2, 200) : 1;
  const std::uint64_t max_size = plan_.max_call_size / extent_count;
  std::vector<Extent> extents;
  for (std::uint64_t offset = GenerateOffset(file);
       offset < end && extents.size() < extent_count;) {
    std::uint64_t size = random_.Draw(0.5) ? random_.GenerateSkewed(1, max_size)
                                           : random_.GenerateBetween(1, max_size);
    if (extent_count == 1 && random_.Draw(0.4)) size = RoundUp(size, plan_.cluster.chunk_size);
    extents.push_back({offset, std::min(size, end - offset)});
    offset += size + random_.GenerateSkewed(0, 2 * max_size);
  }
  return extents;
}

Duration Workload::GenerateTimeout() {
  if (random_.Draw(plan_.short_timeout_probability)) return random_.GenerateSkewed(200us, 300ms);
  return random_.Choose<Duration>({1s, 5s, 20s, 60s});
}

}  // namespace stripeflow::simulation
