#include "redundancy/space/old_file_space.h"

#include "protocol/placement.h"
#include "redundancy/file_cursor.h"
#include "redundancy/space/reserve_keeper.h"

namespace stripeflow {
namespace {

// After a measurement, the next one waits for this multiple of its duration.
constexpr int kPauseFactor = 8;

bool IsSignificant(double size, const StoreStatistics& space) {
  return size > kSpaceResolution * space.capacity_bytes;
}

}  // namespace

void OldFileSpace::NoteServers(const ClusterView& view) {
  const auto is_new = [this](const ServerInfo& server) {
    return !generations_.contains(server.id);
  };
  if (std::ranges::none_of(view.servers, is_new)) return;
  // The servers of a new cluster register one after another, and so do the disks of a new host.
  const StoreStatistics space = context_.store.GetStatistics();
  if (!generations_.empty() && !is_listing_due_ && IsSignificant(space.used_bytes, space)) {
    ++current_generation_;
    is_listing_due_ = true;
  }
  for (const ServerInfo& server : view.servers)
    generations_.try_emplace(server.id, current_generation_);
}

std::size_t OldFileSpace::GetGeneration(ServerId server) const {
  const auto found = generations_.find(server);
  return found != generations_.end() ? found->second : current_generation_;
}

void OldFileSpace::MeasureIfDue() {
  if (tasks_.size() != 0 || (files_.empty() && !is_listing_due_)) return;
  const StoreStatistics space = context_.store.GetStatistics();
  if (is_listing_due_ || IsSignificant(std::abs(1.0 * space.used_bytes - measured_bytes_), space))
    tasks_.Spawn(Measure());
}

Task<> OldFileSpace::ListFiles() {
  files_.clear();
  const auto add_file = [this](const ListedFile& file) -> Task<> {
    std::size_t generation = 0;
    for (const ServerId server : file.layout.servers)
      generation = std::max(generation, GetGeneration(server));
    if (generation == current_generation_) co_return;
    const double parity_fraction = GetParityFraction(context_.peers.view(), file.layout.servers);
    files_.push_back(
        {file.id, static_cast<std::uint32_t>(generation), static_cast<float>(parity_fraction)});
  };
  co_await ForEachFileOfServer(context_, /*concurrency=*/1, add_file);
}

Task<> OldFileSpace::Measure() {
  const bool lists_files = is_listing_due_;
  if (lists_files) co_await ListFiles();
  const TimePoint start_time = context_.loop.Now();
  const std::uint64_t used_bytes = context_.store.GetStatistics().used_bytes;
  std::map<std::size_t, double> sizes;
  std::vector<OldFile> remaining_files;
  for (const OldFile& file : files_) {
    const Result<FileSummary> summary = co_await context_.store.GetFileSummary(file.id);
    if (!summary.ok()) co_return;  // The next MeasureIfDue repeats it.
    if (summary->state.is_deleted) continue;
    remaining_files.push_back(file);
    sizes[file.generation] += summary->fragment_size.value_or(0) * (1.0 + file.parity_fraction);
  }
  files_ = std::move(remaining_files);
  sizes_ = std::move(sizes);
  measured_bytes_ = used_bytes;
  if (lists_files) is_listing_due_ = false;
  on_change_();
  co_await SleepFor(context_.loop, kPauseFactor * (context_.loop.Now() - start_time));
}

}  // namespace stripeflow
