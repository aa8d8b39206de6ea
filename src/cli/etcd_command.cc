#include <csignal>

#include "cli/command.h"
#include "etcd/certificates.h"
#include "etcd/etcd_backup.h"
#include "etcd/etcd_invocation.h"
#include "etcd/startup_check.h"
#include "meta/schema.h"
#include "net/socket_address.h"

namespace stripeflow {
namespace {

class EtcdCommand : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddInteger("index", member_.index, "This member's index in --members and --peers")
        .Require();
    options.AddStringList("members", member_.client_addresses, "Client addresses of all members")
        .SetValueName("HOST:PORT,...")
        .Require();
    options
        .AddStringList("peers", member_.peer_addresses,
                       "Addresses between the members, in the same order")
        .SetValueName("HOST:PORT,...")
        .Require();
    options.AddString("bind", member_.bind_host, "IP address on which to listen")
        .SetValueName("IP");
    options.AddPath("data-directory", member_.data_directory, "Directory for etcd's data")
        .Require();
    options.AddPath("tls-dir", member_.certificate_directory, "Directory with the certificates")
        .Require();
    options.AddSize("quota", member_.quota, "Size limit of the database", kMiB);
    options.AddFlag("join", member_.joins, "Join a running cluster, after \"etcdctl member add\"");
    options.AddFlag("force-new-cluster", member_.forces_new_cluster,
                    "Become the only member, with this member's data");
  }

  Status Run(const OptionSet& /*options*/) override {
    SF_RETURN_IF_ERROR(member_.Validate());
    if (member_.peer_addresses.size() > 1) {
      SF_RETURN_IF_ERROR(
          AddHostToCertificate(member_.certificate_directory,
                               SplitAddress(member_.peer_addresses[member_.index])->host));
    }
    std::signal(SIGPIPE, SIG_IGN);
    SF_ASSIGN_OR_RETURN(const EtcdMember member, WaitUntilMemberMayVote(member_));
    const EtcdInvocation invocation(member.GetArguments());
    invocation.Execute();
    return MakeSystemError(kEtcdExecErrorMessage);
  }

 protected:
  EtcdMember member_;
};

// It has the member's options, so that it reads the same file.
class BackupCommand final : public EtcdCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("output-directory", output_directory_,
                    "Directory for the snapshots (default: the data directory's path + -backups)");
    options.AddInteger("keep", keep_count_, "Number of snapshots to keep", 1);
    EtcdCommand::DefineOptions(options);
  }

  Status Run(const OptionSet& /*options*/) override {
    SF_RETURN_IF_ERROR(member_.Validate());
    if (output_directory_.empty()) {
      const std::string& path = member_.data_directory;
      output_directory_ = path.substr(0, path.find_last_not_of('/') + 1) + "-backups";
    }
    return BackUpEtcdMember(member_, output_directory_, keep_count_, meta::kServers.GetRange());
  }

 private:
  std::string output_directory_;
  std::uint32_t keep_count_ = 8;
};

const CommandRegistration<EtcdCommand> kRegistration({
    .name = "etcd",
    .summary = "Run an etcd member with the settings that the metadata service needs",
    .details = "Replaces itself with the etcd in $PATH. That member accepts only clients and peers "
               "with the cluster's certificate. A member without data first waits for all others, "
               "and refuses to start if it has served before. One with data waits until its vote "
               "cannot elect a leader that lacks a committed change.",
    .examples = {"stripeflow etcd --config /etc/stripeflow/etcd-0.toml"},
    .has_config_file = true,
});

const CommandRegistration<BackupCommand> kBackupRegistration({
    .name = "etcd backup",
    .summary = "Save a snapshot of a running etcd member, and remove the oldest ones",
    .details = "Run it on the member's host, with the member's configuration file. The package's "
               "timer does so every hour.",
    .examples =
        {"stripeflow etcd backup --config /etc/stripeflow/etcd-0.toml",
         "stripeflow etcd backup --config etcd-0.toml --output-directory /backup --keep 48"},
    .has_config_file = true,
});

}  // namespace
}  // namespace stripeflow
