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

// Picks until `picks` is full or nothing gains, and returns the count. Ties go to the first candidate.
// Each power of two has 2 ** `fineness` shelves, and with 52 the picks are those of plain greedy.
// refresh(runs, count, gains, is_first) may run on any thread. try_each(runs, count, is_picked) takes those that are.
template <class Refresh, class TryEach>
int64_t by_shelves(std::vector<Run> near, int fineness, Out<int32_t>& picks, Out<double>& gains, int threads, Refresh refresh,
                   TryEach try_each) {
  require(gains.size() == picks.size(), "wrong shape");
  require(0 <= fineness && fineness <= 52, "wrong fineness");
  Shelves shelves(fineness);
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
      for (int64_t task; tasks.next(task);) refresh(near.data() + cuts[task], cuts[task + 1] - cuts[task], fresh.data() + cuts[task], !done);
    });

    tried.clear();
    for (int64_t i = 0; i < count; i++) fresh[i] >= bar ? tried.push_back({fresh[i], near[i]}) : shelves.put(near[i], fresh[i]);
    std::sort(tried.begin(), tried.end(), [](const auto& a, const auto& b) {
      return a.first != b.first ? a.first > b.first : a.second.candidate < b.second.candidate;
    });
    for (size_t i = 0; i < tried.size(); i++) near[i] = tried[i].second;
    try_each(near.data(), tried.size(), [&](Run run, double gain) MEDOID_LAMBDA {
      if (gain < bar || done == picks.size()) return shelves.put(run, gain), false;
      return picks(done) = run.candidate, gains(done++) = gain, true;
    });
  }
  return done;
}

// Nothing is picked that gains no more than `price`.
// A pick lowers each row's loss toward its offer, by `step` times the way there from the opening loss.
// `state` has each row's loss and weight.
int64_t lazy_greedy(In<int64_t> begin, In<int64_t> end, In<int32_t> edge_row, In<float> edge_loss, In<float> loss,
                    double price, float step, int fineness, Out<float, 2> state,
                    Out<int32_t> picks, Out<double> gains, int threads) {
  const Graph graph(begin, end, edge_row, edge_loss, loss.size());
  require(state.size() == 2 * loss.size(), "wrong shape");
  Row* const rows = reinterpret_cast<Row*>(state.data());
  std::vector<Run> all;
  all.reserve(graph.candidates);
  for (int32_t i = 0; i < graph.candidates; i++)
    if (end(i) > begin(i)) all.push_back(graph.run(i));

  Walk walk(graph, state.nbytes());
  size_t left = picks.size();
  const auto refresh = [&](const Run* runs, int64_t count, double* out, bool) MEDOID_LAMBDA {
    Walk(graph, state.nbytes())(runs, count, [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
      return out[i] = gain_of<false>(graph, rows, runs[i], later, price), true;
    });
  };
  const auto try_each = [&](const Run* runs, int64_t count, auto is_picked) MEDOID_LAMBDA {
    walk(runs, count, [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
      if (is_picked(runs[i], gain_of<true>(graph, rows, runs[i], later, price))) take(graph, rows, loss.data(), runs[i], step), left--;
      return left > 0;
    });
  };
  return by_shelves(std::move(all), fineness, picks, gains, threads, refresh, try_each);
}

// The edges of tree/edge_wire.py, as they travel. A level is the top 13 bits of a float32 gain.
static int64_t NR,NE; //DBG
struct Packed {
  const int64_t* starts;  // for each candidate and one more: of its edges, its wide steps and its wide levels
  const uint16_t* steps;
  const uint8_t* levels;
  const uint32_t *wide_steps, *wide_levels, *bases;
  uint16_t* best;  // each row's level so far
  uint32_t last_row;

  MEDOID_INLINE static float gain_at(uint32_t level) {
    float gain;
    return level <<= 19, std::memcpy(&gain, &level, 4), gain;
  }

  // The rows of a run, whose levels so far are fetched meanwhile. Wide steps are too common for a branch.
  MEDOID_INLINE void list(Run run, std::vector<uint32_t>& rows) const {
    if (int64_t(rows.size()) < run.count) rows.resize(2 * int64_t(run.count));
    const int64_t last = starts[3 * run.candidate + 4] - 1;
    int64_t wide = starts[3 * run.candidate + 1];
    uint32_t row = 0, *const out = rows.data();
    for (int64_t i = 0; i < run.count; i++) {
      const uint32_t step = steps[run.begin + i], is_wide = (step + 1) >> 16;
      row += step + ((wide_steps[std::min(wide, last)] - step) & -is_wide), wide += is_wide;
      __builtin_prefetch(best + (out[i] = std::min(row, last_row)), 0, 2);
    }
  }

