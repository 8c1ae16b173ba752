// Going through the edges of many candidates. Both the edges and their rows lie all over memory.
#pragma once
#include "simd.h"

MEDOID_BEGIN

// A candidate's edges. It travels whole, which spares a look-up that would miss the cache.
struct Run {
  int64_t begin;
  int32_t count, candidate;
};

// Candidate c has the edges from begin[c] up to end[c], each to one of so many rows. Their order is free.
struct Graph {
  const int64_t *begin, *end;
  const int32_t* row;
  const float* loss;
  int32_t candidates;

  Graph(const In<int64_t>& first, const In<int64_t>& stop, const In<int32_t>& rows, const In<float>& losses, int64_t row_count)
      : begin(first.data()), end(stop.data()), row(rows.data()), loss(losses.data()), candidates(first.size()) {
    const int64_t edges = rows.size(), most = std::numeric_limits<int32_t>::max();
    require(stop.size() == first.size() && int64_t(first.size()) <= most && losses.size() == rows.size(), "wrong shape");
    require(within(row, edges, 0, row_count), "an edge leads to no row");
    for (int32_t i = 0; i < candidates; i++)
      require(0 <= begin[i] && begin[i] <= end[i] && end[i] <= edges && end[i] - begin[i] <= most, "wrong edges");
  }
  Run run(int32_t candidate) const { return {begin[candidate], int32_t(end[candidate] - begin[candidate]), candidate}; }
};

// Calls visit(place, later) for each of the runs, until it returns false. At its edge i, the visit should prefetch the
// row later[i], whose turn comes some edges on. A pass that only prefetches would leave memory idle half the time.
class Walk {
 public:
  Walk(const Graph& graph, size_t row_bytes) : graph_(graph), looks_ahead_(row_bytes > kCached) {}

  template <class Visit>
  MEDOID_INLINE void operator()(const Run* runs, int64_t count, Visit visit) {
    for (int64_t place = 0, fetched = 0, listed = 0, used = 0, size = 0; place < count; used += runs[place++].count) {
      for (; fetched < std::min(std::max(place, listed) + kRunsAhead, count); fetched++)
        MEDOID_UNROLL for (int32_t edge = 0; edge < 64; edge += 16) {
          const int64_t at = runs[fetched].begin + std::min(edge, runs[fetched].count);
          __builtin_prefetch(graph_.row + at), __builtin_prefetch(graph_.loss + at);
        }
      const int32_t* later = graph_.row + runs[place].begin;
      if (looks_ahead_) {
        const int64_t needed = runs[place].count + kRowsAhead;
        if (used > kKept) std::copy(&rows_[used], &rows_[size], &rows_[0]), size -= used, used = 0;
        for (; size < used + needed && listed < count; size += runs[listed++].count) {
          if (int64_t(rows_.size()) < size + runs[listed].count + kRowsAhead + 1) rows_.resize(2 * (size + runs[listed].count + kRowsAhead));
          std::copy_n(graph_.row + runs[listed].begin, runs[listed].count, &rows_[size]);
        }
        later = &rows_[used + kRowsAhead];
      }
      if (!visit(place, later)) return;
    }
  }

 private:
  static constexpr int64_t kRunsAhead = 16, kRowsAhead = 256, kKept = 2048;
  static constexpr size_t kCached = 1 << 21;
  const Graph graph_;
  const bool looks_ahead_;
  std::vector<int32_t> rows_;  // of the next runs, side by side
};

MEDOID_END
