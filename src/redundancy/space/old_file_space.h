#pragma once

#include <map>

#include "redundancy/context.h"

namespace stripeflow {

// Measures what this server stores for files from before an addition of servers. They are rebuilt
// only on the earlier servers, so they need the larger reserve of that smaller cluster.
//
// Each addition starts a generation, and a file belongs to that of its newest server. A restart
// forgets the generations.
class OldFileSpace {
 public:
  // `on_change` is called after each measurement.
  OldFileSpace(RedundancyContext& context, Callback on_change)
      : context_(context), on_change_(std::move(on_change)) {}

  // Call with every new cluster view.
  void NoteServers(const ClusterView& view);
  // Call regularly. It starts a measurement if the used space has changed enough.
  void MeasureIfDue();
  // Whether the files from before the latest addition are still unknown.
  bool is_listing_due() const { return is_listing_due_; }
  // With parity, by generation. The current generation is left out.
  const std::map<std::size_t, double>& sizes() const { return sizes_; }
  std::size_t GetGeneration(ServerId server) const;

 private:
  struct OldFile {
    FileId id = 0;
    std::uint32_t generation = 0;
    float parity_fraction = 0;
  };

  Task<> ListFiles();
  Task<> Measure();

  RedundancyContext& context_;
  const Callback on_change_;
  std::map<ServerId, std::size_t> generations_;
  std::size_t current_generation_ = 0;
  bool is_listing_due_ = false;
  std::vector<OldFile> files_;
  std::map<std::size_t, double> sizes_;
  std::uint64_t measured_bytes_ = 0;  // The used space at the start of the last measurement.
  TaskScope tasks_;
};

}  // namespace stripeflow