  template <class Visit>
  MEDOID_INLINE void each_level(Run run, Visit visit) const {
    const uint32_t base = bases[run.candidate];
    int64_t wide = starts[3 * run.candidate + 2];
    for (int64_t i = 0; i < run.count; i++) {
      uint32_t level = levels[run.begin + i];
      if (__builtin_expect(level == 255, 0) && wide < starts[3 * run.candidate + 5]) level = wide_levels[wide++];
      visit(i, level + base);
    }
  }

  // Each run is listed one turn ahead.
  template <class IsPicked>
  MEDOID_INLINE void try_each(const Run* runs, int64_t count, IsPicked is_picked) const {
    std::vector<uint32_t> now, next;
    if (count) list(runs[0], next);
    for (int64_t place = 0; place < count; place++) {
      if (place + 8 < count) __builtin_prefetch(starts + 3 * runs[place + 8].candidate + 1), __builtin_prefetch(starts + 3 * runs[place + 8].candidate + 5), __builtin_prefetch(bases + runs[place + 8].candidate);
      if (place + 4 < count) {
        const Run later = runs[place + 4];
        for (int edge = 0; edge < std::min(later.count + 32, 256); edge += 32)
          __builtin_prefetch(steps + later.begin + edge), __builtin_prefetch(levels + later.begin + edge);
        MEDOID_UNROLL for (int wide = 0; wide < 48; wide += 16) __builtin_prefetch(wide_steps + starts[3 * later.candidate + 1] + wide);
        __builtin_prefetch(wide_levels + starts[3 * later.candidate + 2]);
      }
      NR++,NE+=runs[place].count; //DBG
      now.swap(next);
      if (place + 1 < count) list(runs[place + 1], next);
      const uint32_t* const rows = now.data();
      double gain = 0;
      each_level(runs[place], [&](int64_t i, uint32_t level) MEDOID_LAMBDA {
        gain += gain_at(level) - gain_at(std::min<uint32_t>(level, best[rows[i]]));
      });
      if (is_picked(runs[place], gain))
        each_level(runs[place], [&](int64_t i, uint32_t level) MEDOID_LAMBDA { best[rows[i]] = std::max<uint32_t>(level, best[rows[i]]); });
    }
  }
};

// As `lazy_greedy` on the widened edges, with a third of the bytes for each edge and a quarter for each row.
// Every candidate with edges has a wide step.
int64_t packed_greedy(In<int64_t, 2> starts, In<uint16_t> steps, In<uint32_t> wide_steps, In<uint8_t> levels, In<uint32_t> wide_levels,
                      In<uint32_t> bases, int fineness, Out<uint16_t> best, Out<int32_t> picks, Out<double> gains, int threads) {
  const int64_t count = bases.size(), sizes[] = {int64_t(steps.size()), int64_t(wide_steps.size()), int64_t(wide_levels.size())};
  require(starts.shape(1) == 3 && int64_t(starts.shape(0)) == count + 1 && levels.size() == steps.size(), "wrong shape");
  require(best.size() && count < 1 << 29, "wrong shape");
  std::vector<Run> all;
  for (int32_t i = 0; i < count; i++) {
    for (int j = 0; j < 3; j++) require(0 <= starts(i, j) && starts(i, j) <= starts(i + 1, j) && starts(i + 1, j) <= sizes[j], "wrong edges");
    const int64_t edges = starts(i + 1, 0) - starts(i, 0);
    require(edges < 1 << 30 && (!edges || starts(i, 1) < starts(i + 1, 1)), "wrong edges");
    if (edges) all.push_back({starts(i, 0), int32_t(edges), i});
  }
  printf("%ld %ld\n",NR,NE);NR=NE=0; //DBG
  const Packed packed{starts.data(),      steps.data(), levels.data(), wide_steps.data(),
                      wide_levels.data(), bases.data(), best.data(),   uint32_t(best.size() - 1)};
  const auto refresh = [&](const Run* runs, int64_t count, double* out, bool is_first) MEDOID_LAMBDA {
    if (!is_first) return packed.try_each(runs, count, [&](Run, double gain) MEDOID_LAMBDA { return *out++ = gain, false; });
    for (int64_t place = 0; place < count; place++) {
      double gain = 0;
      packed.each_level(runs[place], [&](int64_t, uint32_t level) MEDOID_LAMBDA { gain += Packed::gain_at(level); });
      out[place] = gain;
    }
  };
  const auto try_each = [&](const Run* runs, int64_t count, auto is_picked) MEDOID_LAMBDA { packed.try_each(runs, count, is_picked); };
  return by_shelves(std::move(all), fineness, picks, gains, threads, refresh, try_each);
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("lazy_greedy", lazy_greedy, ReleaseGil());
  module.def("packed_greedy", packed_greedy, ReleaseGil());
}
