#include "tools/file_copy.h"

#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <future>
#include <mutex>

#include "base/descriptor_limit.h"
#include "client/extent_list.h"
#include "tools/extended_attributes.h"
#include "tools/file_tree.h"
#include "tools/parallel.h"

namespace stripeflow {
namespace {

// A block covers a full stripe of 64 servers, so that its parity costs little.
constexpr std::size_t kCopyBlockSize = 4 * kMiB;
constexpr std::size_t kBlockConcurrency = 32;
// The time of a smaller file goes into its metadata calls, so more of them are copied at once.
constexpr std::size_t kSmallFileSize = kCopyBlockSize * kBlockConcurrency / kMetadataConcurrency;
// Shorter runs of zeros are written unless they are holes in the source, because each hole splits
// an extent.
constexpr std::size_t kMinNewHoleSize = 1 * kMiB;
// In a block with more holes, all further runs of zeros become holes.
constexpr int kMaxHoleQueryCount = 8;
constexpr int kMaxCreationCount = 16;

bool IsZero(ByteView data) {
  return data.front() == std::byte{0} &&
         std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
}

// Returns the runs of zeros in `data`, which starts at `offset`, in aligned units of `unit_size`.
std::vector<Extent> ListZeroRuns(std::uint64_t offset, ByteView data, std::size_t unit_size) {
  std::vector<Extent> runs;
  for (std::size_t index = 0; index + unit_size <= data.size(); index += unit_size) {
    if (!IsZero(data.subspan(index, unit_size))) continue;
    if (runs.empty() || runs.back().end() != offset + index) runs.push_back({offset + index, 0});
    runs.back().size += unit_size;
  }
  return runs;
}

// Returns those of `zero_runs` that are long, or may have a hole in `source`, which may be null.
std::vector<Extent> SelectHoles(const std::vector<Extent>& zero_runs, FileAccess* source) {
  std::vector<Extent> holes;
  std::uint64_t hole_offset = source != nullptr ? 0 : kMaxFileSize;
  int query_count = 0;
  for (const Extent& run : zero_runs) {
    if (run.size < kMinNewHoleSize) {
      if (hole_offset <= run.offset && query_count++ < kMaxHoleQueryCount)
        hole_offset = source->FindHole(run.offset, zero_runs.back().end() - run.offset);
      if (hole_offset >= run.end()) continue;
    }
    holes.push_back(run);
  }
  return holes;
}

Result<std::unique_ptr<FileAccess>> OpenSource(const FileCopy& copy, const CopyOptions& options) {
  SF_ASSIGN_OR_RETURN(auto source, copy.source.directory->Open(copy.source.path, {}));
  if (!S_ISREG(copy.attributes.mode)) return source;
  SF_ASSIGN_OR_RETURN(const bool is_same_file, source->IsSameFile(copy.attributes.id));
  if (!is_same_file) {
    return MakeError(EAGAIN, "{} was replaced during the copy", copy.source.ToString());
  }
  if (options.salvage == nullptr) return source;
  return options.salvage->WrapFile(std::move(source), copy.source.ToString(), copy.attributes);
}

Status MakeSizeChangeError(const FileCopy& copy) {
  return MakeError(EAGAIN, "{} changed from size={} during the copy", copy.source.ToString(),
                   copy.attributes.size);
}

// Call it after the last read. `initial` is from before the first one. A source that is truncated
// and written again has its old size, but the reads in between have returned holes.
Status CheckSourceUnchanged(const FileCopy& copy, const FileAccess& source,
                            const FileAttributes& initial) {
  if (!S_ISREG(copy.attributes.mode)) return {};
  SF_ASSIGN_OR_RETURN(const FileAttributes current, source.GetAttributes());
  if (current.size != copy.attributes.size) return MakeSizeChangeError(copy);
  if (current.modification_time_ns == initial.modification_time_ns) return {};
  return MakeError(EAGAIN, "{} was modified during the copy", copy.source.ToString());
}

// A file under a temporary name. It is removed unless Commit succeeds.
class ReplacementFile {
 public:
  ReplacementFile(const FileCopy& copy, const CopyOptions& options)
      : copy_(copy), options_(options), path_(MakeTemporaryName(options.temporary_tag)) {}
  ReplacementFile(const ReplacementFile&) = delete;
  ReplacementFile& operator=(const ReplacementFile&) = delete;
  ~ReplacementFile() {
    if (file_) std::ignore = file_system().Unlink(path_);
  }

