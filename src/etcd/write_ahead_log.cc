#include "etcd/write_ahead_log.h"

#include <etcd_kv.pb.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <optional>

#include "base/crc32c.h"

namespace stripeflow {
namespace {

// A frame starts with the size of its record in 56 bits, followed by the size of its padding.
constexpr int kSizeBitCount = 56;
constexpr std::uint64_t kFrameAlignment = 8;
constexpr std::uint64_t kMaxRecordSize = 64 * kMiB;

struct LogFileEnd {
  std::optional<RaftEntryId> last_entry;
  // A snapshot from the leader replaces the entries before it, once a state record commits it.
  RaftEntryId last_snapshot;
};

std::optional<etcd::LogRecord> ReadRecord(std::istream& file) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  const std::uint64_t size = header & ((std::uint64_t{1} << kSizeBitCount) - 1);
  if (!file || size == 0 || size > kMaxRecordSize) return std::nullopt;
  std::string bytes(size + (header >> kSizeBitCount) % kFrameAlignment, '\0');
  etcd::LogRecord record;
  if (!file.read(bytes.data(), std::ssize(bytes)) ||
      !record.ParseFromArray(bytes.data(), static_cast<int>(size))) {
    return std::nullopt;
  }
  return record;
}

Result<LogFileEnd> ReadLogFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open " + path);
  LogFileEnd end;
  std::uint32_t crc = 0;
  RaftEntryId newest_snapshot;
  std::uint64_t committed_index = 0;
  while (const std::optional<etcd::LogRecord> record = ReadRecord(file)) {
    crc = record->type() == etcd::LogRecord::CRC ? record->crc()
                                                 : ComputeCrc32c(AsBytes(record->data()), crc);
    if (crc != record->crc()) break;
    etcd::LogEntry entry;
    etcd::LogSnapshot snapshot;
    etcd::LogState state;
    if (record->type() == etcd::LogRecord::ENTRY && entry.ParseFromString(record->data())) {
      end.last_entry = {entry.term(), entry.index()};
    } else if (record->type() == etcd::LogRecord::SNAPSHOT &&
               snapshot.ParseFromString(record->data())) {
      newest_snapshot = std::max(newest_snapshot, {snapshot.term(), snapshot.index()});
    } else if (record->type() == etcd::LogRecord::STATE && state.ParseFromString(record->data())) {
      committed_index = state.committed_index();
    }
    if (newest_snapshot.index <= committed_index) end.last_snapshot = newest_snapshot;
  }
  if (file.bad()) return MakeSystemError("read " + path, EIO);
  return end;
}

}  // namespace

Result<std::vector<std::string>> ListLogFiles(const std::string& log_directory) {
  std::error_code error;
  std::vector<std::string> paths;
  for (const auto& entry : std::filesystem::directory_iterator(log_directory, error)) {
    if (entry.path().extension() == ".wal") paths.push_back(entry.path());
  }
  if (error || paths.empty()) return MakeSystemError(log_directory, error ? error.value() : ENOENT);
  std::ranges::sort(paths);
  return paths;
}

Result<RaftEntryId> ReadLogEnd(const std::string& log_directory) {
  SF_ASSIGN_OR_RETURN(std::vector<std::string> paths, ListLogFiles(log_directory));
  RaftEntryId log_end;
  for (; !paths.empty(); paths.pop_back()) {
    SF_ASSIGN_OR_RETURN(const LogFileEnd end, ReadLogFile(paths.back()));
    log_end = std::max(log_end, end.last_snapshot);
    if (end.last_entry) return std::max(log_end, *end.last_entry);
  }
  return log_end;
}

}  // namespace stripeflow
