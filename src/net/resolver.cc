#include "net/resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <list>
#include <map>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "common/process.h"

namespace lockstep {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

// A call does not rely on an older lookup, whose query may have been lost.
constexpr Duration kMaxSharedLookupAge = std::chrono::seconds(1);

asio::execution_context& GetContext(const asio::any_io_executor& executor) {
  return asio::query(executor, asio::execution::context);
}

// The lookups of the process. The first result for an address goes to all of its waiters.
class LookupTable {
 public:
  struct Waiter {
    asio::any_io_executor executor;
    std::function<ResolveSignature> on_result;
  };

  // Never destroyed, because a lookup cannot be interrupted at exit.
  static LookupTable& GetInstance() {
    static auto* const table = new LookupTable();
    return *table;
  }

  // Returns whether the caller must start a lookup.
  bool AddWaiter(const std::string& key, Waiter waiter) {
    const absl::MutexLock lock(&mutex_);
    Entry& entry = entries_[key];
    entry.waiters.push_back(std::move(waiter));
    const TimePoint now = Clock::now();
    if (now < entry.sharing_end) return false;
    entry.sharing_end = now + kMaxSharedLookupAge;
    return true;
  }

  void DeliverResult(const std::string& key, error_code error, const Endpoints& endpoints) {
    const absl::MutexLock lock(&mutex_);
    const auto entry = entries_.extract(key);
    if (entry.empty()) return;
    for (Waiter& waiter : entry.mapped().waiters) {
      asio::post(waiter.executor, std::bind_front(std::move(waiter.on_result), error, endpoints));
    }
  }

  std::list<Waiter> TakeWaiters(const asio::execution_context& context) {
    const absl::MutexLock lock(&mutex_);
    std::list<Waiter> taken;
    for (auto& [key, entry] : entries_) {
      for (auto next = entry.waiters.begin(); next != entry.waiters.end();) {
        const auto waiter = next++;
        if (&GetContext(waiter->executor) == &context) {
          taken.splice(taken.end(), entry.waiters, waiter);
        }
      }
    }
    return taken;
  }

 private:
  struct Entry {
    TimePoint sharing_end;
    std::list<Waiter> waiters;
  };

  absl::Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

// Drops the waiters of a loop that is being destroyed.
struct WaiterCleanup final : asio::execution_context::service {
  using key_type = WaiterCleanup;  // NOLINT(readability-identifier-naming)
  static inline asio::execution_context::id id;

  explicit WaiterCleanup(asio::execution_context& context) : service(context) {}
  void shutdown() override { LookupTable::GetInstance().TakeWaiters(context()); }
};

}  // namespace

Endpoints LookUpEndpoints(const Address& address) {
  asio::io_context context;
  const auto results =
      asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port));
  return {results.begin(), results.end()};
}

void ResolveAddress(const asio::any_io_executor& executor, const Address& address,
                    std::function<ResolveSignature> on_result, LookUpFunction look_up) {
  error_code not_numeric;
  if (const auto ip = asio::ip::make_address(address.host, not_numeric); !not_numeric) {
    return asio::post(executor, std::bind_front(std::move(on_result), error_code(),
                                                Endpoints{{ip, address.port}}));
  }
  asio::use_service<WaiterCleanup>(GetContext(executor));
  const std::string key = FormatAddress(address);
  if (!LookupTable::GetInstance().AddWaiter(key, {executor, std::move(on_result)})) return;
  std::thread([key, address, look_up] {
    SetThreadName("resolve");
    try {
      LookupTable::GetInstance().DeliverResult(key, {}, look_up(address));
    } catch (const boost::system::system_error& error) {
      LookupTable::GetInstance().DeliverResult(key, error.code(), {});
    }
  }).detach();
}

}  // namespace lockstep
