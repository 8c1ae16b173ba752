// Local search on a sparse graph: a candidate replaces a pick whenever that lowers the total loss.
// Like FasterPAM (Schubert and Rousseeuw), one pass over a candidate's edges tries it against every pick.
#include "simd.h"

MEDOID_BEGIN

constexpr int kKnown = 3;
constexpr int64_t kAhead = 12;          // edges by which a prefetch leads
constexpr int64_t kRowsPerTask = 1 << 15;  // about what the cache holds

// A row's best picks, by slot. Spare places hold its loss with no pick, and a slot that is never given up.
// A row that has forgotten a pick only overstates its loss, so a swap gains at least what it seems to.
struct alignas(32) Row {
  float loss[kKnown];
  int32_t slot[kKnown];
  float weight, base;

  // Costs are integers, so that sums of them are exact in any order.
  int64_t cost(float at) const { return int64_t(double(at) * weight); }
  int64_t margin() const { return cost(loss[1]) - cost(loss[0]); }

  void learn(float offer, int32_t from) {
    int place = kKnown - 1;
    for (; place && offer < loss[place - 1]; place--) loss[place] = loss[place - 1], slot[place] = slot[place - 1];
    loss[place] = offer, slot[place] = from;
  }
};

struct Move {
  int64_t gain;
  int32_t candidate, slot;
};

struct Search {
  const int64_t *begin, *end;
  const int32_t* edge_row;
  const float* edge_loss;
  int32_t* picks;
  int32_t slots;
  std::vector<Row> rows;
  std::vector<int64_t> price;  // of giving up each slot's pick

  void add(int32_t slot) {
    for (int64_t edge = begin[picks[slot]], stop = end[picks[slot]]; edge < stop; edge++) {
      Row& row = rows[edge_row[edge]];
      __builtin_prefetch(&rows[edge_row[std::min(edge + kAhead, stop - 1)]]);
      if (!(edge_loss[edge] < row.loss[kKnown - 1])) continue;
      price[row.slot[0]] -= row.margin();
      row.learn(edge_loss[edge], slot);
      price[row.slot[0]] += row.margin();
    }
  }

  void remove(int32_t slot) {
    for (int64_t edge = begin[picks[slot]], stop = end[picks[slot]]; edge < stop; edge++) {
      Row& row = rows[edge_row[edge]];
      __builtin_prefetch(&rows[edge_row[std::min(edge + kAhead, stop - 1)]]);
      int place = std::find(row.slot, row.slot + kKnown, slot) - row.slot;
      if (place == kKnown) continue;
      price[row.slot[0]] -= row.margin();
      for (; place < kKnown - 1; place++) row.loss[place] = row.loss[place + 1], row.slot[place] = row.slot[place + 1];
      row.loss[place] = row.base, row.slot[place] = slots;
      price[row.slot[0]] += row.margin();
    }
  }

  // Rebuilds every row's list, as adding the picks in order of slot would. Each thread takes a range of rows.
  void refresh(const float* weight, const float* base, int threads) {
    const int64_t count = rows.size(), ranges = std::min<int64_t>(std::max(threads, 1), divide_up(count, kRowsPerTask));
    price.assign(slots + 1, 0);
    std::mutex adding;
    parallel(ranges, threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);) {
        const int32_t low = count * task / ranges, high = count * (task + 1) / ranges;
        for (int32_t i = low; i < high; i++) rows[i] = {{base[i], base[i], base[i]}, {slots, slots, slots}, weight[i], base[i]};
        for (int32_t slot = 0; slot < slots; slot++) {
          const int64_t stop = end[picks[slot]];
          for (int64_t edge = begin[picks[slot]]; edge < stop; edge++) {
            if (edge_row[edge] < low || edge_row[edge] >= high) continue;
            __builtin_prefetch(&rows[std::clamp(edge_row[std::min(edge + kAhead, stop - 1)], low, high - 1)]);
            Row& row = rows[edge_row[edge]];
            if (edge_loss[edge] < row.loss[kKnown - 1]) row.learn(edge_loss[edge], slot);
          }
        }
        std::vector<int64_t> part(slots + 1);
        for (int32_t i = low; i < high; i++) part[rows[i].slot[0]] += rows[i].margin();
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

  Move best_move(int32_t candidate, int32_t cheapest) {
    const int64_t first = search.begin[candidate];
    const int32_t count = search.end[candidate] - first, *to = search.edge_row + first;
    const float* offers = search.edge_loss + first;
    const Row* rows = search.rows.data();
    if (int64_t(near.size()) < count) near.resize(count), touched.resize(count);
    // Without a branch, so that the loads of many rows overlap.
    int32_t useful = 0;
    for (int32_t i = 0; i < count; i++) near[useful] = i, useful += offers[i] < rows[to[i]].loss[1];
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
  require(end.size() == begin.size() && edge_loss.size() == edge_row.size() && loss.size() == weight.size(), "wrong shape");
  const int32_t candidates = begin.size(), slots = picks.size();
  require_graph(begin.data(), end.data(), candidates, edge_row.data(), edge_row.size(), loss.size());
  require(within(picks.data(), slots, 0, candidates), "a pick is no candidate");
  if (!slots) return;
  Search search{begin.data(), end.data(), edge_row.data(), edge_loss.data(), picks.data(), slots, std::vector<Row>(loss.size()), {}};

  for (int pass = 0; pass < passes; pass++) {
    search.refresh(weight.data(), loss.data(), threads);
    const std::vector<int64_t> opening = search.price;
    std::vector<int32_t> by_price(slots);
    for (int32_t slot = 0; slot < slots; slot++) by_price[slot] = slot;
    std::stable_sort(by_price.begin(), by_price.end(), [&](int32_t a, int32_t b) { return opening[a] < opening[b]; });
    std::vector<bool> picked(candidates), swapped(slots);
    for (int32_t slot = 0; slot < slots; slot++) picked.at(picks(slot)) = true;

    constexpr int32_t kChunk = 64;
    std::vector<Move> moves(candidates);
    parallel(divide_up(candidates, kChunk), threads, [&](Tasks& tasks) {
      Appraiser appraiser(search);
      for (int64_t task; tasks.next(task);)
        for (int32_t i = task * kChunk; i < std::min<int64_t>(candidates, (task + 1) * kChunk); i++)
          if (!picked[i]) moves[i] = appraiser.best_move(i, by_price[0]);
    });
    moves.erase(std::remove_if(moves.begin(), moves.end(), [](const Move& move) { return move.gain <= 0; }), moves.end());
    if (moves.empty()) return;
    std::stable_sort(moves.begin(), moves.end(), [](const Move& a, const Move& b) { return a.gain > b.gain; });

    Appraiser appraiser(search);
    auto cheapest = by_price.begin();
    for (const Move& hope : moves) {
      while (cheapest + 1 < by_price.end() && (swapped[*cheapest] || search.price[*cheapest] > opening[*cheapest])) cheapest++;
      const Move move = appraiser.best_move(hope.candidate, *cheapest);
      if (move.gain <= 0) continue;
      search.remove(move.slot);
      picks(move.slot) = move.candidate;
      search.add(move.slot);
      swapped[move.slot] = true;
    }
  }
}

MEDOID_END

MEDOID_BIND(module) { module.def("swap_picks", swap_picks, ReleaseGil()); }
