#include "cli/progress.h"

#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "config/units.h"

namespace stripeflow {
namespace {

constexpr int kBarWidth = 20;
constexpr const char* kEraseLine = "\r\x1b[K";

std::string FormatProgress(std::uint64_t done_size, std::uint64_t total_size, double seconds,
                           ProgressUnit unit) {
  const auto format = [unit](std::uint64_t size) {
    return unit == ProgressUnit::kBytes ? FormatSize(size) : fmt::format("{} files", size);
  };
  const double rate = static_cast<double>(done_size) / seconds;
  const std::string rate_text = format(static_cast<std::uint64_t>(rate));
  if (total_size == 0) return fmt::format("{}  {}/s", format(done_size), rate_text);
  const double fraction = std::min(1.0, static_cast<double>(done_size) / total_size);
  std::string text = fmt::format(
      "[{:<{}}] {:3.0f}%  {} of {}  {}/s", std::string(static_cast<int>(fraction * kBarWidth), '#'),
      kBarWidth, 100 * fraction, format(done_size), format(total_size), rate_text);
  if (fraction > 0) text += fmt::format("  {:.0f} s left", seconds * (1 - fraction) / fraction);
  return text;
}

}  // namespace

ProgressBar::ProgressBar(std::string label, ProgressUnit unit, bool is_enabled)
    : label_(std::move(label)),
      unit_(unit),
      is_enabled_(is_enabled),
      is_terminal_(::isatty(STDERR_FILENO)) {}

ProgressBar::~ProgressBar() {
  if (is_terminal_ && draw_time_ != start_time_) std::fputs(kEraseLine, stderr);
}

void ProgressBar::Update(std::uint64_t done_size, std::uint64_t total_size) {
  if (!is_enabled_) return;
  const std::scoped_lock lock(mutex_);
  const SteadyClock::time_point now = SteadyClock::now();
  if (now - draw_time_ < (is_terminal_ ? 100ms : 10s)) return;
  draw_time_ = now;
  const std::string line =
      label_ + ' ' + FormatProgress(done_size, total_size, ToSeconds(now - start_time_), unit_);
  std::fputs((is_terminal_ ? kEraseLine + line : line + '\n').c_str(), stderr);
}

}  // namespace stripeflow
