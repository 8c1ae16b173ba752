// Lazy greedy on a sparse graph of candidates and the demand rows whose loss they would lower.
//
// Gains only fall, so an old gain is an upper bound. Each round takes the candidates on the highest shelf
// of bounds, refreshes them in parallel, and runs lazy greedy on those that stay. The picks are those of
// plain greedy whatever the rounds and threads. In haste, those that stay are instead tried once each, best
// first, and picked if they still belong on the shelf: no pick is then more than a sixteenth short of the best.
#include "simd.h"

// Outside the instruction sets, or the library's heap could not inline the comparison.
namespace {
struct Entry {
  double gain;
  int32_t rank, candidate;
  bool operator<(const Entry& other) const { return gain < other.gain || (gain == other.gain && rank > other.rank); }
};
}  // namespace

MEDOID_BEGIN

constexpr int64_t kEdgesPerThread = 1 << 15, kFetched = 512;

// Candidates by the leading bits of their bounds: sixteen shelves for each power of two.
class Shelves {
 public:
  void put(int32_t candidate, double bound) {
    if (!(bound > 0)) return;
    int64_t bits;
    std::memcpy(&bits, &bound, 8);
    uint16_t& list = list_of_[bits >> kDropped];
    if (!list) list = lists_.size(), lists_.emplace_back();
    lists_[list].push_back(candidate);
  }

  // Empties the highest shelf that holds any, and returns the least bound that belongs on it.
  double take_highest(std::vector<int32_t>& candidates) {
    while (shelf_ && lists_[list_of_[shelf_]].empty()) shelf_--;
    candidates = std::move(lists_[list_of_[shelf_]]);
    const int64_t bits = shelf_ << kDropped;
    double least;
    std::memcpy(&least, &bits, 8);
    return least;
  }

 private:
  static constexpr int kDropped = 48;
  static constexpr int64_t kTop = (int64_t{1} << (63 - kDropped)) - 1;
  std::vector<uint16_t> list_of_ = std::vector<uint16_t>(kTop + 1);  // few shelves are ever used
  std::vector<std::vector<int32_t>> lists_{1};
  int64_t shelf_ = kTop;
};

struct Row {
  float loss, weight;
};

