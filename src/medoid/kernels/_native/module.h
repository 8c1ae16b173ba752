// What every source file shares: array types, threads, and the hook that binds its functions.
#pragma once
#include <nanobind/nanobind.h>
#include <nanobind/ndarray.h>
#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <condition_variable>
#include <cstdint>
#include <cstring>
#include <exception>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <new>
#include <stdexcept>
#include <type_traits>
#include <utility>
#include <vector>

namespace nb = nanobind;

namespace medoid {

template <class T, int Axes>
struct Array : nb::ndarray<T, nb::ndim<Axes>, nb::c_contig, nb::device::cpu> {};

}  // namespace medoid

// If any argument needs converting, even an int to a float, nanobind converts all for the first overload, and would
// round float codes to int8. So a matrix keeps its type. And an output is never converted, or a copy would be filled.
template <class T, int Axes>
struct nb::detail::type_caster<medoid::Array<T, Axes>> {
  using Plain = ndarray<T, ndim<Axes>, c_contig, device::cpu>;
  using Array = medoid::Array<T, Axes>;
  NB_TYPE_CASTER(Array, make_caster<Plain>::Name)

  bool from_python(handle source, uint32_t flags, cleanup_list* cleanup) noexcept {
    make_caster<Plain> plain;
    const bool may_convert = (flags & cast_flags::convert) && std::is_const_v<T> &&
                             (Axes == 1 || make_caster<ndarray<T>>().from_python(source, 0, cleanup));
    if (!plain.from_python(source, may_convert ? flags : 0, cleanup)) return false;
    return value = {std::move(plain.value)}, true;
  }
};

namespace medoid {

template <class T, int Axes = 1>
using In = Array<const T, Axes>;
template <class T, int Axes = 1>
using Out = Array<T, Axes>;
using ReleaseGil = nb::call_guard<nb::gil_scoped_release>;

// A vector that begins on a cache line. A register that straddles two lines is far slower to store and load again.
// A large one asks for huge pages, as NumPy does: small ones cost more to touch, and random loads miss the TLB.
template <class T>
struct OnLines {
  using value_type = T;
  OnLines() = default;
  template <class Other>
  OnLines(const OnLines<Other>&) {}
  T* allocate(size_t count) {
    const size_t size = count * sizeof(T);
    char* const start = static_cast<char*>(::operator new(size, std::align_val_t{64}));
#if defined(MADV_HUGEPAGE)
    if (const size_t skipped = -reinterpret_cast<uintptr_t>(start) % 4096; size >= 1 << 22)
      madvise(start + skipped, size - skipped, MADV_HUGEPAGE);
#endif
    return reinterpret_cast<T*>(start);
  }
  void deallocate(T* start, size_t) { ::operator delete(start, std::align_val_t{64}); }
  bool operator==(const OnLines&) const { return true; }
  bool operator!=(const OnLines&) const { return false; }
};
template <class T>
using Aligned = std::vector<T, OnLines<T>>;

constexpr float kInfinity = std::numeric_limits<float>::infinity();

inline void require(bool condition, const char* message) {
  if (!condition) throw std::invalid_argument(message);
}

// Whether all the numbers lie from `low` up to `high`. With no early exit, the loop is vectorised.
template <class Number>
bool within(const Number* numbers, int64_t count, int64_t low, int64_t high) {
  Number least = std::numeric_limits<Number>::max(), most = std::numeric_limits<Number>::min();
  for (int64_t i = 0; i < count; i++) least = std::min(least, numbers[i]), most = std::max(most, numbers[i]);
  return !count || (low <= least && most < high);
}

constexpr int64_t divide_up(int64_t a, int64_t b) { return (a + b - 1) / b; }

// Hands each of the numbers below `count` to exactly one thread. It orders nothing, so a sanitizer sees every race.
class Tasks {
 public:
  explicit Tasks(int64_t count) : count_(count) {}
  bool next(int64_t& task) { return (task = next_.fetch_add(1, std::memory_order_relaxed)) < count_; }
  bool are_left() const { return next_.load(std::memory_order_relaxed) < count_; }
  void cancel() { next_.store(count_, std::memory_order_relaxed); }

 private:
  const int64_t count_;
  std::atomic<int64_t> next_{0};
};

// The threads of one call. Each that finds work left starts two more, so a full box, on which they start late, gets few.
// Nobody waits for one that has not begun: on such a box it would take longer to get a core than the work does.
class Helpers : public std::enable_shared_from_this<Helpers> {
 public:
  Helpers(int64_t most, const Tasks& tasks, std::function<void()> work) : most_(most), tasks_(tasks), work_(std::move(work)) {}

  // Returns once no thread is at work, and none ever will be.
  void lead() {
    add_two();
    work_();
    std::unique_lock lock(mutex_);
    is_over_ = true;
    idle_.wait(lock, [&] { return !working_; });
  }

 private:
  void add_two() {
    for (int i = 0; i < 2 && tasks_.are_left() && most_.fetch_sub(1, std::memory_order_relaxed) > 0; i++) add_one();
  }

  // It is born detached: glibc's pthread_detach reads the stack of a thread that may have ended and unmapped it.
  // A failure is ignored, since fewer threads give the same bytes.
  void add_one() {
    using Share = std::shared_ptr<Helpers>;
    const auto start = [](void* share) -> void* {
      (*std::unique_ptr<Share>(static_cast<Share*>(share)))->help();
      return nullptr;
    };
    pthread_t thread;
    pthread_attr_t detached;
    if (pthread_attr_init(&detached)) return;
    pthread_attr_setdetachstate(&detached, PTHREAD_CREATE_DETACHED);
    Share* const share = new (std::nothrow) Share(shared_from_this());
    if (share && pthread_create(&thread, &detached, start, share)) delete share;
    pthread_attr_destroy(&detached);
  }

  void help() {
    std::unique_lock lock(mutex_);
    if (is_over_ || !tasks_.are_left()) return;
    working_++;
    lock.unlock();
    add_two();
    work_();
    lock.lock();
    if (!--working_) idle_.notify_one();
  }

  std::atomic<int64_t> most_;
  const Tasks& tasks_;
  const std::function<void()> work_;
  std::mutex mutex_;
  std::condition_variable idle_;
  int working_ = 0;
  bool is_over_ = false;
};

// Runs worker(Tasks&) on up to `threads` threads. They work for one call only, so a fork is always safe.
template <class Worker>
void parallel(int64_t count, int threads, Worker worker) {
  Tasks tasks(count);
  std::exception_ptr failure;
  std::once_flag first_failure;
  auto run = [&] {
    try {
      worker(tasks);
    } catch (...) {
      std::call_once(first_failure, [&] { failure = std::current_exception(); });
      tasks.cancel();
    }
  };
  if (const int64_t helpers = std::min<int64_t>(threads, count) - 1; helpers > 0)
    std::make_shared<Helpers>(helpers, tasks, run)->lead();
  else
    run();
  if (failure) std::rethrow_exception(failure);
}

// Whether the VNNI loops multiply with AMX. It may change at any time, as it changes no result.
inline std::atomic<bool> uses_amx{false};

// Whether they take Winograd's product: see simd.h. Only tests change it, between calls, to run another maker's loops.
inline std::atomic<bool> pairs_words{false};

// Declaring one of these adds functions to the submodule of an instruction set: see MEDOID_BIND.
struct Binding {
  Binding(const char* instruction_set, void (*bind)(nb::module_&));
};

}  // namespace medoid
