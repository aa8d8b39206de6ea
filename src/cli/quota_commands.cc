#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/monitor_command.h"
#include "cli/output.h"
#include "cli/user_names.h"
#include "meta_client/quota_query.h"
#include "mount_protocol/user_ioctls.h"

namespace stripeflow {
namespace {

// The first count of a large namespace asks the servers for the size of every file.
constexpr Duration kCountTimeout = 60min;

Json DescribeLimit(std::uint64_t limit) { return limit == 0 ? Json() : Json(limit); }

void PrintQuotas(const std::vector<UserQuota>& users, bool is_json) {
  Json descriptions = Json::array();
  std::vector<std::vector<std::string>> rows = {{"USER", "BYTES", "LIMIT", "FILES", "LIMIT"}};
  for (const auto& [uid, limits, usage] : users) {
    const bool is_default = uid == kDefaultQuotaUid;
    const std::string name = is_default ? "(default)" : FormatUser(uid);
    descriptions.push_back({{"uid", is_default ? Json() : Json(uid)},
                            {"user", name},
                            {"bytes", usage.byte_count},
                            {"byte_limit", DescribeLimit(limits.byte_count)},
                            {"files", usage.file_count},
                            {"file_limit", DescribeLimit(limits.file_count)}});
    rows.push_back({name, is_default ? "-" : FormatSize(usage.byte_count),
                    limits.byte_count == 0 ? "none" : FormatSize(limits.byte_count),
                    is_default ? "-" : std::to_string(usage.file_count),
                    limits.file_count == 0 ? "none" : std::to_string(limits.file_count)});
  }
  is_json ? PrintJson({{"users", std::move(descriptions)}})
          : fmt::print("{}", FormatTable("lrrrr", rows));
}

class ChangeQuotaCommand : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddString("user", user_, "User name or uid");
    options.AddFlag("default", is_default_, "Every user but root that has no limits of its own");
    MonitorCommand::DefineOptions(options);
  }

 protected:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    if (user_.empty() != is_default_) return MakeError(EINVAL, "pass either --user or --default");
    SF_ASSIGN_OR_RETURN(request_.uid, is_default_ ? kDefaultQuotaUid : ParseUser(user_));
    SF_RETURN_IF_ERROR(monitor.CallMeta(request_, kMetaTimeout));
    // Every mount reads the limits again before the next file that it creates.
    std::this_thread::sleep_for(kQuotaRefreshInterval);
    if (is_json()) PrintJson({{"uid", is_default_ ? Json() : Json(request_.uid)}});
    return {};
  }

  SetQuotaRequest request_;

 private:
  std::string user_;
  bool is_default_ = false;
};

class SetQuotaCommand final : public ChangeQuotaCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddSize("bytes", request_.byte_limit, "Limit on the sum of the file sizes; 0 for none");
    options.AddInteger("files", request_.file_limit, "Limit on the number of files; 0 for none");
    ChangeQuotaCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    if (!request_.byte_limit && !request_.file_limit) {
      return MakeError(EINVAL, "pass --bytes, --files or both");
    }
    return ChangeQuotaCommand::RunOnCluster(monitor);
  }
};

class ListQuotasCommand final : public MonitorCommand {
  Status RunOnCluster(ClusterMonitor& monitor) override {
    SF_ASSIGN_OR_RETURN(const QuotaReply reply,
                        monitor.loop().RunTask(FetchCurrentQuota(
                            monitor.meta(), {}, monitor.loop().Now() + kCountTimeout)));
    PrintQuotas(reply.users, is_json());
    return {};
  }
};

class ShowQuotaCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("DIRECTORY", path_, "Any directory of a mount").MakeOperand();
    options.AddString("user", user_, "Another user's name or uid, for root");
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    QuotaMessage message;
    SF_ASSIGN_OR_RETURN(message.uid, user_.empty() ? ::geteuid() : ParseUser(user_));
    SF_RETURN_IF_ERROR(CallMountIoctl(path_, kGetQuotaIoctl, &message, "read the quota of"));
    PrintQuotas({{message.uid,
                  {message.byte_limit, message.file_limit},
                  {message.byte_count, message.file_count}}},
                is_json_);
    return {};
  }

 private:
  std::string path_ = ".";
  std::string user_;
  bool is_json_ = false;
};

const CommandRegistration<SetQuotaCommand> kSetRegistration({
    .name = "quota set",
    .summary = "Limit the bytes and files of a user",
    .details =
        "Through a mount, a call that would take the owner of a file past a limit fails with "
        "EDQUOT. A limit that is not given keeps its value.",
    .examples = {"stripeflow quota set --default --bytes 10TiB --files 1000000",
                 "stripeflow quota set --user model --bytes 0"},
});

const CommandRegistration<ChangeQuotaCommand> kClearRegistration({
    .name = "quota clear",
    .summary = "Remove the limits of a user, who then has the default ones",
    .examples = {"stripeflow quota clear --user model"},
});

const CommandRegistration<ListQuotasCommand> kListRegistration({
    .name = "quota list",
    .summary = "Show the usage and limits of all users",
    .examples = {"stripeflow quota list"},
});

const CommandRegistration<ShowQuotaCommand> kShowRegistration({
    .name = "quota show",
    .summary = "Show your own usage and limits, without the cluster key",
    .examples = {"stripeflow quota show /scratch"},
});

}  // namespace
}  // namespace stripeflow
