#include <unistd.h>

#include <climits>
#include <nlohmann/json.hpp>
#include <set>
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

Json DescribeId(QuotaOwner owner) { return owner.id == kDefaultQuotaId ? Json() : Json(owner.id); }

// Prints a table, or a JSON array, for each kind of owner in `quotas`.
void PrintQuotas(const std::vector<OwnerQuota>& quotas, bool is_json) {
  Json report = Json::object();
  std::vector<std::vector<std::string>> rows;
  std::optional<OwnerKind> kind;
  for (const auto& [owner, limits, usage, usage_age_ms] : quotas) {
    const bool is_default = owner.id == kDefaultQuotaId;
    const std::string name = is_default ? "(default)" : FormatOwner(owner);
    const std::string kind_name = GetKindName(owner.kind);
    report[kind_name + "s"].push_back({{owner.GetIdName(), DescribeId(owner)},
                                       {kind_name, name},
                                       {"bytes", usage.byte_count},
                                       {"byte_limit", DescribeLimit(limits.byte_count)},
                                       {"files", usage.file_count},
                                       {"file_limit", DescribeLimit(limits.file_count)}});
    if (std::exchange(kind, owner.kind) != owner.kind) {
      rows.push_back(
          {kind == OwnerKind::kUser ? "USER" : "GROUP", "BYTES", "LIMIT", "FILES", "LIMIT"});
    }
    rows.push_back({name, is_default ? "-" : FormatSize(usage.byte_count),
                    limits.byte_count == 0 ? "none" : FormatSize(limits.byte_count),
                    is_default ? "-" : std::to_string(usage.file_count),
                    limits.file_count == 0 ? "none" : std::to_string(limits.file_count)});
  }
  is_json ? PrintJson(report) : fmt::print("{}", FormatTable("lrrrr", rows));
}

// The options --user and --group.
struct OwnerOptions {
  void Define(OptionSet& options) {
    options.AddString("user", user, "User name or uid");
    options.AddString("group", group, "Group name or gid");
  }
  Status AddTo(QuotaOwners& owners) const {
    for (const auto& [kind, text] :
         {std::pair(OwnerKind::kUser, user), {OwnerKind::kGroup, group}}) {
      if (text.empty()) continue;
      SF_ASSIGN_OR_RETURN(owners.emplace_back(), ParseOwner(kind, text));
    }
    return {};
  }

  std::string user;
  std::string group;
};

Result<std::set<gid_t>> ListOwnGroups() {
  std::vector<gid_t> groups(NGROUPS_MAX);
  const int count = ::getgroups(static_cast<int>(groups.size()), groups.data());
  if (count < 0) return MakeSystemError("getgroups", errno);
  groups.resize(count);
  groups.push_back(::getegid());
  return std::set(groups.begin(), groups.end());
}

class ChangeQuotaCommand : public MonitorCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    owner_options_.Define(options);
    options.AddFlag("default", is_default_user_,
                    "Every user but root that has no limits of its own");
    options.AddFlag("default-group", is_default_group_,
                    "Every group but gid 0 that has no limits of its own");
    MonitorCommand::DefineOptions(options);
  }

 protected:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    QuotaOwners owners;
    SF_RETURN_IF_ERROR(owner_options_.AddTo(owners));
    if (is_default_user_) owners.push_back({OwnerKind::kUser, kDefaultQuotaId});
    if (is_default_group_) owners.push_back({OwnerKind::kGroup, kDefaultQuotaId});
    if (owners.size() != 1)
      return MakeError(EINVAL, "pass exactly one of --group, --default-group, --user or --default");
    request_.owner = owners[0];
    SF_RETURN_IF_ERROR(monitor.CallMeta(request_, kMetaTimeout));
    // Every mount reads the limits again before the next file that it creates.
    std::this_thread::sleep_for(kQuotaRefreshInterval);
    if (is_json()) PrintJson({{request_.owner.GetIdName(), DescribeId(request_.owner)}});
    return {};
  }

  SetQuotaRequest request_;

 private:
  OwnerOptions owner_options_;
  bool is_default_user_ = false;
  bool is_default_group_ = false;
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
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddFlag("groups", lists_groups_, "List the groups instead of the users");
    MonitorCommand::DefineOptions(options);
  }

 private:
  Status RunOnCluster(ClusterMonitor& monitor) override {
    const GetQuotaRequest request{.listed_kind =
                                      lists_groups_ ? OwnerKind::kGroup : OwnerKind::kUser};
    SF_ASSIGN_OR_RETURN(const QuotaReply reply,
                        monitor.loop().RunTask(FetchCurrentQuota(
                            monitor.meta(), request, monitor.loop().Now() + kCountTimeout)));
    PrintQuotas(reply.quotas, is_json());
    return {};
  }

  bool lists_groups_ = false;
};

