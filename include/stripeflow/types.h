#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

// Marks the symbols that libstripeflow exports.
#define STRIPEFLOW_EXPORT __attribute__((visibility("default")))

namespace stripeflow {

// One range of a file and the memory that it is written from.
struct WriteExtent {
  std::uint64_t offset = 0;
  std::span<const std::byte> data;
};

// One range of a file and the memory that it is read into.
struct ReadExtent {
  std::uint64_t offset = 0;
  std::span<std::byte> data;
};

struct ClientOptions {
  // The TOML file that supplies what is not set here. If this and `meta_addresses` are both empty,
  // the environment variable STRIPEFLOW_CONFIG names the file.
  std::string config_path;
  std::vector<std::string> meta_addresses;
  std::string key_file;
  // The timeout of calls that do not set their own. Default: 10 minutes.
  std::optional<std::chrono::milliseconds> timeout;
  // For salvage. When more is lost than parity covers, a file's size may be unknown. Instead of
  // failing with EIO, the client then takes the end of the surviving data and size marks.
  bool accepts_lost_size = false;

  // A setting below that is not set comes from the environment variable of its name, such as
  // STRIPEFLOW_MAX_THREAD_COUNT, and otherwise has its default.

  // The most threads. The I/O thread starts at once, and its helpers when large calls keep it busy.
  // Default: half of the CPUs that the process may use, from 1 to 8.
  std::optional<unsigned> max_thread_count;
  // The slices of one call that are in flight. A slice has 512 KiB for each server. Default: 8.
  std::optional<unsigned> max_slice_count;
  // Whether to write to delegates, and read from parity, when a server is slow. Default: true.
  std::optional<bool> avoids_stragglers;
};

struct CallOptions {
  // Default: the client's timeout.
  std::optional<std::chrono::milliseconds> timeout;
};

struct OpenOptions {
  bool can_write = false;
  bool creates = false;       // O_CREAT.
  bool is_exclusive = false;  // O_EXCL.
  bool truncates = false;     // O_TRUNC.
  // The rest applies only to a new file. 0 selects the cluster's default.
  std::uint32_t mode = 0644;
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
};

struct FileAttributes {
  std::uint64_t id = 0;
  std::uint32_t mode = 0;  // Type and permissions, as in st_mode.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::uint64_t size = 0;
  // Nanoseconds since the Unix epoch.
  std::int64_t access_time_ns = 0;
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
  // The layout of a regular file.
  std::uint32_t stripe_size = 0;
  std::uint32_t stripe_count = 0;
  bool has_parity = false;
  std::vector<std::uint32_t> servers;  // The stripe servers, then the spares.
  // `size` is only a lower bound. See ClientOptions::accepts_lost_size.
  bool is_size_lost = false;
  std::uint8_t parity_count = 0;  // How many failure domains a regular file can lose.
};

struct DirectoryEntryInfo {
  std::string name;
  std::uint64_t id = 0;
  std::uint32_t type = 0;  // S_IFREG, S_IFDIR or S_IFLNK.
};

// Attributes that are not set stay unchanged.
struct AttributeUpdate {
  std::optional<std::uint32_t> mode;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::int64_t> access_time_ns;
  std::optional<std::int64_t> modification_time_ns;
};

// Totals since the client connected.
struct ClientStatistics {
  std::uint64_t written_byte_count = 0;
  std::uint64_t parity_byte_count = 0;
  std::uint64_t handoff_byte_count = 0;
  std::uint64_t read_byte_count = 0;
  std::uint64_t reconstructed_byte_count = 0;
  std::uint64_t busy_count = 0;
  std::uint64_t retry_count = 0;
};

}  // namespace stripeflow
