#include "check/etcd_faults.h"

#include <csignal>

#include "check/child_process.h"
#include "etcd/member_directory.h"

namespace stripeflow::check {
namespace {

// Long enough for two members to finish their check, start and elect a leader.
constexpr Duration kElectionTime = 7s;

}  // namespace

Status RollBackEtcdMember(FaultContext& context) {
  DisposableCluster& cluster = context.cluster;
  SF_RETURN_IF_ERROR(context.WaitUntilHealthy());
  const ProcessName old_member = context.DrawProcess(Role::kEtcd);
  const ProcessName lagging_member{Role::kEtcd, (old_member.index + 1) % 3};
  const ProcessName current_member{Role::kEtcd, (old_member.index + 2) % 3};
  SF_ASSIGN_OR_RETURN(const std::string path, cluster.directory().GetDataDirectory(old_member));
  const std::string copy_path = path + ".copy";
  SF_RETURN_IF_ERROR(cluster.SendSignal(old_member, SIGSTOP));
  const Status copy_status = RunProgram({"cp", "-a", "--sparse=always", path, copy_path});
  SF_RETURN_IF_ERROR(cluster.SendSignal(old_member, SIGCONT));
  SF_RETURN_IF_ERROR(copy_status);
  SF_RETURN_IF_ERROR(cluster.StopProcess(lagging_member, SIGKILL));
  return context.workload.CheckNewNameSurvives([&] {
    SF_RETURN_IF_ERROR(cluster.StopProcess(current_member, SIGKILL));
    SF_RETURN_IF_ERROR(cluster.StopProcess(old_member, SIGKILL));
    SF_RETURN_IF_ERROR(RunProgram({"rm", "-r", "--", path}));
    SF_RETURN_IF_ERROR(RunProgram({"mv", "--", copy_path, path}));
    // With a new stamp, the copy looks like a snapshot of the block device.
    if (old_member.index != 0) SF_RETURN_IF_ERROR(StampMemberDirectory(path));
    SF_RETURN_IF_ERROR(cluster.StartProcess(old_member));
    SF_RETURN_IF_ERROR(cluster.StartProcess(lagging_member));
    std::this_thread::sleep_for(kElectionTime);
    return cluster.StartProcess(current_member);
  });
}

}  // namespace stripeflow::check
