#include "simulator/drive.h"

#include "simulator/simulated_disk.h"
#include "simulator/simulated_index.h"
#include "store/log/log_format.h"

namespace stripeflow::simulator {
namespace {

// Runs each job, and later its completion, after a random delay.
class SimulatedExecutor final : public Executor {
 public:
  SimulatedExecutor(EventLoop& loop, Random& random, const DriveOptions& options)
      : loop_(loop), random_(random), options_(options) {}

  void Run(Callback work, Callback on_done) override {
    const auto job = jobs_.emplace(jobs_.end(), loop_, std::move(work), std::move(on_done));
    job->timer.StartAfter(GenerateDelay(), [this, job] {
      job->work();
      job->timer.StartAfter(GenerateDelay(), [this, job] {
        JobList finished;  // `on_done` may destroy this executor.
        finished.splice(finished.end(), jobs_, job);
        job->on_done();
      });
    });
  }

 private:
  struct Job {
    Job(EventLoop& loop, Callback job_work, Callback job_on_done)
        : timer(loop), work(std::move(job_work)), on_done(std::move(job_on_done)) {}
    Timer timer;
    Callback work;
    Callback on_done;
  };
  using JobList = std::list<Job>;

  Duration GenerateDelay() { return options_.index_latency / 2 + random_.GenerateSkewed(1us, 1ms); }

  EventLoop& loop_;
  Random& random_;
  const DriveOptions& options_;
  JobList jobs_;
};

}  // namespace

DriveContents MixContents(DriveContents contents, const DriveContents& source, DriveParts parts) {
  if (parts.superblock) contents.log.CopyRange(source.log, 0, kFirstSegmentOffset);
  if (parts.segments) contents.log.CopyRange(source.log, kFirstSegmentOffset, UINT64_MAX);
  if (parts.index) contents.index = source.index;
  return contents;
}

StoreDevices Drive::OpenDevices(EventLoop& loop) {
  Random& random = scheduler_.random();
  return {.disk = std::make_unique<SimulatedDisk>(loop, *this),
          .index = std::make_unique<SimulatedIndex>(contents_.index, options_, random),
          .executor = std::make_unique<SimulatedExecutor>(loop, random, options_)};
}

void Drive::LosePower() {
  contents_.log.DropWriteCache(scheduler_.random());
  DropUnflushedBatches(contents_.index, scheduler_.random());
}

void Drive::FlipRandomBit() { contents_.log.FlipRandomBit(contents_.log, scheduler_.random()); }

}  // namespace stripeflow::simulator
