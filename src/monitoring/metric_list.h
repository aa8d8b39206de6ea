#pragma once

#include <prometheus/metric_family.h>

#include <string>
#include <string_view>
#include <vector>

#include "monitoring/latency_buckets.h"

namespace stripeflow {

// The health and the Prometheus samples of a process at one moment. Each name gets the prefix
// "stripeflow_". Each sample has the labels of the constructor, and those since the last SetLabel.
class MetricList {
 public:
  using Label = prometheus::ClientMetric::Label;

  // Adds the samples `state` and `healthy`. Only the state "healthy" is healthy.
  explicit MetricList(std::string_view state, std::vector<Label> labels = {});

  const std::string& state() const { return state_; }
  bool is_healthy() const { return state_ == "healthy"; }

  // Replaces the labels of the constructor, for the samples that follow.
  void SetFixedLabels(std::vector<Label> labels) {
    labels_ = std::move(labels);
    fixed_label_count_ = labels_.size();
  }
  void SetLabel(std::string name, std::string_view value);
  void AddLabel(std::string name, std::string_view value) {
    labels_.push_back({std::move(name), std::string(value)});
  }
  void ClearLabel() { labels_.resize(fixed_label_count_); }
  // A name that ends in "_total" is a counter, and any other a gauge.
  void AddValue(std::string_view name, std::string help, double value);
  void AddHistogram(std::string_view name, std::string help, const LatencyBuckets& latencies);

  // Returns the Prometheus text format.
  std::string Serialize() const;

 private:
  prometheus::ClientMetric& AddSample(std::string_view name, std::string help,
                                      prometheus::MetricType type);

  std::string state_;
  std::vector<Label> labels_;
  std::size_t fixed_label_count_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace stripeflow
