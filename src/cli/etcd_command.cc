#include <unistd.h>

#include <csignal>

#include "cli/command.h"
#include "etcd/startup_check.h"

namespace stripeflow {
namespace {

// etcd refuses flags that a variable also sets, and would reach its peers through a proxy.
bool IsInterferingVariable(std::string_view assignment) {
  const std::string_view name = assignment.substr(0, assignment.find('='));
  return (name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH") ||
         name.ends_with("_proxy") || name.ends_with("_PROXY");
}

class EtcdCommand final : public Command {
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
    std::signal(SIGPIPE, SIG_IGN);
    SF_RETURN_IF_ERROR(WaitUntilMemberMayVote(member_));
    std::vector<std::string> arguments = member_.GetArguments();
    std::vector<char*> argument_pointers;
    argument_pointers.reserve(arguments.size() + 1);
    for (std::string& argument : arguments) argument_pointers.push_back(argument.data());
    argument_pointers.push_back(nullptr);
    std::vector<char*> environment;
    for (char** variable = environ; *variable != nullptr; ++variable) {
      if (!IsInterferingVariable(*variable)) environment.push_back(*variable);
    }
    environment.push_back(nullptr);
    ::execvpe("etcd", argument_pointers.data(), environment.data());
    return MakeSystemError("cannot run etcd from $PATH (Debian package: etcd-server)");
  }

 private:
  EtcdMember member_;
};

const CommandRegistration<EtcdCommand> kRegistration({
    .name = "etcd",
    .summary = "Run an etcd member with the settings that the metadata service needs",
    .details = "Replaces itself with the etcd in $PATH. That member accepts only clients and peers "
               "with the cluster's certificate. A member without data first waits for all others, "
               "and refuses to start if it has served before. One whose files were copied or "
               "restored waits until it cannot outvote a member with newer data.",
    .examples = {"stripeflow etcd --config /etc/stripeflow/etcd-0.toml"},
    .has_config_file = true,
});

}  // namespace
}  // namespace stripeflow
