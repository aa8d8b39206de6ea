#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/server_description.h"
#include "cluster/daemon.h"
#include "cluster/diagnosis.h"
#include "cluster/protection.h"

namespace stripeflow {
namespace {

// Adds the configured servers that have never registered, or all of them without a view.
void AddMissingServers(const ClusterDirectory& directory, ClusterSnapshot& snapshot) {
  const auto get_id = [](const ServerSnapshot& server) { return server.info.id; };
  const Status cause = snapshot.metadata_status.ok()
                           ? MakeError(ENXIO, "the server has not registered")
                           : snapshot.metadata_status;
  for (const ProcessName name : directory.ListProcesses(Role::kServer)) {
    const auto position = std::ranges::lower_bound(snapshot.servers, name.index, {}, get_id);
    if (position != snapshot.servers.end() && position->info.id == name.index) continue;
    snapshot.servers.insert(position, {{.id = name.index}, cause});
  }
}

std::string FormatField(const Json& description, const char* key) {
  const Json value = description.value(key, Json());
  if (value.is_string()) return value.get<std::string>();
  return value.is_null() ? "-" : value.dump();
}

Json DescribeProblems(ClusterMonitor& monitor, const ClusterSnapshot& snapshot) {
  Json problems = Json::array();
  if (!snapshot.metadata_status.ok()) return problems;
  for (const Finding& finding : ListClusterProblems(monitor, snapshot)) {
    problems.push_back(fmt::format("{}: {}", finding.check, finding.observation));
  }
  return problems;
}

class StatusCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("dir", path_, "Directory of a cluster on this host");
    AddClientConfigOption(options, config_path_);
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    if (!path_.empty()) {
      directory_.emplace(path_);
      SF_RETURN_IF_ERROR(directory_->CheckLocalCluster());
      config_path_ = directory_->GetClientConfigPath();
    }
    SF_ASSIGN_OR_RETURN(const auto monitor, ClusterMonitor::Create(config_path_));
    Json report = {{"metas", DescribeMetas(*monitor)}, {"etcd", DescribeEtcdMembers()}};
    const bool is_stopped = std::ranges::all_of(
        report["metas"], [](const Json& meta) { return meta["state"] == "stopped"; });
    ClusterSnapshot snapshot =
        is_stopped
            ? ClusterSnapshot{.metadata_status = {ENOTCONN, "no metadata service is running"}}
            : monitor->TakeSnapshot(kStatusTimeout);
    if (directory_) {
      AddMissingServers(*directory_, snapshot);
    } else {
      SF_RETURN_IF_ERROR(snapshot.metadata_status);
    }
    report["servers"] = DescribeServers(snapshot);
    if (snapshot.metadata_status.ok()) {
      report["redundancy"] = snapshot.settings.GetRedundancyName();
    } else {
      report["error"] = snapshot.metadata_status.message();
    }
    const Protection protection = AssessProtection(snapshot);
    report["is_protected"] = protection.exposure.empty();
    if (!protection.exposure.empty()) report["exposure"] = protection.exposure;
    report["tolerated_domain_losses"] = protection.tolerated_loss_count;
    report["failure_domain_count"] = protection.domain_count;
    report["parity_fraction"] = protection.parity_fraction;
    report["problems"] = DescribeProblems(*monitor, snapshot);
    is_json_ ? PrintJson(report) : PrintReport(report, snapshot);
    return {};
  }

 private:
  // Adds what only the cluster's directory can tell.
  void AddLocalFields(ProcessName name, Json& description) const {
    if (!directory_) return;
    const std::optional<pid_t> pid = Daemon(*directory_, name).FindPid();
    description["pid"] = pid ? Json(*pid) : Json();
    if (!pid && description.value("state", "unreachable") == "unreachable") {
      description["state"] = "stopped";
    }
    const Result<std::string> data_directory = directory_->GetDataDirectory(name);
    if (data_directory.ok()) description["data_directory"] = *data_directory;
    description["log"] = directory_->GetLogPath(name);
  }

