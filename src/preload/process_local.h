#pragma once

#include <pthread.h>

#include <atomic>

namespace stripeflow::preload {

// The instance of T that belongs to the current process. It is never destroyed, since other threads
// may use it during exit. A forked child abandons its copy, whose threads are gone and whose
// mutexes may be locked, and creates another.
template <typename T>
class ProcessLocal {
 public:
  static T& GetOrCreate() {
    if (T* existing = Find()) return *existing;
    if (!has_fork_handler.exchange(true)) {
      ::pthread_atfork(nullptr, nullptr, [] { instance = nullptr; });
    }
    T* created = new T;
    T* existing = nullptr;
    if (instance.compare_exchange_strong(existing, created)) return *created;
    delete created;
    return *existing;
  }

  static T* Find() { return instance.load(); }

 private:
  static inline std::atomic<T*> instance = nullptr;
  static inline std::atomic<bool> has_fork_handler = false;
};

}  // namespace stripeflow::preload