class ShowQuotaCommand final : public Command {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPath("DIRECTORY", path_, "Any directory of a mount").MakeOperand();
    owner_options_.Define(options);
    AddJsonOption(options, is_json_);
  }

  Status Run(const OptionSet& /*options*/) override {
    QuotaOwners owners;
    SF_RETURN_IF_ERROR(owner_options_.AddTo(owners));
    std::set<gid_t> own_groups;
    if (owners.empty()) {
      owners.push_back({OwnerKind::kUser, ::geteuid()});
      SF_ASSIGN_OR_RETURN(own_groups, ListOwnGroups());
    }
    for (const QuotaOwner owner : owners)
      SF_RETURN_IF_ERROR(AddQuota(owner, /*skips_unlimited=*/false));
    for (const gid_t gid : own_groups) {
      const Status status = AddQuota({OwnerKind::kGroup, gid}, /*skips_unlimited=*/true);
      // In a container, the mount may know the caller under other ids, or not see its groups.
      if (status.code() != EPERM) SF_RETURN_IF_ERROR(status);
    }
    PrintQuotas(quotas_, is_json_);
    return {};
  }

 private:
  Status AddQuota(QuotaOwner owner, bool skips_unlimited) {
    QuotaMessage message{owner.id, skips_unlimited ? 1U : 0U};
    const unsigned command =
        owner.kind == OwnerKind::kUser ? kGetUserQuotaIoctl : kGetGroupQuotaIoctl;
    const Status status = CallMountIoctl(path_, command, &message, "read the quota of");
    if (status.code() == EPERM) {
      return MakeError(EPERM, "only root may see the quota of {} {}, which is not yours",
                       GetKindName(owner.kind), FormatOwner(owner));
    }
    SF_RETURN_IF_ERROR(status);
    const QuotaAmount limits{message.byte_limit, message.file_limit};
    if (!skips_unlimited || limits != QuotaAmount())
      quotas_.push_back({owner, limits, {message.byte_count, message.file_count}});
    return {};
  }

  std::string path_ = ".";
  OwnerOptions owner_options_;
  bool is_json_ = false;
  std::vector<OwnerQuota> quotas_;
};

const CommandRegistration<SetQuotaCommand> kSetRegistration({
    .name = "quota set",
    .summary = "Limit the bytes and files of a user or group",
    .details = "Through a mount, a call that would take the user or group of a file past a limit "
               "fails with "
               "EDQUOT. A limit that is not given keeps its value.",
    .examples = {"stripeflow quota set --default --bytes 10TiB --files 1000000",
                 "stripeflow quota set --user model --bytes 0",
                 "stripeflow quota set --group climate --bytes 500TiB"},
});

const CommandRegistration<ChangeQuotaCommand> kClearRegistration({
    .name = "quota clear",
    .summary = "Remove the limits of a user or group, which then has the default ones",
    .examples = {"stripeflow quota clear --user model"},
});

const CommandRegistration<ListQuotasCommand> kListRegistration({
    .name = "quota list",
    .summary = "Show the usage and limits of all users or groups",
    .examples = {"stripeflow quota list", "stripeflow quota list --groups"},
});

const CommandRegistration<ShowQuotaCommand> kShowRegistration({
    .name = "quota show",
    .summary = "Show your own usage and limits, without the cluster key",
    .details = "By default it shows your user, and those of your groups that have a limit. Only "
               "root may name another user, or a group that it is not in.",
    .examples = {"stripeflow quota show /scratch"},
});

}  // namespace
}  // namespace stripeflow
