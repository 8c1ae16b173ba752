// Lazy greedy on a sparse graph of candidates and the demand rows whose loss they would lower.
//
// Gains only fall, so an old gain is an upper bound. Each round takes the candidates whose bounds are near the
// highest, refreshes them in parallel, and runs lazy greedy on those still near it. The picks are those of
// plain greedy whatever the rounds and threads.
#include "simd.h"

MEDOID_BEGIN

constexpr double kNear = 0.9;
constexpr int64_t kEdgesPerThread = 1 << 16;

struct Entry {
  double gain;
  int32_t rank, candidate;
  bool operator<(const Entry& other) const { return gain < other.gain || (gain == other.gain && rank > other.rank); }
};

struct Row {
  float loss, weight;
};

// Picks until `picks` is full or nothing gains, and returns the count. Ties go to the lowest rank.
// A pick lowers each row's loss toward its offer, by `step` times the way there from the opening loss.
// A candidate's edge to its `own_row` is ignored, and its `bonus` is added to its gain.
int64_t lazy_greedy(In<int64_t> begin, In<int64_t> end, In<int32_t> edge_row, In<float> edge_loss, In<float> weight,
                    In<int32_t> own_row, In<double> bonus, In<int32_t> rank, float step, Out<float> loss,
                    Out<int32_t> owner, Out<int32_t> picks, Out<double> gains, int threads) {
  const size_t candidates = begin.size();
  require(end.size() == candidates && own_row.size() == candidates && bonus.size() == candidates &&
              rank.size() == candidates, "wrong candidates");
  require(loss.size() == weight.size() && owner.size() == weight.size(), "wrong demand");
  require(edge_loss.size() == edge_row.size() && gains.size() == picks.size(), "wrong shape");
  std::vector<Row> state(loss.size());
  for (size_t i = 0; i < state.size(); i++) state[i] = {loss(i), weight(i)};
  const int32_t* const to = edge_row.data();
  const float* const offer = edge_loss.data();
  const float* const opening = loss.data();
  Row* const rows = state.data();

  auto gain_of = [&, to, offer, rows](int32_t candidate) {
    double gain = 0;
    const int32_t own = own_row(candidate);
    for (int64_t edge = begin(candidate), stop = end(candidate); edge < stop; edge++) {
      const Row row = rows[to[edge]];
      if (to[edge] != own) gain += double(std::max(row.loss, offer[edge]) - offer[edge]) * row.weight;
    }
    return gain + bonus(candidate);
  };
  auto prefetch = [&](int32_t candidate) {
    for (int line = 0; line < 32; line += 16)
      __builtin_prefetch(to + begin(candidate) + line), __builtin_prefetch(offer + begin(candidate) + line);
  };
  auto take = [&, to, offer, rows, opening](int32_t candidate, int32_t place) {
    int32_t* const owners = owner.data();
    const int32_t own = own_row(candidate);
    for (int64_t edge = begin(candidate), stop = end(candidate); edge < stop; edge++) {
      float& now = rows[to[edge]].loss;
      if (!(offer[edge] < now) || to[edge] == own) continue;
      const float left = step < 1 ? (now - offer[edge]) - step * (opening[to[edge]] - offer[edge]) : 0;
      now = std::min(now, offer[edge] + std::max(left, 0.0f));
      owners[to[edge]] = place;
    }
  };

  std::vector<double> bound(candidates, kInfinity);
  std::vector<int32_t> near;
  std::vector<Entry> heap;
  size_t done = 0;
  while (done < picks.size()) {
    double highest = 0;
    for (double gain : bound) highest = std::max(highest, gain);
    if (highest == 0) break;
    const double bar = kNear * highest;
    int64_t edges = 0;
    near.clear();
    for (size_t i = 0; i < candidates; i++)
      if (bound[i] >= bar) near.push_back(i), edges += end(i) - begin(i);

    constexpr int64_t kChunk = 32;
    const int64_t count = near.size();
    parallel(divide_up(count, kChunk), std::min<int64_t>(threads, edges / kEdgesPerThread), [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t i = task * kChunk; i < std::min(count, (task + 1) * kChunk); i++) {
          prefetch(near[std::min(i + 2, count - 1)]);
          bound[near[i]] = gain_of(near[i]);
        }
    });

    heap.clear();
    for (int32_t candidate : near)
      if (bound[candidate] >= bar) heap.push_back({bound[candidate], rank(candidate), candidate});
    std::make_heap(heap.begin(), heap.end());
    while (done < picks.size() && !heap.empty()) {
      std::pop_heap(heap.begin(), heap.end());
      Entry entry = heap.back();
      heap.pop_back();
      if (!heap.empty()) prefetch(heap.front().candidate);
      bound[entry.candidate] = entry.gain = gain_of(entry.candidate);
      if (entry.gain < bar) continue;
      if (!heap.empty() && entry < heap.front()) {
        heap.push_back(entry);
        std::push_heap(heap.begin(), heap.end());
        continue;
      }
      take(entry.candidate, done);
      bound[entry.candidate] = 0;
      picks(done) = entry.candidate;
      gains(done++) = entry.gain;
    }
  }
  for (size_t i = 0; i < state.size(); i++) loss(i) = state[i].loss;
  return done;
}

MEDOID_END

MEDOID_BIND(module) { module.def("lazy_greedy", lazy_greedy, ReleaseGil()); }
