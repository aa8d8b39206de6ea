#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "meta/key_value/operation.h"
#include "meta/key_value/range_pager.h"

namespace stripeflow::meta {

// What quota counts need of the file records. After the first update it reads only the ranges of
// ids whose key in kFileRanges has changed. Only one call may run at a time.
class FileRecordCache {
 public:
  // One owner, or all of them.
  using Subject = std::optional<QuotaOwner>;

  struct Record {
    FileId id = 0;
    Revision revision = 0;
    std::uint32_t uid = 0;
    std::uint32_t gid = 0;
    bool is_orphan = false;
    std::shared_ptr<const Layout> layout;  // Null unless it is a regular file.

    bool BelongsTo(const std::set<Subject>& subjects) const;
  };
  struct Range {
    Revision revision = 0;        // From a RevisionMap, before the records were read.
    std::set<QuotaOwner> owners;  // Of all its files.
    std::vector<Record> records;  // By id, of the subjects so far.
  };

  explicit FileRecordCache(KeyValueStore& store) : store_(store) {}

  // Afterwards, `ranges` has the files of `subjects`, with all changes from before this call.
  Task<Status> Update(const std::set<Subject>& subjects);
  const std::map<FileId, Range>& ranges() const { return ranges_; }  // By their first ids.

 private:
  struct RevisionMap {
    Revision GetRevision(FileId first_id) const;

    std::map<FileId, Revision> by_first_id;
    Revision sweep_revision = 0;  // Of kFileRangeSweepKey. It stands for the missing keys.
  };

  void AddSubject(Subject subject);
  Task<Result<RevisionMap>> ReadRevisions();
  // Replaces the ranges that have a record in `keys`.
  Task<Status> LoadRecords(KeyRange keys, const RevisionMap& revisions);

  KeyValueStore& store_;
  RangePager pager_;
  std::set<Subject> subjects_;
  std::map<FileId, Range> ranges_;
  // Files of format 6 or earlier have no key in kFileRanges.
  bool has_read_all_records_ = false;
  std::map<std::string, std::weak_ptr<const Layout>> layouts_;  // By their encoding.
};

}  // namespace stripeflow::meta
