#include "fuse/data/wal_databases.h"

#include <atomic>
#include <mutex>
#include <set>
#include <string>

namespace stripeflow::mount {
namespace {

constexpr std::string_view kIndexSuffix = "-shm";
constexpr std::string_view kLogSuffix = "-wal";

struct Registry {
  std::mutex mutex;
  std::multiset<std::string, std::less<>> database_names;
  std::atomic<bool> is_empty = true;
};

Registry& GetRegistry() {
  static Registry registry;
  return registry;
}

}  // namespace

bool IsWalIndexName(std::string_view name) { return name.ends_with(kIndexSuffix); }

std::shared_ptr<const void> RegisterWalIndex(std::string_view name) {
  if (!IsWalIndexName(name)) return nullptr;
  name.remove_suffix(kIndexSuffix.size());
  Registry& registry = GetRegistry();
  std::unique_lock lock(registry.mutex);
  const auto entry = registry.database_names.emplace(name);
  registry.is_empty = false;
  lock.unlock();
  return {&registry, [&registry, entry](const void* /*registry*/) {
            const std::scoped_lock erase_lock(registry.mutex);
            registry.database_names.erase(entry);
            registry.is_empty = registry.database_names.empty();
          }};
}

bool HasOpenWalIndex(std::string_view name) {
  Registry& registry = GetRegistry();
  if (registry.is_empty) return false;
  const std::scoped_lock lock(registry.mutex);
  return registry.database_names.contains(name) ||
         (name.ends_with(kLogSuffix) &&
          registry.database_names.contains(name.substr(0, name.size() - kLogSuffix.size())));
}

}  // namespace stripeflow::mount