  Status Create() {
    SF_ASSIGN_OR_RETURN(const bool has_target, InspectTarget());
    if (options_.preserves_attributes && S_ISREG(copy_.attributes.mode)) {
      SF_ASSIGN_OR_RETURN(metadata_, copy_.source.directory->GetExtendedMetadata(
                                         copy_.source.path, copy_.attributes.id));
    }
    // The final permissions may be stricter than the source's mode shows.
    const std::uint32_t mask = has_target ? 0077 : copy_.acl_umask.value_or(options_.umask);
    const std::uint32_t mode = metadata_ ? 0600 : copy_.attributes.mode & 0777 & ~mask;
    for (int count = 0; count < kMaxCreationCount; ++count) {
      auto file = file_system().Open(path_, {.can_write = true,
                                             .creates = true,
                                             .is_exclusive = true,
                                             .mode = mode,
                                             .stripe_size = options_.stripe_size,
                                             .stripe_count = options_.stripe_count});
      if (!file.ok()) return file.status().WithContext("cannot create " + copy_.target.ToString());
      file_ = std::move(*file);
      if (!options_.accepts_target && !options_.take_copy) return {};
      SF_ASSIGN_OR_RETURN(const FileAttributes attributes, file_system().LookUp(path_));
      if (!options_.accepts_target || options_.accepts_target(attributes)) {
        // It would count for the quota of its directory's group, beside the file that it replaces.
        const bool has_inherited_group = options_.take_copy && attributes.gid != ::getegid();
        return has_inherited_group ? file_->SetAttributes({.gid = ::getegid()}) : Status();
      }
      SF_RETURN_IF_ERROR(file_system().Unlink(path_));
      file_.reset();
    }
    return MakeError(kRejectedTargetError, "none of creation_count={} layouts suits the copy",
                     kMaxCreationCount);
  }

  // Thread-safe. With `source`, from which `data` was read, it keeps the holes of that file.
  Status WriteSparsely(FileAccess* source, std::uint64_t offset, ByteView data) {
    const std::size_t unit_size = std::max(
        source != nullptr ? source->GetMinHoleSize() : kMinNewHoleSize, file_->GetMinHoleSize());
    std::vector<Extent> holes = SelectHoles(ListZeroRuns(offset, data, unit_size), source);
    holes.push_back({offset + data.size(), 0});
    std::vector<WriteExtent> extents;
    std::uint64_t start = offset;
    for (const Extent& hole : holes) {
      if (hole.offset > start)
        extents.push_back({start, data.subspan(start - offset, hole.offset - start)});
      start = hole.end();
    }
    if (extents.empty()) return {};
    written_size_ += client::GetTotalSize(extents);
    return file_->WriteExtents(std::move(extents))
        .WithContext("cannot write " + copy_.target.ToString());
  }

  Status Commit(std::uint64_t size) {
    if (written_size_ < size) SF_RETURN_IF_ERROR(file_->Extend(size));
    if (!options_.take_copy) SF_RETURN_IF_ERROR(SetFinalAttributes());
    SF_RETURN_IF_ERROR(file_->Flush());
    if (options_.take_copy) {
      options_.take_copy(std::move(file_));
      return {};
    }
    SF_RETURN_IF_ERROR(file_system().Rename(path_, file_system(), copy_.target.path));
    file_.reset();
    return {};
  }

 private:
  // Returns whether the target exists.
  Result<bool> InspectTarget() {
    for (int count = 1;; ++count) {
      const Result<FileAttributes> existing = file_system().LookUp(copy_.target.path);
      SF_RETURN_IF_ERROR(IgnoreError(existing.status(), ENOENT));
      if (existing.ok() && S_ISDIR(existing->mode)) {
        return MakeSystemError("cannot replace " + copy_.target.ToString(), EISDIR);
      }
      if (!existing.ok() || !S_ISREG(existing->mode) || options_.take_copy) return existing.ok();
      auto metadata = file_system().GetExtendedMetadata(copy_.target.path, existing->id);
      const int error = metadata.status().code();
      if ((error == ENOENT || error == ESTALE) && count < kMaxCreationCount) continue;
      SF_ASSIGN_OR_RETURN(metadata_, std::move(metadata));
      // That attribute describes the data that the copy replaces.
      std::erase_if(metadata_->attributes, [](const ExtendedAttribute& attribute) {
        return attribute.name == kFailedWriteAttributeName;
      });
      replaced_owner_ = {.uid = existing->uid, .gid = existing->gid};
      return true;
    }
  }

  // As with cp(1), a replaced file keeps its owner, and its mode and extended attributes unless
  // those are being copied.
  Status SetFinalAttributes() {
    bool has_lost_group = false;
    if (replaced_owner_) {
      const Status status = file_->SetAttributes(*replaced_owner_);
      SF_RETURN_IF_ERROR(IgnoreError(status, EPERM));
      has_lost_group = !status.ok();
    }
    // Without the old group, its permissions would go to another one.
    if (has_lost_group && !options_.preserves_attributes) {
      metadata_->mode &= ~S_IRWXG;
      std::erase_if(metadata_->attributes,
                    [](const ExtendedAttribute& attribute) { return IsAclName(attribute.name); });
    }
    if (metadata_) SF_RETURN_IF_ERROR(SetExtendedAttributes());
    if (options_.preserves_attributes) {
      FileCopy current = copy_;
      if (S_ISREG(copy_.attributes.mode)) current.attributes.mode = metadata_->mode;
      return file_->SetAttributes(GetCopyAttributes(current, options_));
    }
    return replaced_owner_ ? file_->SetAttributes({.mode = metadata_->mode & 0777}) : Status();
  }

