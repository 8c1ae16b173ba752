// Lazy greedy on a sparse graph of candidates and the demand rows whose loss they would lower.
//
// Gains only fall, so an old gain is an upper bound. Each round takes the candidates on the highest shelf
// of bounds, and refreshes them in parallel. Those that stay are tried once each, best first, and picked if they
// still belong on the shelf. So no pick is more than a shelf short of the best, whatever the threads.
#include <map>

#include "walk.h"

MEDOID_BEGIN

constexpr int64_t kEdgesPerTask = 1 << 14, kTasksPerThread = 4;

// Candidates by the leading bits of their bounds.
class Shelves {
 public:
  explicit Shelves(int fineness) : dropped_(52 - fineness) {}

  void put(Run run, double bound) {
    if (!(bound > 0)) return;
    int64_t bits;
    std::memcpy(&bits, &bound, 8);
    const int64_t shelf = bits >> dropped_;
    auto& [known, list] = recent_[shelf % kRecent];
    if (!list || known != shelf) known = shelf, list = &lists_[shelf];
    list->push_back(run);
  }

  // Empties the highest shelf, and returns the least bound that belongs on it. Zero if there is none.
  double take_highest(std::vector<Run>& runs) {
    if (lists_.empty()) return 0;
    const auto highest = std::prev(lists_.end());
    const int64_t bits = highest->first << dropped_;
    recent_[highest->first % kRecent] = {};
    runs = std::move(highest->second);
    lists_.erase(highest);
    double least;
    std::memcpy(&least, &bits, 8);
    return least;
  }

 private:
  static constexpr int kRecent = 512;
  const int dropped_;
  std::map<int64_t, std::vector<Run>> lists_;
  std::pair<int64_t, std::vector<Run>*> recent_[kRecent] = {};  // spares most look-ups
};

struct Row {
  float loss, weight;
};

// A row that may be written is fetched for that, since other cores hold copies of it.
template <bool MayTake>
MEDOID_INLINE double gain_of(const Graph& graph, const Row* rows, Run run, const int32_t* later, double price) {
  const int32_t* to = graph.row + run.begin;
  const float* offer = graph.loss + run.begin;
  double gain = 0;
  int64_t i = 0;
#if defined(MEDOID_TARGET)
  for (; i + 4 <= run.count; i += 4) {  // four terms at once, and still added in order
    MEDOID_UNROLL for (int j = 0; j < 4; j++) __builtin_prefetch(rows + later[i + j], MayTake, 2);
    const auto two = [&](int j) MEDOID_LAMBDA {
      return _mm_loadh_pi((__m128)_mm_loadu_si64(rows + to[i + j]), reinterpret_cast<const __m64*>(rows + to[i + j + 1]));
    };
    const __m128 a = two(0), b = two(2), less = _mm_shuffle_ps(a, b, 0x88) - _mm_loadu_ps(offer + i);
    const __m256d terms = _mm256_cvtps_pd(_mm_max_ps(less + less, __m128{})) * _mm256_cvtps_pd(_mm_shuffle_ps(a, b, 0xdd));
    gain = gain + terms[0] + terms[1] + terms[2] + terms[3];
  }
#endif
  for (; i < run.count; i++) {
    __builtin_prefetch(rows + later[i], MayTake, 2);
    const float less = rows[to[i]].loss - offer[i];
    gain += double(less + std::abs(less)) * rows[to[i]].weight;  // twice the greater of that and 0, with no branch
  }
  return gain / 2 > price ? gain / 2 : 0;
}

MEDOID_INLINE void take(const Graph& graph, Row* rows, const float* opening, Run run, float step) {
  for (int64_t edge = run.begin; edge < run.begin + run.count; edge++) {
    const float offer = graph.loss[edge];
    float& now = rows[graph.row[edge]].loss;
    const float left = step < 1 ? (now - offer) - step * (opening[graph.row[edge]] - offer) : 0;
    now = std::min(now, offer + (left + std::abs(left)) / 2);
  }
}

// Picks until `picks` is full or nothing gains more than `price`, and returns the count. Ties go to the first candidate.
// Each power of two has 2 ** `fineness` shelves, and with 52 the picks are those of plain greedy.
// A pick lowers each row's loss toward its offer, by `step` times the way there from the opening loss.
// `state` has each row's loss and weight.
int64_t lazy_greedy(In<int64_t> begin, In<int64_t> end, In<int32_t> edge_row, In<float> edge_loss, In<float> loss,
                    double price, float step, int fineness, Out<float, 2> state,
                    Out<int32_t> picks, Out<double> gains, int threads) {
  const Graph graph(begin, end, edge_row, edge_loss, loss.size());
  require(state.size() == 2 * loss.size() && gains.size() == picks.size(), "wrong shape");
  require(0 <= fineness && fineness <= 52, "wrong fineness");
  Row* const rows = reinterpret_cast<Row*>(state.data());

  Shelves shelves(fineness);
  Walk walk(graph, state.nbytes());
  std::vector<Run> near;
  near.reserve(graph.candidates);
  for (int32_t i = 0; i < graph.candidates; i++)
    if (end(i) > begin(i)) near.push_back(graph.run(i));
  std::vector<double> fresh;
  std::vector<int64_t> cuts;
  std::vector<std::pair<double, Run>> tried;
  size_t done = 0;
  for (double bar = kInfinity; done < picks.size() && bar > 0; bar = shelves.take_highest(near)) {
    const int64_t count = near.size();
    cuts.assign(1, 0), fresh.resize(count);
    for (int64_t i = 0, size = 0; threads > 1 && i < count; i++)
      if ((size += near[i].count + 4) >= kEdgesPerTask) cuts.push_back(i + 1), size = 0;
    cuts.push_back(count);
    parallel(cuts.size() - 1, std::min<int64_t>(threads, cuts.size() / kTasksPerThread), [&](Tasks& tasks) {
      Walk own(graph, state.nbytes());
      for (int64_t task; tasks.next(task);) {
        const Run* const runs = near.data() + cuts[task];
        double* const out = fresh.data() + cuts[task];
        own(runs, cuts[task + 1] - cuts[task], [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
          return out[i] = gain_of<false>(graph, rows, runs[i], later, price), true;
        });
      }
    });

    tried.clear();
    for (int64_t i = 0; i < count; i++) fresh[i] >= bar ? tried.push_back({fresh[i], near[i]}) : shelves.put(near[i], fresh[i]);
    std::sort(tried.begin(), tried.end(), [](const auto& a, const auto& b) {
      return a.first != b.first ? a.first > b.first : a.second.candidate < b.second.candidate;
    });
    for (size_t i = 0; i < tried.size(); i++) near[i] = tried[i].second;
    walk(near.data(), tried.size(), [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
      if (const double gain = gain_of<true>(graph, rows, near[i], later, price); gain < bar)
        shelves.put(near[i], gain);
      else
        take(graph, rows, loss.data(), near[i], step), picks(done) = near[i].candidate, gains(done++) = gain;
      return done < picks.size();
    });
  }
  return done;
}

MEDOID_END

MEDOID_BIND(module) { module.def("lazy_greedy", lazy_greedy, ReleaseGil()); }
