// Local search on a sparse graph: a candidate replaces a pick whenever that lowers the total loss.
// Like FasterPAM (Schubert and Rousseeuw), one pass over a candidate's edges tries it against every pick.
#include "walk.h"

MEDOID_BEGIN

constexpr int kKnown = 3;
constexpr int64_t kRowsPerTask = 1 << 15;  // about what the cache holds

// A row's best picks, by slot. Spare places hold its loss with no pick, and a slot that is never given up.
// A row that has forgotten a pick only overstates its loss, so a swap gains at least what it seems to.
struct alignas(32) Row {
  typedef int32_t Four __attribute__((vector_size(16)));
  typedef float FourFloats __attribute__((vector_size(16)));
  float loss[kKnown], weight;
  int32_t slot[kKnown];
  float base;

  // Costs are integers, so that sums of them are exact in any order.
  int64_t cost(float at) const { return int64_t(double(at) * weight); }
  int64_t margin() const { return cost(loss[1]) - cost(loss[0]); }

  // With no branch, since where an offer lands cannot be foreseen.
  MEDOID_INLINE void learn(float offer, int32_t from) {
    Four* const halves = reinterpret_cast<Four*>(this);
    const auto is_worse = (offer < (FourFloats)halves[0]) & Four{-1, -1, -1, 0};
    const auto is_pushed = Four{0, is_worse[0], is_worse[1], 0};
    const auto put = [&](Four old, Four fresh) MEDOID_LAMBDA { return is_pushed ? Four{old[0], old[0], old[1], old[3]} : is_worse ? fresh : old; };
    halves[0] = put(halves[0], (Four)(offer - FourFloats{})), halves[1] = put(halves[1], from - Four{});
  }

  MEDOID_INLINE void forget(int32_t which, int32_t spare) {
    int place = std::find(slot, slot + kKnown, which) - slot;
    if (place == kKnown) return;
    for (; place < kKnown - 1; place++) loss[place] = loss[place + 1], slot[place] = slot[place + 1];
    loss[place] = base, slot[place] = spare;
  }
};

struct Move {
  int64_t gain;
  int32_t candidate, slot;
};

struct Search {
  const Graph graph;
  int32_t* picks;
  int32_t slots;
  Aligned<Row> rows;
  std::vector<int64_t> price;  // of giving up each slot's pick

  Walk walk() const { return Walk(graph, rows.size() * sizeof(Row)); }

  // Gives the slot to the candidate.
  void swap(int32_t slot, int32_t candidate, Walk& walk) {
    const Run both[] = {graph.run(picks[slot]), graph.run(picks[slot] = candidate)};
    walk(both, 2, [&](int64_t is_new, const int32_t* later) MEDOID_LAMBDA {
      for (int64_t i = 0, edge = both[is_new].begin; i < both[is_new].count; i++, edge++) {
        Row& row = rows[graph.row[edge]];
        __builtin_prefetch(&rows[later[i]], 1, 2);
        price[row.slot[0]] -= row.margin();
        is_new ? row.learn(graph.loss[edge], slot) : row.forget(slot, slots);
        price[row.slot[0]] += row.margin();
      }
      return true;
    });
  }

  // Rebuilds every row's list, as adding the picks in order of slot would. Each thread takes a range of rows.
  void refresh(const float* weight, const float* base, int threads) {
    const int64_t count = rows.size(), ranges = std::min<int64_t>(std::max(threads, 1), divide_up(count, kRowsPerTask));
    price.assign(slots + 1, 0);
    std::mutex adding;
    parallel(ranges, threads, [&](Tasks& tasks) {
      std::vector<int32_t> ours;
      for (int64_t task; tasks.next(task);) {
        const uint32_t low = count * task / ranges, high = count * (task + 1) / ranges;
        for (uint32_t i = low; i < high; i++) rows[i] = {{base[i], base[i], base[i]}, weight[i], {slots, slots, slots}, base[i]};
        for (int32_t slot = 0; slot < slots; slot++) {
          const Run run = graph.run(picks[slot]);
          const int32_t* to = graph.row + run.begin;
          ours.resize(std::max<size_t>(ours.size(), run.count));
          int32_t size = 0;
          for (int32_t i = 0; i < run.count; i++) ours[size] = i, size += to[i] - low < high - low;
          for (int32_t i = 0; i < size; i++) __builtin_prefetch(&rows[to[ours[i]]], 1, 2);
          for (int32_t i = 0; i < size; i++) rows[to[ours[i]]].learn(graph.loss[run.begin + ours[i]], slot);
        }
        std::vector<int64_t> part(slots + 1);
        for (uint32_t i = low; i < high; i++) part[rows[i].slot[0]] += rows[i].margin();
        const std::lock_guard<std::mutex> lock(adding);
        for (int32_t slot = 0; slot < slots; slot++) price[slot] += part[slot];
      }
    });
  }
};