  Status SetExtendedAttributes() {
    ExtendedAttributes inherited;
    if (copy_.acl_umask) inherited.push_back({std::string(kAccessAclName)});
    if (inherited.empty() && metadata_->attributes.empty()) return {};
    SF_ASSIGN_OR_RETURN(const std::uint64_t id, file_->GetId());
    return ApplyExtendedAttributes({copy_.target.directory, path_}, id, metadata_->attributes,
                                   inherited)
        .WithContext("cannot write " + copy_.target.ToString());
  }

  FileSystem& file_system() const { return *copy_.target.directory; }

  const FileCopy& copy_;
  const CopyOptions& options_;
  const std::string path_;
  std::optional<AttributeUpdate> replaced_owner_;
  std::optional<ExtendedMetadata> metadata_;  // Of the source, or else of the replaced file.
  std::unique_ptr<FileAccess> file_;
  std::atomic<std::uint64_t> written_size_ = 0;
};

// The copy of one file, whose blocks any threads copy. The first block opens the files and the last
// one commits, so the number of open files is bounded by the number of threads.
class BlockCopier {
 public:
  static std::uint64_t GetBlockCount(const FileCopy& copy) {
    return std::max<std::uint64_t>(DivideRoundingUp(copy.attributes.size, kCopyBlockSize), 1);
  }

  // Returns the size of the block.
  Result<std::uint64_t> CopyBlock(const FileCopy& copy, std::uint64_t block_index,
                                  const CopyOptions& options) {
    std::call_once(open_flag_, [&] { open_status_ = Open(copy, options); });
    SF_RETURN_IF_ERROR(open_status_);
    const std::uint64_t offset = block_index * kCopyBlockSize;
    const std::size_t size = std::min<std::uint64_t>(kCopyBlockSize, copy.attributes.size - offset);
    if (size > 0 && source_->MayHaveData(offset, size)) {
      thread_local ByteVector buffer;
      if (buffer.size() < size) buffer.resize(size);
      SF_ASSIGN_OR_RETURN(const std::uint64_t read_size,
                          source_->Read(offset, {buffer.data(), size}));
      if (read_size != size) return MakeSizeChangeError(copy);
      SF_RETURN_IF_ERROR(target_->WriteSparsely(source_.get(), offset, {buffer.data(), size}));
    }
    if (++copied_block_count_ == GetBlockCount(copy)) SF_RETURN_IF_ERROR(Commit(copy, options));
    return size;
  }

 private:
  Status Open(const FileCopy& copy, const CopyOptions& options) {
    SF_ASSIGN_OR_RETURN(source_, OpenSource(copy, options));
    SF_ASSIGN_OR_RETURN(initial_attributes_, source_->GetAttributes());
    target_ = std::make_unique<ReplacementFile>(copy, options);
    return target_->Create();
  }

  Status Commit(const FileCopy& copy, const CopyOptions& options) {
    // The source of a drain is sealed, but its times may be set.
    if (!options.take_copy) {
      SF_RETURN_IF_ERROR(CheckSourceUnchanged(copy, *source_, initial_attributes_));
    }
    if (options.salvage != nullptr) options.salvage->ReportLosses(copy.source.ToString());
    SF_RETURN_IF_ERROR(target_->Commit(copy.attributes.size));
    source_.reset();
    target_.reset();
    return {};
  }

