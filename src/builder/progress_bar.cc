#include "builder/progress_bar.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

namespace lockstep::builder {
namespace {

constexpr int kBarWidth = 30;
constexpr std::chrono::milliseconds kTerminalInterval(100);
constexpr std::chrono::milliseconds kLogInterval(5000);

}  // namespace

ProgressBar::ProgressBar(std::string label, uint64_t total_work)
    : label_(std::move(label)),
      total_work_(std::max<uint64_t>(total_work, 1)),
      on_terminal_(isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (on_terminal_) std::fputs("\r\033[K", stderr);
}

void ProgressBar::AddWork(uint64_t work) {
  const absl::MutexLock lock(&mutex_);
  finished_work_ = std::min(finished_work_ + work, total_work_);
  const TimePoint now = Clock::now();
  if (now - last_output_time_ < (on_terminal_ ? kTerminalInterval : kLogInterval)) return;
  last_output_time_ = now;
  const std::string line =
      fmt::format("{} [{:<{}}] {:3}% {:.0f}s", label_,
                  std::string(kBarWidth * finished_work_ / total_work_, '#'), kBarWidth,
                  100 * finished_work_ / total_work_, ToSeconds(now - start_time_));
  if (on_terminal_) {
    std::fprintf(stderr, "\r%s\033[K", line.c_str());
  } else {
    spdlog::info("{}", line);
  }
}

}  // namespace lockstep::builder
