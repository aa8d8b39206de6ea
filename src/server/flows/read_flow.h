#pragma once

#include <list>
#include <optional>
#include <vector>

#include "server/flows/chunk_loader.h"
#include "server/flows/delivery_tracker.h"
#include "server/flows/flow_scheduler.h"
#include "server/server_context.h"

namespace stripeflow {

// What the read flows of one server share.
struct ReadResources {
  const ServerContext& context;
  // The number of extents that the admitted flows hold.
  std::size_t extent_count = 0;
  FlowScheduler scheduler;
  DeliveryTracker deliveries{context.loop};
  ChunkLoader loader{context};
  // A load finishes even if its flow ends, because the disk read keeps its memory until then.
  TaskScope loads;
};

// The server's side of one read. A buffer stands for one chunk, from the start of its load until
// the socket has accepted it or, on a slow link, delivered it.
class ReadFlow final : public Flow {
 public:
  // `request` is validated, and its extents add up to `size`.
  ReadFlow(ReadResources& resources, StreamId stream_id, ReadRequest request, std::uint64_t size);

  // Call once the flow is admitted. It takes no buffer while it waits for the catch-up, or for its
  // turn on a disk that needs large reads.
  void Start();
  void AddCredits(std::uint32_t count);

  std::uint32_t GetDemand() const override;
  void OnGrant(std::uint32_t count) override;
  void OnEnd() override;

 private:
  class SentChunk;
  // Empty while the window is loading.
  using WindowSlot = std::list<std::vector<LoadedChunk>>::iterator;

  ReadWindow TakeWindow(std::uint32_t chunk_count);
  Task<> LoadWindow(ReadWindow window, WindowSlot slot);
  bool NeedsPrefetch() const;
  Task<> Prepare();
  Task<Status> WaitUntilCaughtUp();
  void SendLoadedWindows();
  void SendChunk(LoadedChunk chunk);
  void OnChunkSent(std::size_t size);

  ReadResources& resources_;
  const FileId file_;
  const bool prefers_referrals_;
  const std::uint64_t call_end_;
  const bool is_sequential_;
  bool allows_prefetch_;
  bool is_prepared_ = false;
  std::vector<Extent> extents_;  // From `next_extent_index_`, what no window has taken.
  std::size_t next_extent_index_ = 0;
  std::uint32_t next_flow_offset_ = 0;
  std::uint32_t credit_count_;
  std::uint32_t unloaded_count_;
  std::uint32_t unsent_count_;
  std::list<std::vector<LoadedChunk>> windows_;
  TaskScope preparation_;
};

}  // namespace stripeflow