  std::once_flag open_flag_;
  Status open_status_;
  std::unique_ptr<FileAccess> source_;
  FileAttributes initial_attributes_;
  std::unique_ptr<ReplacementFile> target_;
  std::atomic<std::uint64_t> copied_block_count_ = 0;
};

// Reads each block of `source` while the previous one is written. Returns the byte count.
Result<std::uint64_t> TransferBlocks(FileAccess& source, const CopyOptions& options,
                                     const std::function<Status(std::uint64_t, ByteView)>& write) {
  std::array<ByteVector, 2> buffers = {ByteVector(kCopyBlockSize), ByteVector(kCopyBlockSize)};
  std::future<Status> pending_write;
  for (std::uint64_t offset = 0;; std::swap(buffers[0], buffers[1])) {
    SF_ASSIGN_OR_RETURN(const std::uint64_t size, source.Read(offset, buffers[0]));
    if (pending_write.valid()) SF_RETURN_IF_ERROR(pending_write.get());
    SF_RETURN_IF_ERROR(options.on_progress(offset, 0));
    if (size == 0) return offset;
    pending_write = std::async(std::launch::async, write, offset, ByteView(buffers[0]).first(size));
    offset += size;
  }
}

// `add_progress` gets the size of each block that was copied.
Status CopyBlocks(const std::vector<const FileCopy*>& files, std::size_t concurrency,
                  const CopyOptions& options,
                  const std::function<Status(std::uint64_t)>& add_progress) {
  std::vector<std::uint64_t> first_block_indexes = {0};
  for (const FileCopy* file : files) {
    first_block_indexes.push_back(first_block_indexes.back() + BlockCopier::GetBlockCount(*file));
  }
  // Each thread may have a local source and target open. The other half is for connections.
  concurrency = std::clamp<std::size_t>(GetDescriptorLimit() / 4, 1, concurrency);
  std::vector<BlockCopier> copiers(files.size());
  return RunInParallel(first_block_indexes.back(), concurrency, [&](std::size_t block_index) {
    const std::size_t index = std::ranges::upper_bound(first_block_indexes, block_index) -
                              first_block_indexes.begin() - 1;
    SF_ASSIGN_OR_RETURN(
        const std::uint64_t size,
        copiers[index].CopyBlock(*files[index], block_index - first_block_indexes[index], options));
    return add_progress(size);
  });
}

}  // namespace

Status CopyFiles(const std::vector<FileCopy>& files, const CopyOptions& options) {
  std::vector<const FileCopy*> small_files;
  std::vector<const FileCopy*> large_files;
  std::uint64_t total_size = 0;
  for (const FileCopy& file : files) {
    (file.attributes.size <= kSmallFileSize ? small_files : large_files).push_back(&file);
    total_size += file.attributes.size;
  }
  std::atomic<std::uint64_t> copied_size = 0;
  const auto add_progress = [&](std::uint64_t size) {
    return options.on_progress(copied_size += size, total_size);
  };
  SF_RETURN_IF_ERROR(CopyBlocks(small_files, kMetadataConcurrency, options, add_progress));
  return CopyBlocks(large_files, kBlockConcurrency, options, add_progress);
}

Result<std::uint64_t> CopyStream(const FileCopy& copy, bool is_target_regular,
                                 const CopyOptions& options) {
  SF_ASSIGN_OR_RETURN(const auto source, OpenSource(copy, options));
  SF_ASSIGN_OR_RETURN(const FileAttributes initial_attributes, source->GetAttributes());
  const auto transfer = [&](const auto& write) -> Result<std::uint64_t> {
    SF_ASSIGN_OR_RETURN(const std::uint64_t size, TransferBlocks(*source, options, write));
    SF_RETURN_IF_ERROR(CheckSourceUnchanged(copy, *source, initial_attributes));
    if (options.salvage != nullptr) options.salvage->ReportLosses(copy.source.ToString());
    return size;
  };
  if (!is_target_regular) {
    SF_ASSIGN_OR_RETURN(const auto target,
                        copy.target.directory->Open(copy.target.path, {.can_write = true}));
    SF_ASSIGN_OR_RETURN(const FileAttributes target_attributes, target->GetAttributes());
    // An append to the source would never end. The time tells files of two file systems apart.
    if (S_ISREG(target_attributes.mode) && target_attributes.id == initial_attributes.id &&
        target_attributes.modification_time_ns == initial_attributes.modification_time_ns) {
      return MakeError(EINVAL, "{} and {} are the same file", copy.source.ToString(),
                       copy.target.ToString());
    }
    SF_ASSIGN_OR_RETURN(const std::uint64_t size,
                        transfer(std::bind_front(&FileAccess::Write, target.get())));
    // It may be a block device, or a standard output that is redirected to a file.
    SF_RETURN_IF_ERROR(target->Flush());
    return size;
  }
  ReplacementFile target(copy, options);
  SF_RETURN_IF_ERROR(target.Create());
  SF_ASSIGN_OR_RETURN(const std::uint64_t size,
                      transfer(std::bind_front(&ReplacementFile::WriteSparsely, &target, nullptr)));
  SF_RETURN_IF_ERROR(target.Commit(size));
  return size;
}

AttributeUpdate GetCopyAttributes(const FileCopy& copy, const CopyOptions& options) {
  const FileAttributes& source = copy.attributes;
  // The copy belongs to the caller, so set-user-ID and set-group-ID bits are never copied.
  if (!options.preserves_attributes)
    return {.mode = source.mode & 0777 & ~copy.acl_umask.value_or(options.umask)};
  return {.mode = source.mode & 01777,
          .access_time_ns = source.access_time_ns,
          .modification_time_ns = source.modification_time_ns};
}

}  // namespace stripeflow
