#include "etcd/write_ahead_log.h"

#include <etcd_kv.pb.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <functional>
#include <optional>

#include "base/crc32c.h"
#include "base/file_descriptor.h"
#include "base/text_file.h"

namespace stripeflow {
namespace {

// A frame starts with the size of its record in 56 bits, followed by the size of its padding.
constexpr int kSizeBitCount = 56;
constexpr std::uint64_t kFrameAlignment = 8;
constexpr std::size_t kFrameHeaderSize = 8;
constexpr std::uint64_t kLogSectorSize = 512;
constexpr std::uint64_t kPaddingFlag = 0x80;
constexpr std::uint64_t kMaxRecordSize = 64 * kMiB;

struct LogFileEnd {
  std::optional<RaftEntryId> last_entry;
  // A snapshot from the leader replaces the entries before it, once a state record commits it.
  RaftEntryId last_snapshot;
  etcd::LogState state;
  // Of the intact records.
  std::streamoff size = 0;
  std::uint32_t crc = 0;
  bool is_corrupt = false;  // An invalid record follows them, and no torn write explains it.
};

struct Frame {
  std::uint64_t record_size = 0;
  // The record and its padding, with zeros past the end of the file. Empty above kMaxRecordSize.
  std::string bytes;
};

Frame ReadFrame(std::istream& file) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  Frame frame{header & ((std::uint64_t{1} << kSizeBitCount) - 1)};
  if (frame.record_size == 0 || frame.record_size > kMaxRecordSize) return frame;
  frame.bytes.resize(frame.record_size + (header >> kSizeBitCount) % kFrameAlignment);
  file.read(frame.bytes.data(), std::ssize(frame.bytes));
  return frame;
}

std::optional<etcd::LogRecord> ReadRecord(std::istream& file) {
  const Frame frame = ReadFrame(file);
  etcd::LogRecord record;
  if (!file || frame.bytes.empty() ||
      !record.ParseFromArray(frame.bytes.data(), static_cast<int>(frame.record_size))) {
    return std::nullopt;
  }
  return record;
}

// etcd's test for a torn write. The files are preallocated, so such a sector holds only zeros.
bool HasUnwrittenSector(std::string_view bytes, std::uint64_t file_offset) {
  while (!bytes.empty()) {
    const std::string_view sector = bytes.substr(0, kLogSectorSize - file_offset % kLogSectorSize);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    bytes.remove_prefix(sector.size());
    file_offset += sector.size();
  }
  return false;
}

Result<LogFileEnd> ReadLogFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open " + path);
  LogFileEnd end;
  RaftEntryId newest_snapshot;
  while (const std::optional<etcd::LogRecord> record = ReadRecord(file)) {
    if (record->type() != etcd::LogRecord::CRC &&
        record->crc() != ComputeCrc32c(AsBytes(record->data()), end.crc)) {
      break;
    }
    end.crc = record->crc();
    end.size = file.tellg();
    etcd::LogEntry entry;
    etcd::LogSnapshot snapshot;
    etcd::LogState state;
    if (record->type() == etcd::LogRecord::ENTRY && entry.ParseFromString(record->data())) {
      end.last_entry = {entry.term(), entry.index()};
    } else if (record->type() == etcd::LogRecord::SNAPSHOT &&
               snapshot.ParseFromString(record->data())) {
      newest_snapshot = std::max(newest_snapshot, {snapshot.term(), snapshot.index()});
    } else if (record->type() == etcd::LogRecord::STATE && state.ParseFromString(record->data())) {
      end.state = state;
    }
    if (newest_snapshot.index <= end.state.committed_index()) end.last_snapshot = newest_snapshot;
  }
  if (file.bad()) return MakeSystemError("read " + path, EIO);
  file.clear();
  const Frame next = ReadFrame(file.seekg(end.size));
  end.is_corrupt =
      next.record_size != 0 && !HasUnwrittenSector(next.bytes, end.size + kFrameHeaderSize);
  return end;
}

std::string EncodeFrame(const etcd::LogRecord& record) {
  std::string bytes = record.SerializeAsString();
  std::uint64_t header = bytes.size();
  const std::uint64_t padding_size = (kFrameAlignment - header % kFrameAlignment) % kFrameAlignment;
  if (padding_size != 0) header |= (kPaddingFlag | padding_size) << kSizeBitCount;
  bytes.append(padding_size, '\0');
  return bytes.insert(0, reinterpret_cast<const char*>(&header), sizeof(header));
}

// Appends the result of `update` on the last state, which every log file has, if it differs.
Status UpdateLogState(const std::string& log_directory,
                      const std::function<void(etcd::LogState&)>& update) {
  SF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListLogFiles(log_directory));
  const std::string& path = paths.back();
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  if (!file.is_valid()) return MakeSystemError("open " + path);
  const struct flock lock = {.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    if (errno != EAGAIN) return MakeSystemError("lock " + path);
    return MakeError(EBUSY, "a running etcd member has locked path={}; stop it first", path);
  }
  SF_ASSIGN_OR_RETURN(const LogFileEnd end, ReadLogFile(path));
  etcd::LogState state = end.state;
  update(state);
  etcd::LogRecord record;
  record.set_type(etcd::LogRecord::STATE);
  record.set_data(state.SerializeAsString());
  record.set_crc(ComputeCrc32c(AsBytes(record.data()), end.crc));
  if (end.is_corrupt || record.data() == end.state.SerializeAsString()) return {};
  // A header of zeros ends the log, and etcd then erases the rest of a torn write.
  const std::string bytes = EncodeFrame(record) + std::string(kFrameHeaderSize, '\0');
  if (::lseek(file.get(), end.size, SEEK_SET) < 0 || !WriteFully(file.get(), AsBytes(bytes)))
    return MakeSystemError("write " + path);
  return {};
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

Result<std::uint64_t> ReadLogTerm(const std::string& log_directory) {
  SF_ASSIGN_OR_RETURN(const std::vector<std::string> paths, ListLogFiles(log_directory));
  SF_ASSIGN_OR_RETURN(const LogFileEnd end, ReadLogFile(paths.back()));
  return end.state.term();
}

Status RaiseLogTerm(const std::string& log_directory, const RaftLeader& leader) {
  return UpdateLogState(log_directory, [&](etcd::LogState& state) {
    if (state.term() >= leader.term) return;
    state.set_term(leader.term);
    state.set_vote(leader.member_id);
  });
}

Status CommitLogEnd(const std::string& log_directory) {
  SF_ASSIGN_OR_RETURN(const RaftEntryId log_end, ReadLogEnd(log_directory));
  return UpdateLogState(log_directory, [&](etcd::LogState& state) {
    state.set_term(std::max(state.term(), log_end.term));
    state.set_committed_index(std::max(state.committed_index(), log_end.index));
  });
}

}  // namespace stripeflow
