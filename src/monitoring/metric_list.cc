#include "monitoring/metric_list.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

namespace stripeflow {

using prometheus::ClientMetric;
using prometheus::MetricType;

MetricList::MetricList(std::string_view state, std::vector<Label> labels)
    : state_(state), labels_(std::move(labels)), fixed_label_count_(labels_.size()) {
  SetLabel("state", state);
  AddValue("state", "1 for the current state", 1);
  ClearLabel();
  AddValue("healthy", "1 if the state is healthy", is_healthy());
}

void MetricList::SetLabel(std::string name, std::string_view value) {
  ClearLabel();
  labels_.push_back({std::move(name), std::string(value)});
}

void MetricList::AddValue(std::string_view name, std::string help, double value) {
  if (name.ends_with("_total")) {
    AddSample(name, std::move(help), MetricType::Counter).counter.value = value;
  } else {
    AddSample(name, std::move(help), MetricType::Gauge).gauge.value = value;
  }
}

void MetricList::AddHistogram(std::string_view name, std::string help,
                              const LatencyBuckets& latencies) {
  auto& histogram = AddSample(name, std::move(help), MetricType::Histogram).histogram;
  histogram.sample_sum = latencies.total_latency / 1.0s;
  for (std::size_t index = 0; index < latencies.bucket_counts.size(); ++index) {
    histogram.sample_count += latencies.bucket_counts[index];
    const bool is_bounded = index < LatencyBuckets::kUpperBounds.size();
    const double bound = is_bounded ? LatencyBuckets::kUpperBounds[index] / 1.0s
                                    : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({histogram.sample_count, bound});
  }
}

std::string MetricList::Serialize() const {
  return prometheus::TextSerializer().Serialize(families_);
}

ClientMetric& MetricList::AddSample(std::string_view name, std::string help, MetricType type) {
  const std::string full_name = "stripeflow_" + std::string(name);
  auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {full_name, std::move(help), type, {}});
  }
  return family->metric.emplace_back(ClientMetric{.label = labels_});
}

}  // namespace stripeflow
