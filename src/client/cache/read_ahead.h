#pragma once

#include <map>
#include <memory>

#include "client/cache/cached_file.h"

namespace stripeflow::client {

// Decides what one engine fetches ahead of its sequential reads, and for how long it keeps
// it.
class ReadAhead {
 public:
  explicit ReadAhead(EngineContext& engine) : engine_(engine), timer_(engine.servers.loop()) {}

  // Returns true if it has filled `target`. Otherwise the caller reads from the servers.
  Task<bool> Read(EngineFilePtr file, ReadExtent target, TimePoint deadline);
  std::optional<LeasedBytes> GetLeasedBytes(FileId file, std::uint64_t offset) const;
  // See ClientEngine::ReadLeasedBytes.
  std::optional<LeasedBytes> ReadLeasedBytes(const EngineFilePtr& file, Extent extent);
  // Call it before this engine changes `file`, so that the change need not wait for its leases.
  void PrepareChange(FileId file);

 private:
  struct Entry {
    std::shared_ptr<CachedFile> file;  // Waiting readers share it.
    TimePoint last_use_time;           // While it was usable.
  };

  // Returns null while read-ahead is suspended for the file.
  std::shared_ptr<CachedFile> GetFile(const FileHandle& handle);
  // Returns false if there are so many readers of large calls that they need no read-ahead.
  bool RecordLargeReader(const EngineFile& file);
  void AdvanceStream(ReadStream& stream, CachedFile& file, Extent extent,
                     std::uint64_t block_size) const;
  void RemoveUnusedData();

  EngineContext& engine_;
  std::size_t cached_size_ = 0;
  std::map<FileId, Entry> entries_;
  std::map<const EngineFile*, TimePoint> large_read_times_;  // The latest of each recent reader.
  Timer timer_;
};

}  // namespace stripeflow::client
