// Lazy greedy on a sparse graph of candidates and the demand rows whose loss they would lower.
//
// Gains only fall, so an old gain is an upper bound. Each round takes the candidates on the highest shelf
// of bounds, and refreshes them in parallel. Those that stay are tried once each, best first, and picked if they
// still belong on the shelf. So no pick is more than a shelf short of the best, whatever the threads.
#include <map>

#include "simd.h"

MEDOID_BEGIN

constexpr int64_t kEdgesPerThread = 1 << 15, kFetched = 512;

// Candidates by the leading bits of their bounds.
class Shelves {
 public:
  explicit Shelves(int fineness) : dropped_(52 - fineness) {}

  void put(int32_t candidate, double bound) {
    if (!(bound > 0)) return;
    int64_t bits;
    std::memcpy(&bits, &bound, 8);
    const int64_t shelf = bits >> dropped_;
    auto& [known, list] = recent_[shelf % kRecent];
    if (!list || known != shelf) known = shelf, list = &lists_[shelf];
    list->push_back(candidate);
  }

  // Empties the highest shelf, and returns the least bound that belongs on it. Zero if there is none.
  double take_highest(std::vector<int32_t>& candidates) {
    if (lists_.empty()) return 0;
    const auto highest = std::prev(lists_.end());
    const int64_t bits = highest->first << dropped_;
    recent_[highest->first % kRecent] = {};
    candidates = std::move(highest->second);
    lists_.erase(highest);
    double least;
    std::memcpy(&least, &bits, 8);
    return least;
  }

 private:
  static constexpr int kRecent = 512;
  const int dropped_;
  std::map<int64_t, std::vector<int32_t>> lists_;
  std::pair<int64_t, std::vector<int32_t>*> recent_[kRecent] = {};  // spares most look-ups
};

struct Row {
  float loss, weight;
};

// Picks until `picks` is full or nothing gains more than `price`, and returns the count. Ties go to the first candidate.
// Each power of two has 2 ** `fineness` shelves, and with 52 the picks are those of plain greedy.
// A pick lowers each row's loss toward its offer, by `step` times the way there from the opening loss.
// Edges that can no longer gain are dropped from the graph as they are met. `state` has each row's loss and weight.
int64_t lazy_greedy(In<int64_t> begin, Out<int64_t> end, Out<int32_t> edge_row, Out<float> edge_loss, In<float> loss,
                    double price, float step, int fineness, Out<float, 2> state,
                    Out<int32_t> picks, Out<double> gains, int threads) {
  const size_t candidates = begin.size();
  require(end.size() == candidates, "wrong candidates");
  require(state.size() == 2 * loss.size() && edge_loss.size() == edge_row.size() && gains.size() == picks.size(), "wrong shape");
  require(0 <= fineness && fineness <= 52, "wrong fineness");
  require_graph(begin.data(), end.data(), candidates, edge_row.data(), edge_row.size(), loss.size());
  int32_t* const to = edge_row.data();
  float* const offer = edge_loss.data();
  const float* const opening = loss.data();
  Row* const rows = reinterpret_cast<Row*>(state.data());

  auto gain_of = [&](int32_t candidate) {
    // Copies, which the stores below cannot be thought to change.
    int32_t* const to = edge_row.data();
    float* const offer = edge_loss.data();
    const Row* const rows = reinterpret_cast<const Row*>(state.data());
    const int64_t stop = end(candidate);
    int64_t edge = begin(candidate), kept = edge;
    // The rows are fetched in a loop of their own. Among the stores, each miss would wait for the last.
    for (float now[kFetched]; edge < stop; edge += kFetched) {
      const int count = std::min(kFetched, stop - edge);
      for (int i = 0; i < count; i++) now[i] = rows[to[edge + i]].loss;
      for (int i = 0; i < count; i++) {
        const int32_t row = to[edge + i];
        const float offered = offer[edge + i];
        to[kept] = row, offer[kept] = offered;
        kept += offered < now[i];
      }
    }
    end(candidate) = kept;
    double gain = 0;
    for (edge = begin(candidate); edge < kept; edge++) gain += double(rows[to[edge]].loss - offer[edge]) * rows[to[edge]].weight;
    return gain > price ? gain : 0;
  };
  auto prefetch = [&](int32_t candidate) {
    for (int line = 0; line < 64 && begin(candidate) + line < end(candidate); line += 16)
      __builtin_prefetch(to + begin(candidate) + line), __builtin_prefetch(offer + begin(candidate) + line);
  };
  auto take = [&, to, offer, rows, opening](int32_t candidate) {
    for (int64_t edge = begin(candidate), stop = end(candidate); edge < stop; edge++) {
      float& now = rows[to[edge]].loss;
      const float left = step < 1 ? (now - offer[edge]) - step * (opening[to[edge]] - offer[edge]) : 0;
      now = std::min(now, offer[edge] + std::max(left, 0.0f));
    }
  };

  Shelves shelves(fineness);
  for (size_t i = 0; i < candidates; i++) shelves.put(i, kInfinity);
  std::vector<int32_t> near;
  std::vector<double> fresh;
  std::vector<std::pair<double, int32_t>> tried;
  size_t done = 0;
  for (double bar; done < picks.size() && (bar = shelves.take_highest(near)) > 0;) {
    constexpr int64_t kChunk = 64;
    const int64_t count = near.size();
    int64_t edges = 0;
    for (int64_t i = 0; i < count && edges < threads * kEdgesPerThread; i++) edges += end(near[i]) - begin(near[i]) + 1;
    fresh.resize(count);
    parallel(divide_up(count, kChunk), std::min<int64_t>(threads, edges / kEdgesPerThread), [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t i = task * kChunk, last = std::min(count, i + kChunk) - 1; i <= last; i++) {
          const int32_t later = near[std::min(i + 8, last)];
          __builtin_prefetch(&begin(later)), __builtin_prefetch(&end(later));
          prefetch(near[std::min(i + 3, last)]);
          fresh[i] = gain_of(near[i]);
        }
    });

    tried.clear();
    for (int64_t i = 0; i < count; i++) fresh[i] >= bar ? tried.push_back({-fresh[i], near[i]}) : shelves.put(near[i], fresh[i]);
    std::sort(tried.begin(), tried.end());
    for (size_t i = 0; i < tried.size() && done < picks.size(); i++) {
      const int32_t candidate = tried[i].second;
      prefetch(tried[std::min(i + 2, tried.size() - 1)].second);
      if (const double gain = gain_of(candidate); gain < bar)
        shelves.put(candidate, gain);
      else
        take(candidate), picks(done) = candidate, gains(done++) = gain;
    }
  }
  return done;
}

MEDOID_END

MEDOID_BIND(module) { module.def("lazy_greedy", lazy_greedy, ReleaseGil()); }
