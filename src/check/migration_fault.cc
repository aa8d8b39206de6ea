#include "check/migration_fault.h"

#include "cluster/drain.h"

namespace stripeflow::check {

Status MigrateFiles(FaultContext& context) {
  const CheckOptions& options = context.options;
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(options.config_path));
  SF_ASSIGN_OR_RETURN(const auto cluster,
                      ConnectClusterFileSystem({.config_path = options.config_path}));
  const ServerId server = context.DrawProcess(Role::kServer).index;
  SF_RETURN_IF_ERROR(SetDraining(*monitor, server, true, options.recovery_timeout));
  SF_ASSIGN_OR_RETURN(const std::vector<ListedFile> files, ListFilesOfServer(*monitor, server));
  for (const ListedFile& file : files) {
    SF_RETURN_IF_ERROR(context.workload.CheckMigration(file.path, [&] {
      return MigrateFile(*monitor, *cluster, server, file,
                         [](std::uint64_t /*copied_size*/) { return Status(); });
    }));
  }
  return SetDraining(*monitor, server, false, options.recovery_timeout);
}

}  // namespace stripeflow::check
