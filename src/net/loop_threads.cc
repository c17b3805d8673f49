#include "net/loop_threads.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "common/process.h"

namespace lockstep {

namespace asio = boost::asio;

LoopThreads::LoopThreads(const std::string& thread_name, size_t thread_count)
    : context_(std::make_shared<asio::io_context>(static_cast<int>(thread_count))) {
  for (size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, thread_name, work_guard = asio::make_work_guard(*context_)] {
      SetThreadName(thread_name);
      context_->run();
    });
  }
}

TaskPoster LoopThreads::MakePoster() const {
  return [weak_context = std::weak_ptr(context_)](std::function<void()> task) {
    if (const auto context = weak_context.lock()) asio::post(*context, std::move(task));
  };
}

void LoopThreads::StopThreads() {
  context_->stop();
  threads_.clear();
}

}  // namespace lockstep
