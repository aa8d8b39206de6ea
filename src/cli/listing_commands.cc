#include <fmt/chrono.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>

#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/progress.h"
#include "protocol/cluster_settings.h"
#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

struct ListedEntry {
  std::string name;
  std::string path;
  FileAttributes attributes;
  std::string symlink_target;
  // An error leaves only the type in `attributes`.
  Status status;
};

const char* GetTypeName(std::uint32_t mode) {
  if (S_ISDIR(mode)) return "directory";
  return S_ISLNK(mode) ? "symlink" : "file";
}

std::string FormatMode(std::uint32_t mode) {
  std::string text = "-rwxrwxrwx";
  if (!S_ISREG(mode)) text[0] = S_ISDIR(mode) ? 'd' : 'l';
  for (std::size_t index = 1; index < text.size(); ++index) {
    if ((mode & (01000U >> index)) == 0) text[index] = '-';
  }
  return text;
}

std::string FormatTime(std::int64_t time_ns) {
  return fmt::format(
      "{:%Y-%m-%d %H:%M:%S}",
      fmt::localtime(std::chrono::floor<std::chrono::seconds>(Duration(time_ns)).count()));
}

std::string FormatRedundancy(const FileAttributes& attributes) {
  const ClusterSettings settings{
      .redundancy = attributes.has_parity ? Redundancy::kParity : Redundancy::kNone,
      .parity_count = attributes.parity_count};
  return std::string(settings.GetRedundancyName());
}

Status LoadAttributes(FileSystem& cluster, ListedEntry& entry) {
  SF_ASSIGN_OR_RETURN(entry.attributes, cluster.Stat(entry.path));
  if (S_ISLNK(entry.attributes.mode)) {
    SF_ASSIGN_OR_RETURN(Symlink link, cluster.ReadSymlink(entry.path));
    entry.symlink_target = std::move(link.target);
  }
  return {};
}

Json DescribeEntry(const ListedEntry& entry) {
  const FileAttributes& attributes = entry.attributes;
  Json description = {
      {"name", entry.name}, {"path", entry.path}, {"type", GetTypeName(attributes.mode)}};
  if (!entry.status.ok()) {
    description["error"] = entry.status.message();
    return description;
  }
  description.update({{"size", attributes.size},
                      {"id", attributes.id},
                      {"mode", fmt::format("{:04o}", attributes.mode & 07777)},
                      {"uid", attributes.uid},
                      {"gid", attributes.gid},
                      {"access_time_ns", attributes.access_time_ns},
                      {"modification_time_ns", attributes.modification_time_ns},
                      {"change_time_ns", attributes.change_time_ns}});
  if (S_ISLNK(attributes.mode)) description["target"] = entry.symlink_target;
  if (S_ISREG(attributes.mode)) {
    description.update({{"stripe_size", attributes.stripe_size},
                        {"stripe_count", attributes.stripe_count},
                        {"redundancy", FormatRedundancy(attributes)},
                        {"servers", attributes.servers}});
  }
  return description;
}

