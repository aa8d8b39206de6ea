#pragma once

#include <map>
#include <memory>

#include "meta/key_value/operation.h"
#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {

// Lists the layouts of the regular files from cached pages, so that the listings of all servers
// share one scan of etcd. Each call compares the keys in kFileRanges with those of its page, so
// every file is listed as of some time during the call.
class LayoutIndex {
 public:
  static constexpr std::size_t kDefaultMaxCacheSize = 128 * kMiB;

  LayoutIndex(EventLoop& loop, KeyValueStore& store,
              std::size_t max_cache_size = kDefaultMaxCacheSize)
      : store_(store), max_cache_size_(max_cache_size), load_mutex_(loop, 1) {}

  // Ignores `request.includes_paths`.
  Task<Result<FilePage>> ListFiles(ListFilesRequest request);

 private:
  using RevisionMap = std::map<FileId, Revision>;  // By the first id of a range of kFileRanges.

  // What etcd shows of the changes in an interval of ids.
  struct Markers {
    Revision read_revision = 0;
    Revision restore_revision = 0;
    Revision sweep_revision = 0;
    FileId id_limit = 0;
    RevisionMap ranges;
  };
  struct Page {
    FileId end_id = 0;
    std::vector<ListedFile> files;  // By id.
    Markers markers;
    bool has_unmarked_file = false;  // In a range without a key in kFileRanges.
    std::size_t size = 0;
    std::uint64_t load_number = 0;  // The value of `call_count_` at the start of its load.
    std::uint64_t use_number = 0;
  };
  using PagePtr = std::shared_ptr<Page>;

  // Null if no page covers `id`.
  PagePtr FindPage(FileId id) const;
  Task<Result<Markers>> ReadMarkers(FileId first_id, FileId end_id);
  // `start_revision` is that of a read before this call.
  Task<Result<PagePtr>> LoadPage(FileId first_id, Revision start_revision);
  void InsertPage(FileId first_id, PagePtr page);

  KeyValueStore& store_;
  const std::size_t max_cache_size_;
  RangePager pager_;
  std::map<FileId, PagePtr> pages_;  // Disjoint, by their first ids.
  std::uint64_t call_count_ = 0;
  Semaphore load_mutex_;
};

}  // namespace stripeflow::meta
