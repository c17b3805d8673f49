#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace lockstep {

// Runs a task on some thread. Thread-safe. It may outlive those threads, and then drops the task.
using TaskPoster = std::function<void(std::function<void()>)>;

// An event loop and the threads that run it, from construction to StopThreads.
class LoopThreads {
 public:
  explicit LoopThreads(const std::string& thread_name, size_t thread_count = 1);
  ~LoopThreads() { StopThreads(); }

  boost::asio::io_context& GetContext() const { return *context_; }
  TaskPoster MakePoster() const;
  // Waits for the tasks that are running. Queued ones never run.
  void StopThreads();

 private:
  const std::shared_ptr<boost::asio::io_context> context_;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep
