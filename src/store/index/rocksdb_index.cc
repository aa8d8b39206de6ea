#include "store/index/rocksdb_index.h"

#include <fcntl.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>

#include "base/bytes.h"
#include "base/descriptor_limit.h"
#include "base/file_descriptor.h"
#include "base/tsan_suppressions.h"
#include "store/store.h"

namespace stripeflow {
namespace {

// The lookups, seeks and entries of a non-blocking snapshot: a fraction of a millisecond.
constexpr std::size_t kMaxNonBlockingStepCount = 128;

Status MakeWouldBlockError() { return {EWOULDBLOCK, "index: the query needs a thread"}; }

// Converts the errors of one database. Opening it does not read its data blocks, so damage that is
// found later is recorded in a marker file for the next start.
class ErrorConverter {
 public:
  explicit ErrorConverter(const std::filesystem::path& directory)
      : marker_path_(directory / "DAMAGED") {}

  Status Convert(const rocksdb::Status& status) const {
    if (status.ok()) return {};
    if (status.IsIncomplete()) return MakeWouldBlockError();
    // RocksDB keeps most system errors only as text.
    const auto has_code = [text = status.ToString()](int code) {
      return text.ends_with(std::generic_category().message(code));
    };
    if (status.IsNoSpace() || has_code(EDQUOT)) {
      return MakeError(kIndexFullError, "index: {}", status.ToString());
    }
    // ENODATA and EILSEQ are errors of the medium. Others, such as a lack of descriptors, leave the
    // files intact.
    const bool is_damaged =
        status.IsCorruption() || status.IsPathNotFound() || has_code(ENODATA) || has_code(EILSEQ);
    const bool is_marked = is_damaged && std::ofstream(marker_path_).is_open();
    return MakeError(is_marked ? kIndexDamagedError : EIO, "index: {}", status.ToString());
  }

  Status CheckMarker() const {
    std::error_code error;
    if (!std::filesystem::exists(marker_path_, error)) return {};
    return MakeError(kIndexDamagedError, "index: {} records earlier damage", marker_path_.string());
  }

 private:
  const std::filesystem::path marker_path_;
};

// Replaces RocksDB's log file, whose writes would compete with the data for the disk.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : rocksdb::Logger(rocksdb::ERROR_LEVEL) {}

  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level != rocksdb::ERROR_LEVEL && level != rocksdb::FATAL_LEVEL) return;
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::error("index: {}", text.data());
  }
};

class RocksDbSnapshot final : public IndexSnapshot {
 public:
  RocksDbSnapshot(rocksdb::DB& database, const ErrorConverter& errors, bool may_block)
      : database_(database),
        errors_(errors),
        remaining_step_count_(may_block ? SIZE_MAX : kMaxNonBlockingStepCount) {
    options_.snapshot = database_.GetSnapshot();
    if (may_block) return;
    options_.read_tier = rocksdb::kBlockCacheTier;
    options_.max_skippable_internal_keys = kMaxNonBlockingStepCount;
  }
  ~RocksDbSnapshot() override { database_.ReleaseSnapshot(options_.snapshot); }

  Result<std::optional<std::string>> Get(std::string_view key) override {
    SF_RETURN_IF_ERROR(CountStep());
    std::string value;
    const rocksdb::Status status = database_.Get(options_, key, &value);
    if (status.IsNotFound()) return std::optional<std::string>();
    SF_RETURN_IF_ERROR(errors_.Convert(status));
    // RocksDB reports a table that is not open as a match without a value.
    if (value.empty() && options_.read_tier == rocksdb::kBlockCacheTier)
      return MakeWouldBlockError();
    return std::optional(std::move(value));
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    SF_RETURN_IF_ERROR(CountStep());
    // A scan within `visitor` finds no idle cursor and creates its own.
    std::unique_ptr<Cursor> cursor = idle_cursor_ ? std::move(idle_cursor_) : CreateCursor();
    cursor->upper_bound = end;
    rocksdb::Iterator& iterator = *cursor->iterator;
    for (iterator.Seek(begin); iterator.Valid(); iterator.Next()) {
      SF_RETURN_IF_ERROR(CountStep());
      if (!visitor(iterator.key().ToStringView(), iterator.value().ToStringView())) break;
    }
    idle_cursor_ = std::move(cursor);
    return errors_.Convert(iterator.status());
  }

