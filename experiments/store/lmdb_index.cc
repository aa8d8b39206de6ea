// The index on LMDB. It lost to RocksDB: see journal/index-choice.md.
//
// MDB_NOSYNC favours LMDB in the comparison. Unlike RocksDB without its write-ahead log, it can
// corrupt the database in a power loss, so this does not meet the contract of Index.

#include <lmdb.h>

#include "base/bytes.h"
#include "store/index/rocksdb_index.h"

namespace stripeflow {
namespace {

constexpr std::size_t kMapSize = 1024 * kGiB;

Status ConvertCode(int code) {
  return code == 0 || code == MDB_NOTFOUND ? Status() : MakeError(EIO, "{}", mdb_strerror(code));
}
MDB_val ToValue(std::string_view bytes) { return {bytes.size(), const_cast<char*>(bytes.data())}; }
std::string_view ToView(MDB_val value) {
  return {static_cast<char*>(value.mv_data), value.mv_size};
}

class Transaction final : public IndexSnapshot {
 public:
  Transaction(MDB_env* environment, unsigned flags) {
    SF_CHECK(mdb_txn_begin(environment, nullptr, flags, &transaction_) == 0);
    SF_CHECK(mdb_dbi_open(transaction_, nullptr, 0, &database_) == 0);
  }
  ~Transaction() override { mdb_txn_abort(transaction_); }

  Result<std::optional<std::string>> Get(std::string_view key) override {
    MDB_val key_value = ToValue(key);
    MDB_val value = {};
    const int code = mdb_get(transaction_, database_, &key_value, &value);
    SF_RETURN_IF_ERROR(ConvertCode(code));
    return code == 0 ? std::optional<std::string>(ToView(value)) : std::nullopt;
  }

  Status Scan(std::string_view begin, std::string_view end, const Visitor& visitor) override {
    MDB_cursor* cursor = nullptr;
    SF_RETURN_IF_ERROR(ConvertCode(mdb_cursor_open(transaction_, database_, &cursor)));
    MDB_val key = ToValue(begin);
    MDB_val value = {};
    int code = mdb_cursor_get(cursor, &key, &value, MDB_SET_RANGE);
    while (code == 0 && ToView(key) < end && visitor(ToView(key), ToView(value))) {
      code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT);
    }
    mdb_cursor_close(cursor);
    return ConvertCode(code);
  }

  Status Commit(const IndexBatch& batch) {
    for (const auto& [key, value] : batch) {
      MDB_val key_value = ToValue(key);
      MDB_val data = ToValue(value ? *value : std::string_view());
      SF_RETURN_IF_ERROR(ConvertCode(value
                                         ? mdb_put(transaction_, database_, &key_value, &data, 0)
                                         : mdb_del(transaction_, database_, &key_value, nullptr)));
    }
    return ConvertCode(mdb_txn_commit(std::exchange(transaction_, nullptr)));
  }

 private:
  MDB_txn* transaction_ = nullptr;
  MDB_dbi database_ = 0;
};

class LmdbIndex final : public Index {
 public:
  LmdbIndex() { SF_CHECK(mdb_env_create(&environment_) == 0); }
  ~LmdbIndex() override { mdb_env_close(environment_); }

  Status Open(const std::filesystem::path& directory) {
    SF_RETURN_IF_ERROR(ConvertCode(mdb_env_set_mapsize(environment_, kMapSize)));
    return ConvertCode(mdb_env_open(environment_, directory.c_str(), MDB_NOSYNC | MDB_NOTLS, 0600));
  }
  std::unique_ptr<IndexSnapshot> TakeSnapshot() override {
    return std::make_unique<Transaction>(environment_, MDB_RDONLY);
  }
  Status Write(const IndexBatch& batch) override {
    return Transaction(environment_, 0).Commit(batch);
  }
  Status Flush() override { return ConvertCode(mdb_env_sync(environment_, /*force=*/1)); }

 private:
  MDB_env* environment_ = nullptr;
};

}  // namespace

Result<std::unique_ptr<Index>> OpenRocksDbIndex(const std::filesystem::path& directory,
                                                std::size_t /*cache_size*/) {
  std::filesystem::create_directory(directory);
  auto index = std::make_unique<LmdbIndex>();
  SF_RETURN_IF_ERROR(index->Open(directory));
  return index;
}

}  // namespace stripeflow
