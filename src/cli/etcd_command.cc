#include <unistd.h>

#include "cli/command.h"
#include "cluster/port_reservation.h"
#include "etcd/certificates.h"
#include "net/tcp_network.h"

namespace stripeflow {
namespace {

std::string GetMemberName(std::size_t index) { return fmt::format("etcd-{}", index); }

// etcd refuses flags that a variable also sets, and would reach its peers through a proxy.
bool IsInterferingVariable(std::string_view assignment) {
  const std::string_view name = assignment.substr(0, assignment.find('='));
  return (name.starts_with("ETCD_") && name != "ETCD_UNSUPPORTED_ARCH") ||
         name.ends_with("_proxy") || name.ends_with("_PROXY");
}

class EtcdCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddInteger("index", index_, "This member's index in --members and --peers").Require();
    options.AddStringList("members", members_, "Client addresses of all members")
        .SetValueName("HOST:PORT,...")
        .Require();
    options.AddStringList("peers", peers_, "Addresses between the members, in the same order")
        .SetValueName("HOST:PORT,...")
        .Require();
    options.AddString("bind", bind_host_, "IP address on which to listen").SetValueName("IP");
    options.AddPath("data-directory", data_directory_, "Directory for etcd's data").Require();
    options.AddPath("tls-dir", certificate_directory_, "Directory with the certificates").Require();
    options.AddFlag("join", joins_, "Join a running cluster, after \"etcdctl member add\"");
  }

  Status Run(const OptionSet& /*options*/) override {
    SF_ASSIGN_OR_RETURN(std::vector<std::string> arguments, GetArguments());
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
  Result<std::vector<std::string>> GetArguments() const {
    if (peers_.size() != members_.size() || index_ >= members_.size()) {
      return MakeError(EINVAL, "index={} does not select one of {} members and {} peers", index_,
                       members_.size(), peers_.size());
    }
    std::vector<std::string> initial_members;
    for (std::size_t index = 0; index < peers_.size(); ++index) {
      SF_RETURN_IF_ERROR(ValidateAddress(members_[index]).WithContext("--members"));
      SF_RETURN_IF_ERROR(ValidateAddress(peers_[index]).WithContext("--peers"));
      initial_members.push_back(fmt::format("{}=https://{}", GetMemberName(index), peers_[index]));
    }
    std::vector<std::string> arguments = {
        "etcd",
        "--name=" + GetMemberName(index_),
        "--data-dir=" + data_directory_,
        fmt::format("--listen-client-urls=https://{}:{}", bind_host_, GetPort(members_[index_])),
        fmt::format("--listen-peer-urls=https://{}:{}", bind_host_, GetPort(peers_[index_])),
        "--advertise-client-urls=https://" + members_[index_],
        "--initial-advertise-peer-urls=https://" + peers_[index_],
        fmt::format("--initial-cluster={}", fmt::join(initial_members, ",")),
        fmt::format("--initial-cluster-state={}", joins_ ? "existing" : "new")};
    std::ranges::move(GetEtcdArguments(certificate_directory_), std::back_inserter(arguments));
    return arguments;
  }

  std::uint32_t index_ = 0;
  std::vector<std::string> members_;
  std::vector<std::string> peers_;
  std::string bind_host_ = "127.0.0.1";
  std::string data_directory_;
  std::string certificate_directory_;
  bool joins_ = false;
};

const CommandRegistration<EtcdCommand> kRegistration({
    .name = "etcd",
    .summary = "Run an etcd member with the settings that the metadata service needs",
    .details = "Replaces itself with the etcd in $PATH. That member accepts only clients and peers "
               "with the cluster's certificate.",
    .examples = {"stripeflow etcd --config /etc/stripeflow/etcd-0.toml"},
    .has_config_file = true,
});

}  // namespace
}  // namespace stripeflow
