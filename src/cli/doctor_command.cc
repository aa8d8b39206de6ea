#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/cluster_directory.h"
#include "cluster/diagnosis.h"
#include "config/client_config.h"

namespace stripeflow {
namespace {

const char* GetSeverityName(Severity severity) {
  if (severity == Severity::kOk) return "ok";
  return severity == Severity::kWarning ? "warning" : "error";
}

class DoctorCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("disks", disks_,
                        "Directories whose disks to measure (default: the data directories of the "
                        "server files beside client.toml, if they are on this host)");
    AddClientConfigOption(options, config_path_);
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    std::vector<Finding> findings = DiagnoseHost();
    const auto add_findings = [&](const std::vector<Finding>& more) {
      findings.insert(findings.end(), more.begin(), more.end());
    };
    for (const std::string& disk : disks_) add_findings(DiagnoseDisk(disk));
    if (const Result<std::string> path = FindClientConfig(config_path_);
        path.ok() && disks_.empty()) {
      add_findings(DiagnoseServerDisks(ClusterDirectory::FromClientConfig(*path)));
    }
    add_findings(DiagnoseCluster(config_path_));
    PrintFindings(findings);
    const auto error_count = std::ranges::count(findings, Severity::kError, &Finding::severity);
    if (error_count == 0) return {};
    return MakeError(EIO, "{} of {} checks failed", error_count, findings.size());
  }

 private:
  void PrintFindings(const std::vector<Finding>& findings) const {
    Json checks = Json::array();
    std::vector<std::vector<std::string>> rows;
    for (const Finding& finding : findings) {
      checks.push_back({{"check", finding.check},
                        {"result", GetSeverityName(finding.severity)},
                        {"observation", finding.observation},
                        {"advice", finding.advice}});
      rows.push_back({GetSeverityName(finding.severity), finding.check, finding.observation});
      if (!finding.advice.empty()) rows.push_back({"", "", "-> " + finding.advice});
    }
    is_json_ ? PrintJson({{"checks", checks}}) : fmt::print("{}", FormatTable("lll", rows));
  }

  std::vector<std::string> disks_;
  std::string config_path_;
  bool is_json_ = false;
};

const CommandRegistration<DoctorCommand> kRegistration({
    .name = "doctor",
    .summary = "Check this host and the cluster, and say what to change",
    .details =
        "Checks the descriptor limit, the listen backlog, FUSE, direct I/O, flush latency, "
        "capacity, "
        "the key, and whether every process is reachable and healthy. Warnings do not change "
        "the exit status.",
    .examples = {"stripeflow doctor", "stripeflow doctor --disks /var/lib/stripeflow/server-0"},
});

}  // namespace
}  // namespace stripeflow