// Picks until `picks` is full or nothing gains, and returns the count. Ties go to the lowest rank.
// A pick lowers each row's loss toward its offer, by `step` times the way there from the opening loss.
// A candidate's edge to its `own_row` is ignored, and its `bonus` is added to its gain.
// With `consume`, edges that can no longer gain are dropped from the graph as they are met.
// `state` has each row's loss and weight. `owner` may be empty, which saves a cache miss for each edge.
int64_t lazy_greedy(In<int64_t> begin, Out<int64_t> end, Out<int32_t> edge_row, Out<float> edge_loss, In<float> loss,
                    In<int32_t> own_row, In<double> bonus, In<int32_t> rank, float step, bool consume, bool hasty,
                    Out<float, 2> state, Out<int32_t> owner, Out<int32_t> picks, Out<double> gains, int threads) {
  const size_t candidates = begin.size();
  require(end.size() == candidates && own_row.size() == candidates && bonus.size() == candidates &&
              rank.size() == candidates, "wrong candidates");
  require(state.size() == 2 * loss.size() && (owner.size() == loss.size() || !owner.size()), "wrong demand");
  require(edge_loss.size() == edge_row.size() && gains.size() == picks.size(), "wrong shape");
  int32_t* const to = edge_row.data();
  float* const offer = edge_loss.data();
  const float* const opening = loss.data();
  Row* const rows = reinterpret_cast<Row*>(state.data());

  auto gain_of = [&](int32_t candidate) {
    // Copies, which the stores below cannot be thought to change.
    int32_t* const to = edge_row.data();
    float* const offer = edge_loss.data();
    const Row* const rows = reinterpret_cast<const Row*>(state.data());
    double gain = 0;
    const int32_t own = own_row(candidate);
    int64_t edge = begin(candidate), kept = edge;
    const int64_t stop = end(candidate);
    if (consume) {
      // The rows are fetched in a loop of their own. Among the stores, each miss would wait for the last.
      for (float now[kFetched]; edge < stop; edge += kFetched) {
        const int count = std::min(kFetched, stop - edge);
        for (int i = 0; i < count; i++) now[i] = rows[to[edge + i]].loss;
        for (int i = 0; i < count; i++) {
          const int32_t row = to[edge + i];
          const float offered = offer[edge + i];
          to[kept] = row, offer[kept] = offered;
          kept += (offered < now[i]) & (row != own);
        }
      }
      end(candidate) = kept;
      for (edge = begin(candidate); edge < kept; edge++)
        gain += double(rows[to[edge]].loss - offer[edge]) * rows[to[edge]].weight;
    } else {
      for (; edge < stop; edge++) {
        const Row& row = rows[to[edge]];
        const float now = row.loss, offered = offer[edge];
        if (to[edge] != own) gain += double((now > offered ? now : offered) - offered) * row.weight;
      }
    }
    return gain + bonus(candidate);
  };
  auto prefetch = [&](int32_t candidate) {
    for (int line = 0; line < 64 && begin(candidate) + line < end(candidate); line += 16)
      __builtin_prefetch(to + begin(candidate) + line), __builtin_prefetch(offer + begin(candidate) + line);
  };
  auto take = [&, to, offer, rows, opening](int32_t candidate, double gain, int32_t place) {
    int32_t* const owners = owner.size() ? owner.data() : nullptr;
    const int32_t own = own_row(candidate);
    for (int64_t edge = begin(candidate), stop = end(candidate); edge < stop; edge++) {
      float& now = rows[to[edge]].loss;
      if (!(offer[edge] < now) || to[edge] == own) continue;
      const float left = step < 1 ? (now - offer[edge]) - step * (opening[to[edge]] - offer[edge]) : 0;
      now = std::min(now, offer[edge] + std::max(left, 0.0f));
      if (owners) owners[to[edge]] = place;
    }
    picks(place) = candidate, gains(place) = gain;
  };

  Shelves shelves;
  for (size_t i = 0; i < candidates; i++) shelves.put(i, kInfinity);
  std::vector<int32_t> near;
  std::vector<double> fresh;
  std::vector<Entry> heap;
  size_t done = 0;
  while (done < picks.size()) {
    const double bar = shelves.take_highest(near);
    if (near.empty()) break;
    fresh.resize(near.size());
    int64_t edges = 0;
    for (size_t i = 0; i < near.size() && edges < threads * kEdgesPerThread; i++) edges += end(near[i]) - begin(near[i]) + 1;

    constexpr int64_t kChunk = 32;
    const int64_t count = near.size();
    parallel(divide_up(count, kChunk), std::min<int64_t>(threads, edges / kEdgesPerThread), [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t i = task * kChunk; i < std::min(count, (task + 1) * kChunk); i++) {
          const int32_t later = near[std::min(i + 8, count - 1)];
          __builtin_prefetch(&begin(later)), __builtin_prefetch(&end(later));
          __builtin_prefetch(&own_row(later)), __builtin_prefetch(&bonus(later));
          prefetch(near[std::min(i + 3, count - 1)]);
          fresh[i] = gain_of(near[i]);
        }
    });

    heap.clear();
    for (int64_t i = 0; i < count; i++)
      if (fresh[i] >= bar)
        heap.push_back({fresh[i], rank(near[i]), near[i]});
      else
        shelves.put(near[i], fresh[i]);
    if (hasty) {
      std::sort(heap.rbegin(), heap.rend());
      for (size_t i = 0; i < heap.size() && done < picks.size(); i++) {
        prefetch(heap[std::min(i + 2, heap.size() - 1)].candidate);
        const double gain = gain_of(heap[i].candidate);
        gain < bar ? shelves.put(heap[i].candidate, gain) : take(heap[i].candidate, gain, done++);
      }
      continue;
    }
    std::make_heap(heap.begin(), heap.end());
    while (done < picks.size() && !heap.empty()) {
      std::pop_heap(heap.begin(), heap.end());
      Entry entry = heap.back();
      heap.pop_back();
      for (size_t next = 0; next < std::min<size_t>(heap.size(), 3); next++) prefetch(heap[next].candidate);
      entry.gain = gain_of(entry.candidate);
      if (entry.gain < bar) {
        shelves.put(entry.candidate, entry.gain);
      } else if (!heap.empty() && entry < heap.front()) {
        heap.push_back(entry);
        std::push_heap(heap.begin(), heap.end());
      } else {
        take(entry.candidate, entry.gain, done++);
      }
    }
  }
  return done;
}

MEDOID_END

MEDOID_BIND(module) { module.def("lazy_greedy", lazy_greedy, ReleaseGil()); }