  Json DescribeMetas(ClusterMonitor& monitor) const {
    Json metas = Json::array();
    for (const std::string& address : monitor.config().meta_addresses) {
      const Status status = monitor.ProbeMeta(address, kStatusTimeout);
      const auto index = static_cast<std::uint32_t>(metas.size());
      Json& meta = metas.emplace_back(Json{
          {"id", index}, {"state", status.ok() ? "healthy" : "unreachable"}, {"address", address}});
      if (!status.ok()) meta["error"] = status.message();
      AddLocalFields({Role::kMeta, index}, meta);
    }
    return metas;
  }

  Json DescribeEtcdMembers() const {
    Json members = Json::array();
    if (!directory_) return members;
    for (const ProcessName name : directory_->ListProcesses(Role::kEtcd)) {
      Json& member = members.emplace_back(Json{{"id", name.index}});
      AddLocalFields(name, member);
      member.emplace("state", "running");
    }
    return members;
  }

  Json DescribeServers(const ClusterSnapshot& snapshot) const {
    Json servers = Json::array();
    for (const ServerSnapshot& server : snapshot.servers) {
      AddLocalFields({Role::kServer, server.info.id}, servers.emplace_back(DescribeServer(server)));
    }
    return servers;
  }

  static void PrintReport(const Json& report, const ClusterSnapshot& snapshot) {
    std::vector<std::vector<std::string>> rows = {
        {"PROCESS", "STATE", "ADDRESS", "PID", "USED", "CAPACITY", "NOTES"}};
    const auto add_row = [&](Role role, const Json& process) -> std::vector<std::string>& {
      return rows.emplace_back(
          std::vector{ProcessName{role, process["id"]}.ToString(), FormatField(process, "state"),
                      FormatField(process, "address"), FormatField(process, "pid")});
    };
    for (const Json& member : report["etcd"]) add_row(Role::kEtcd, member);
    for (const Json& meta : report["metas"]) add_row(Role::kMeta, meta);
    std::size_t healthy_count = 0;
    for (std::size_t index = 0; index < snapshot.servers.size(); ++index) {
      const ServerSnapshot& server = snapshot.servers[index];
      std::vector<std::string>& row = add_row(Role::kServer, report["servers"][index]);
      const bool has_status = server.status.ok();
      row.push_back(has_status ? FormatSize(server.status->space.used_bytes) : "-");
      row.push_back(has_status ? FormatSize(server.status->space.capacity_bytes) : "-");
      row.push_back(FormatServerNotes(server));
      healthy_count += server.GetState() == "healthy" ? 1 : 0;
    }
    const std::string summary = report.contains("error")
                                    ? EscapeControlCharacters(FormatField(report, "error"))
                                    : "redundancy: " + FormatField(report, "redundancy");
    fmt::print("{}\n{} of {} servers are healthy; {}\n", FormatTable("lllrrrl", rows),
               healthy_count, snapshot.servers.size(), summary);
    if (report.value("redundancy", "none") != "none") {
      const auto loss_count = report["tolerated_domain_losses"].get<std::size_t>();
      const bool stops_changes =
          loss_count != 0 && report["failure_domain_count"].get<std::size_t>() <=
                                 loss_count + snapshot.settings.parity_count;
      fmt::print(
          "{} failure domains, of which {} more may be lost{}; parity adds at least {:.1f}%; {}\n",
          FormatField(report, "failure_domain_count"), loss_count,
          stops_changes ? " (writes and changes of names then wait)" : "",
          100 * report["parity_fraction"].get<double>(),
          report.contains("exposure")
              ? "not protected: " + EscapeControlCharacters(FormatField(report, "exposure"))
              : "protected");
    }
    for (const Json& problem : report["problems"]) {
      fmt::print("PROBLEM {}\n", EscapeControlCharacters(problem.get<std::string>()));
    }
  }

  std::string path_;
  std::string config_path_;
  bool is_json_ = false;
  std::optional<ClusterDirectory> directory_;
};

const CommandRegistration<StatusCommand> kRegistration({
    .name = "cluster status",
    .summary = "Show the state of every process of a cluster",
    .details = "With --dir it also shows pids and data directories. Without, it works on any "
               "cluster through the client configuration. A server is healthy only if it answers "
               "and has nothing left to catch up or rebuild.",
    .examples = {"stripeflow cluster status --dir ./cluster",
                 "stripeflow cluster status --json | jq '.servers[] | select(.is_slow)'"},
});

}  // namespace
}  // namespace stripeflow