 private:
  struct Cursor {
    // Keeps a scan from stepping over the tombstones of a deleted neighbouring file. The iterator
    // reads it anew after each Seek.
    rocksdb::Slice upper_bound;
    std::unique_ptr<rocksdb::Iterator> iterator;
  };

  Status CountStep() {
    if (remaining_step_count_ == 0) return MakeWouldBlockError();
    --remaining_step_count_;
    return {};
  }

  std::unique_ptr<Cursor> CreateCursor() {
    auto cursor = std::make_unique<Cursor>();
    rocksdb::ReadOptions options = options_;
    options.iterate_upper_bound = &cursor->upper_bound;
    cursor->iterator.reset(database_.NewIterator(options));
    return cursor;
  }

  rocksdb::DB& database_;
  const ErrorConverter& errors_;
  rocksdb::ReadOptions options_;
  std::size_t remaining_step_count_;
  // Creating an iterator costs as much as a short scan.
  std::unique_ptr<Cursor> idle_cursor_;
};

class RocksDbIndex final : public Index {
 public:
  RocksDbIndex(rocksdb::DB* database, std::shared_ptr<rocksdb::Cache> cache, ErrorConverter errors)
      : database_(database), cache_(std::move(cache)), errors_(std::move(errors)) {}

  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    return std::make_unique<RocksDbSnapshot>(*database_, errors_, /*may_block=*/true);
  }
  std::unique_ptr<IndexSnapshot> TakeNonBlockingSnapshot() override {
    return std::make_unique<RocksDbSnapshot>(*database_, errors_, /*may_block=*/false);
  }

  Status Write(const IndexBatch& batch) override {
    rocksdb::WriteBatch updates;
    for (const auto& [key, value] : batch) {
      SF_RETURN_IF_ERROR(errors_.Convert(value ? updates.Put(key, *value) : updates.Delete(key)));
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return errors_.Convert(database_->Write(options, &updates));
  }

  Status Flush() override {
    ClearCacheIfMostlyObsolete();
    return errors_.Convert(database_->Flush(rocksdb::FlushOptions()));
  }

  Status Scrub() override {
    // Any flush that has an entry replaces MANIFEST and CURRENT.
    SF_RETURN_IF_ERROR(Write({{"", std::nullopt}}));
    SF_RETURN_IF_ERROR(Flush());
    for (const std::filesystem::path& path : ListFiles()) {
      const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (file.is_valid()) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    return errors_.Convert(database_->VerifyChecksum());
  }

  std::uint64_t GetCompactionSize() override {
    std::uint64_t live_size = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &live_size);
    // The live files, a compaction's copy of them, and half as much for tombstones.
    std::uint64_t size = live_size * 5 / 2;
    for (const std::filesystem::path& path : ListFiles()) {
      std::error_code error;
      const std::uint64_t file_size = std::filesystem::file_size(path, error);
      if (!error) size -= std::min(size, file_size);
    }
    return size;
  }

  Status CompactDeletedEntries() override {
    constexpr std::uint64_t kMaxEntriesPerTombstone = 5;
    rocksdb::TablePropertiesCollection tables;
    SF_RETURN_IF_ERROR(errors_.Convert(database_->GetPropertiesOfAllTables(&tables)));
    std::uint64_t entry_count = 0;
    std::uint64_t tombstone_count = 0;
    for (const auto& [name, table] : tables) {
      entry_count += table->num_entries;
      tombstone_count += table->num_deletions;
    }
    if (tombstone_count * kMaxEntriesPerTombstone <= entry_count) return {};
    return errors_.Convert(database_->CompactRange({}, nullptr, nullptr));
  }

 private:
  // It omits the files that cannot be listed.
  std::vector<std::filesystem::path> ListFiles() const {
    std::vector<std::filesystem::path> paths;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(database_->GetName(), error), end;
         !error && entry != end; entry.increment(error)) {
      paths.push_back(entry->path());
    }
    return paths;
  }

  // RocksDB keeps the blocks of deleted files until the cache is full, however small the index is.
  void ClearCacheIfMostlyObsolete() {
    // Above the ratio at which the blocks compress.
    constexpr std::uint64_t kMaxCacheToFileSizeRatio = 8;
    std::uint64_t file_size = 0;
    if (database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &file_size) &&
        cache_->GetUsage() > kMaxCacheToFileSizeRatio * file_size) {
      cache_->EraseUnRefEntries();
    }
  }

  std::unique_ptr<rocksdb::DB> database_;
  const std::shared_ptr<rocksdb::Cache> cache_;
  const ErrorConverter errors_;
};

