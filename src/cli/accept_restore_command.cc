#include <nlohmann/json.hpp>

#include "cli/monitor_command.h"
#include "cli/output.h"

namespace stripeflow {
namespace {

class AcceptRestoreCommand final : public MonitorCommand {
 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    SF_RETURN_IF_ERROR(monitor.CallMeta(AcceptRestoreRequest(), kMetaTimeout));
    if (is_json()) {
      PrintJson({{"is_accepted", true}});
    } else {
      fmt::print("The contents of etcd now count as current.\n");
    }
    return {};
  }
};

const CommandRegistration<AcceptRestoreCommand> kRegistration({
    .name = "etcd accept-restore",
    .summary = "Serve from an etcd that was restored from a backup",
    .details = "The metadata services refuse all calls while etcd lacks changes that the storage "
               "servers have seen. This command gives those changes up: files that were created "
               "since the backup are gone, and renames are undone.",
    .examples = {"stripeflow etcd accept-restore"},
});

}  // namespace
}  // namespace stripeflow