// Finds a candidate's best move: against the picks whose rows it would take over, or else the cheapest.
struct Appraiser {
  const Search& search;
  std::vector<int64_t> refund;  // how much of each slot's price the candidate would save
  std::vector<int32_t> near, touched;

  explicit Appraiser(const Search& search) : search(search), refund(search.slots + 1) {}

  Move best_move(Run run, const int32_t* later, int32_t cheapest) {
    const int32_t count = run.count, candidate = run.candidate, *to = search.graph.row + run.begin;
    const float* offers = search.graph.loss + run.begin;
    const Row* rows = search.rows.data();
    if (int64_t(near.size()) < count) near.resize(count), touched.resize(count);
    // Without a branch, so that the loads of many rows overlap.
    int32_t useful = 0;
    for (int32_t i = 0; i < count; i++) {
      __builtin_prefetch(rows + later[i], 0, 2);
      near[useful] = i, useful += offers[i] < rows[to[i]].loss[1];
    }
    int64_t gain = 0;
    for (int32_t i = 0; i < useful; i++) {
      const Row& row = rows[to[near[i]]];
      const int64_t offer = row.cost(offers[near[i]]), best = row.cost(row.loss[0]), worse = std::max(offer, best);
      gain += worse - offer;
      refund[touched[i] = row.slot[0]] += row.cost(row.loss[1]) - worse;
    }
    Move best{gain - search.price[cheapest], candidate, cheapest};
    for (int32_t i = 0; i < useful; i++) {
      const int32_t slot = touched[i];
      const int64_t net = gain - search.price[slot] + refund[slot];
      if (refund[slot] && slot < search.slots && (net > best.gain || (net == best.gain && slot < best.slot)))
        best = {net, candidate, slot};
      refund[slot] = 0;
    }
    return best;
  }
};

// Improves `picks` in place. Weights are scaled so that their sum fits an int64.
// Each pass appraises every candidate in parallel, then makes the moves that still gain, best first.
void swap_picks(In<int64_t> begin, In<int64_t> end, In<int32_t> edge_row, In<float> edge_loss, In<float> weight,
                In<float> loss, Out<int32_t> picks, int passes, int threads) {
  const Graph graph(begin, end, edge_row, edge_loss, loss.size());
  const int32_t candidates = graph.candidates, slots = picks.size();
  require(loss.size() == weight.size(), "wrong shape");
  require(within(picks.data(), slots, 0, candidates), "a pick is no candidate");
  if (!slots) return;
  Search search{graph, picks.data(), slots, Aligned<Row>(loss.size()), {}};

  for (int pass = 0; pass < passes; pass++) {
    search.refresh(weight.data(), loss.data(), threads);
    // A heap of the slots, by minus the price that each had when it was last looked at, and minus its number.
    std::vector<std::pair<int64_t, int32_t>> by_price(slots);
    for (int32_t slot = 0; slot < slots; slot++) by_price[slot] = {-search.price[slot], -slot};
    std::make_heap(by_price.begin(), by_price.end());
    std::vector<bool> picked(candidates);
    for (int32_t slot = 0; slot < slots; slot++) picked.at(picks(slot)) = true;

    constexpr int32_t kChunk = 64;
    std::vector<Run> runs;
    for (int32_t i = 0; i < candidates; i++)
      if (!picked[i]) runs.push_back(graph.run(i));
    std::vector<Move> moves(runs.size());
    parallel(divide_up(runs.size(), kChunk), threads, [&](Tasks& tasks) {
      Appraiser appraiser(search);
      Walk walk = search.walk();
      for (int64_t task; tasks.next(task);)
        walk(&runs[task * kChunk], std::min<int64_t>(kChunk, runs.size() - task * kChunk), [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
          return moves[task * kChunk + i] = appraiser.best_move(runs[task * kChunk + i], later, -by_price[0].second), true;
        });
    });
    moves.erase(std::remove_if(moves.begin(), moves.end(), [](const Move& move) { return move.gain <= 0; }), moves.end());
    if (moves.empty()) return;
    std::stable_sort(moves.begin(), moves.end(), [](const Move& a, const Move& b) { return a.gain > b.gain; });

    Appraiser appraiser(search);
    for (size_t i = 0; i < moves.size(); i++) runs[i] = graph.run(moves[i].candidate);
    Walk hopes = search.walk(), swaps = search.walk();
    hopes(runs.data(), moves.size(), [&](int64_t i, const int32_t* later) MEDOID_LAMBDA {
      while (search.price[-by_price[0].second] > -by_price[0].first) {
        std::pop_heap(by_price.begin(), by_price.end());
        by_price.back().first = -search.price[-by_price.back().second];
        std::push_heap(by_price.begin(), by_price.end());
      }
      if (const Move move = appraiser.best_move(runs[i], later, -by_price[0].second); move.gain > 0)
        search.swap(move.slot, move.candidate, swaps);
      return true;
    });
  }
}

MEDOID_END

MEDOID_BIND(module) { module.def("swap_picks", swap_picks, ReleaseGil()); }
