// Lazy greedy on a sparse graph of candidates and the demand rows whose loss they would lower.
#include "simd.h"

MEDOID_BEGIN

struct Entry {
  double gain;
  int32_t rank, candidate;
  bool beats(const Entry& other) const { return gain > other.gain || (gain == other.gain && rank < other.rank); }
};

// Moves heap[at] down to its place in a four-way heap, whose siblings lie side by side in memory.
void sink(std::vector<Entry>& heap, size_t at) {
  const Entry entry = heap[at];
  for (size_t child; (child = 4 * at + 1) < heap.size();) {
    size_t best = child;
    for (size_t i = child + 1; i < std::min(child + 4, heap.size()); i++) best = heap[i].beats(heap[best]) ? i : best;
    if (!heap[best].beats(entry)) break;
    heap[at] = heap[best];
    at = best;
  }
  heap[at] = entry;
}

struct Row {
  float loss, weight;
};

// Picks until `picks` is full or nothing gains, and returns the count. A pick takes each of its rows the share
// `step` of the way down to its own loss. Ties go to the lowest rank.
// A candidate's edge to its `own_row` is ignored, and its `bonus` is added to its gain.
int64_t lazy_greedy(In<int64_t> begin, In<int64_t> end, In<int32_t> edge_row, In<float> edge_loss, In<float> weight,
                    In<int32_t> own_row, In<double> bonus, In<int32_t> rank, float step, Out<float> loss, Out<int32_t> owner,
                    Out<int32_t> picks, Out<double> gains, int threads) {
  const int64_t candidates = begin.size();
  require(end.size() == begin.size() && bonus.size() == begin.size() && rank.size() == begin.size() &&
              own_row.size() == begin.size(), "wrong candidates");
  require(loss.size() == weight.size() && owner.size() == weight.size(), "wrong demand");
  require(edge_loss.size() == edge_row.size() && gains.size() == picks.size(), "wrong shape");
  std::vector<Row> state(loss.size());
  for (size_t i = 0; i < state.size(); i++) state[i] = {loss(i), weight(i)};
  const int32_t* const to = edge_row.data();
  const float* const offer = edge_loss.data();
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

  constexpr int64_t kChunk = 512;
  std::vector<Entry> heap(candidates);
  parallel(divide_up(candidates, kChunk), threads, [&](Tasks& tasks) {
    for (int64_t task; tasks.next(task);)
      for (int32_t i = task * kChunk; i < std::min(candidates, (task + 1) * kChunk); i++) heap[i] = {gain_of(i), rank(i), i};
  });
  for (int64_t i = divide_up(candidates, 4) - 1; i >= 0; i--) sink(heap, i);

  size_t done = 0;
  while (done < picks.size() && !heap.empty() && heap[0].gain > 0) {
    const int32_t candidate = heap[0].candidate;
    heap[0].gain = gain_of(candidate);
    sink(heap, 0);
    if (heap[0].candidate != candidate || heap[0].gain <= 0) continue;
    for (int64_t edge = begin(candidate); edge < end(candidate); edge++) {
      float& now = rows[to[edge]].loss;
      if (!(offer[edge] < now) || to[edge] == own_row(candidate)) continue;
      now = std::min(now, offer[edge] + (1 - step) * (now - offer[edge]));
      owner(to[edge]) = done;
    }
    picks(done) = candidate;
    gains(done++) = heap[0].gain;
    heap[0] = heap.back();
    heap.pop_back();
    if (!heap.empty()) sink(heap, 0);
  }
  for (size_t i = 0; i < state.size(); i++) loss(i) = state[i].loss;
  return done;
}

MEDOID_END

MEDOID_BIND(module) { module.def("lazy_greedy", lazy_greedy, ReleaseGil()); }
