#include "cluster_redundancy/disk_faults.h"

#include <filesystem>
#include <fstream>
#include <sstream>

namespace stripeflow::test {
namespace {

void CopyContents(const std::string& source, const std::string& target) {
  const CommandResult result = RunCommand({"cp", "-a", "--sparse=always", source + "/.", target});
  if (!result.ok()) throw std::runtime_error(result.error_output);
}

}  // namespace

Arguments GetClusterArguments(int server_count, const std::string& redundancy,
                              std::uint64_t capacity) {
  return {"--servers",  std::to_string(server_count), "--redundancy",
          redundancy,   "--lease-duration",           "4s",
          "--capacity", std::to_string(capacity)};
}

void EmptyDisks(const TestCluster& cluster, const std::vector<std::uint32_t>& servers) {
  for (const std::uint32_t server : servers) {
    cluster.Kill(Server(server));
    cluster.WipeDisk(Server(server));
  }
  cluster.Up(servers.size() > 1 ? Arguments{"--accept-data-loss"} : Arguments());
}

std::string CopyDisk(const TestCluster& cluster, std::uint32_t server) {
  std::string copy_path = cluster.GetScratchPath(fmt::format("copy-{}", server));
  cluster.Pause(Server(server));
  CopyContents(cluster.GetDataDirectory(Server(server)), copy_path);
  cluster.Resume(Server(server));
  return copy_path;
}

void RollBackDisk(const TestCluster& cluster, std::uint32_t server, const std::string& copy_path) {
  cluster.Kill(Server(server));
  const std::string directory = cluster.GetDataDirectory(Server(server));
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::filesystem::remove_all(entry);
  }
  CopyContents(copy_path, directory);
  cluster.Start(Server(server));
}

int FlipBits(const TestCluster& cluster, std::uint32_t server, ByteView pattern) {
  std::fstream log(cluster.GetDataDirectory(Server(server)) + "/log",
                   std::ios::in | std::ios::out | std::ios::binary);
  std::ostringstream buffer;
  buffer << log.rdbuf();
  const std::string_view contents = buffer.view();
  const std::string_view needle = AsString(pattern);
  int count = 0;
  for (std::size_t offset = contents.find(needle); offset != std::string_view::npos;
       offset = contents.find(needle, offset + 1)) {
    log.seekp(offset).put(static_cast<char>(contents[offset] ^ 1));
    ++count;
  }
  return count;
}

std::uint64_t SumServerField(const TestCluster& cluster, const std::string& field) {
  const nlohmann::json status = cluster.GetStatus();
  std::uint64_t sum = 0;
  for (const nlohmann::json& server : status["servers"])
    sum += server.value(field, std::uint64_t{0});
  return sum;
}

std::vector<std::string> ListDamagedPaths(const TestCluster& cluster) {
  const nlohmann::json report = ParseJsonOutput(cluster.Run({"damaged", "--json"}));
  std::vector<std::string> paths;
  for (const nlohmann::json& file : report["files"]) paths.push_back(file["path"]);
  return paths;
}

}  // namespace stripeflow::test