// Index and filter blocks are partitioned and cached, so memory does not grow with the entry count.
rocksdb::BlockBasedTableOptions MakeTableOptions(std::size_t cache_size) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(cache_size, /*num_shard_bits=*/2);
  table.block_size = 4 * kKiB;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  return table;
}

rocksdb::Options MakeOptions(std::size_t cache_size) {
  rocksdb::Options options;
  options.info_log = std::make_shared<ErrorLogger>();
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(MakeTableOptions(cache_size)));
  options.compression = rocksdb::kLZ4Compression;
  options.write_buffer_size = cache_size / 4;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.allow_concurrent_memtable_write = false;
  // A checkpoint extends thousands of files at once, so each flush overlaps the whole index.
  // Leveled compaction would rewrite a level for every few flushes. See journal/index-choice.md.
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.level0_file_num_compaction_trigger = 8;
  // Writes and flushes never wait for a compaction, which may have no space until they free some.
  options.level0_slowdown_writes_trigger = options.level0_stop_writes_trigger = 1 << 30;
  options.soft_pending_compaction_bytes_limit = options.hard_pending_compaction_bytes_limit = 0;
  options.compaction_options_universal.size_ratio = 10;
  options.compaction_options_universal.min_merge_width = 2;
  options.compaction_options_universal.max_size_amplification_percent = 150;
  options.target_file_size_base = 32 * kMiB;
  options.max_open_files =
      static_cast<int>(std::clamp<std::uint64_t>(GetDescriptorLimit() / 16, 20, 512));
  options.table_cache_numshardbits = 2;
  options.max_file_opening_threads = 1;
  // Each flush writes a new manifest from memory, so damage to the old one does not last.
  options.max_manifest_file_size = 1;
  // The last reader of an obsolete table, which may be the event loop, leaves its deletion to a
  // thread.
  options.avoid_unnecessary_blocking_io = true;
  // The defaults preallocate space for a write-ahead log that stays empty, and start a timer job.
  options.allow_fallocate = false;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  // The log replays whatever is not flushed, and an error must stop the store, not be retried.
  options.avoid_flush_during_shutdown = true;
  options.max_bgerror_resume_count = 0;
  return options;
}

}  // namespace

Result<std::unique_ptr<Index>> OpenRocksDbIndex(const std::filesystem::path& directory,
                                                std::size_t cache_size, IndexMode mode) {
  // RocksDB would create it too, but logs an error first.
  std::error_code error;
  std::filesystem::create_directory(directory, error);
  if (error) return MakeSystemError("create " + directory.string(), error.value());
  const ErrorConverter errors(directory);
  SF_RETURN_IF_ERROR(errors.CheckMarker());
  rocksdb::DB* database = nullptr;
  rocksdb::Options options = MakeOptions(cache_size);
  options.create_if_missing = mode == IndexMode::kReadWrite;
  SF_RETURN_IF_ERROR(
      errors.Convert(mode == IndexMode::kReadWrite
                         ? rocksdb::DB::Open(options, directory.string(), &database)
                         : rocksdb::DB::OpenForReadOnly(options, directory.string(), &database)));
  const auto* table = options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>();
  return std::make_unique<RocksDbIndex>(database, table->block_cache, errors);
}

}  // namespace stripeflow