class ListCommand final : public FileCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("PATH", paths_, "Directories or files").MakeOperand();
    options.AddFlag("long", is_long_, "Show mode, owner, size and time").SetShortName('l');
    options.AddFlag("recursive", is_recursive_, "List subdirectories too").SetShortName('R');
    DefineCommonOptions(options);
  }

  Status Run(const OptionSet& options) override {
    SF_ASSIGN_OR_RETURN(const DirectoryPtr cluster, GetCluster(options));
    for (const std::string& path : paths_)
      SF_RETURN_IF_ERROR(AddEntries(*cluster, ToClusterPath(path)));
    if (is_long_ || is_json()) {
      ProgressBar progress("ls", ProgressUnit::kFiles);
      SF_RETURN_IF_ERROR(
          RunInParallel(entries_.size(), kMetadataConcurrency, [&](std::size_t index) {
            progress.Update(index, entries_.size());
            entries_[index].status = LoadAttributes(*cluster, entries_[index]);
            return Status();
          }));
      // These were removed after the directory was read.
      std::erase_if(entries_,
                    [](const ListedEntry& entry) { return entry.status.code() == ENOENT; });
    }
    is_json() ? PrintAsJson() : PrintAsText();
    for (const ListedEntry& entry : entries_) SF_RETURN_IF_ERROR(entry.status);
    return {};
  }

 private:
  Status AddEntries(FileSystem& cluster, const std::string& path) {
    const Result<DirectoryPtr> directory = cluster.OpenDirectory(JoinPath(path, "."));
    if (directory.status().code() == ENOENT || directory.status().code() == ENOTDIR) {
      SF_ASSIGN_OR_RETURN(FileAttributes attributes, cluster.Stat(path));
      entries_.push_back({path, path, std::move(attributes)});
      return {};
    }
    SF_RETURN_IF_ERROR(directory);
    SF_ASSIGN_OR_RETURN(std::vector<TreeEntry> tree, ListTree(*directory, is_recursive_));
    std::ranges::sort(tree, {}, &TreeEntry::relative_path);
    for (const TreeEntry& entry : tree) {
      const std::string child_path = JoinPath(path, entry.relative_path);
      entries_.push_back(
          {paths_.size() > 1 ? child_path : entry.relative_path, child_path, {.mode = entry.type}});
    }
    return {};
  }

  void PrintAsJson() const {
    Json entries = Json::array();
    for (const ListedEntry& entry : entries_) entries.push_back(DescribeEntry(entry));
    PrintJson({{"entries", std::move(entries)}});
  }

  void PrintAsText() const {
    std::vector<std::vector<std::string>> rows;
    for (const ListedEntry& entry : entries_) {
      const FileAttributes& attributes = entry.attributes;
      if (!is_long_) {
        rows.push_back({entry.name});
      } else if (!entry.status.ok()) {
        rows.push_back({"?", "?", "?", "?", "?", entry.name});
      } else {
        rows.push_back(
            {FormatMode(attributes.mode), std::to_string(attributes.uid),
             std::to_string(attributes.gid), std::to_string(attributes.size),
             FormatTime(attributes.modification_time_ns),
             entry.name + (S_ISLNK(attributes.mode) ? " -> " + entry.symlink_target : "")});
      }
    }
    fmt::print("{}", FormatTable(is_long_ ? "lrrrll" : "l", rows));
  }

  std::vector<std::string> paths_ = {"sf:/"};
  bool is_long_ = false;
  bool is_recursive_ = false;
  std::vector<ListedEntry> entries_;
};

class StatCommand final : public FileCommand {
 public:
  void DefineOptions(OptionSet& options) override {
    options.AddPathList("PATH", paths_, "Files or directories").MakeOperand().Require();
    DefineCommonOptions(options);
  }

  Status Run(const OptionSet& options) override {
    SF_ASSIGN_OR_RETURN(const DirectoryPtr cluster, GetCluster(options));
    for (const std::string& operand : paths_) {
      const std::string path = ToClusterPath(operand);
      ListedEntry entry{GetBaseName(path), path};
      SF_RETURN_IF_ERROR(LoadAttributes(*cluster, entry));
      is_json() ? PrintJson(DescribeEntry(entry)) : PrintAsText(entry);
    }
    return {};
  }

 private:
  static void PrintAsText(const ListedEntry& entry) {
    const FileAttributes& attributes = entry.attributes;
    std::vector<std::vector<std::string>> rows = {
        {"Path:", std::string(kClusterPrefix) + entry.path},
        {"Type:", GetTypeName(attributes.mode)},
        {"Size:", fmt::format("{} ({})", attributes.size, FormatSize(attributes.size))},
        {"Id:", std::to_string(attributes.id)},
        {"Mode:", fmt::format("{:04o} ({})", attributes.mode & 07777, FormatMode(attributes.mode))},
        {"Owner:", fmt::format("{}:{}", attributes.uid, attributes.gid)},
        {"Modified:", FormatTime(attributes.modification_time_ns)},
        {"Changed:", FormatTime(attributes.change_time_ns)}};
    if (S_ISLNK(attributes.mode)) rows.push_back({"Target:", entry.symlink_target});
    if (S_ISREG(attributes.mode)) {
      rows.insert(rows.end(),
                  {{"Stripe size:", FormatExactSize(attributes.stripe_size)},
                   {"Stripe count:", std::to_string(attributes.stripe_count)},
                   {"Redundancy:", FormatRedundancy(attributes)},
                   {"Servers:", fmt::format("{}", fmt::join(attributes.servers, " "))}});
    }
    fmt::print("{}", FormatTable("ll", rows));
  }

  std::vector<std::string> paths_;
};

const CommandRegistration<ListCommand> kListRegistration({
    .name = "ls",
    .summary = "List directories of the cluster",
    .examples = {"stripeflow ls -l sf:/run7", "stripeflow ls -R --json | jq '.entries[].size'"},
});

const CommandRegistration<StatCommand> kStatRegistration({
    .name = "stat",
    .summary = "Show the exact size, attributes and layout of files",
    .examples = {"stripeflow stat sf:/run7/restart.nc"},
});

}  // namespace
}  // namespace stripeflow
