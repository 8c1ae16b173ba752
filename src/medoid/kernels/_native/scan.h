// Every pair of a point and a site, and what searches keep of them.
#pragma once
#include "tile.h"

MEDOID_BEGIN

// Strips to hold at once. A long panel does not fit the first cache, so each of its blocks meets them all while it is there.
template <class Code>
int strips_at_once(const Codes<Code>& sites) {
  return sites.width * sizeof(PartOf<Code>) <= kSpan ? 1 : std::clamp<int64_t>(divide_up(sites.rows, kStrip), 1, 16);
}

// Shows a Search the tiles of a panel and some sites, which each lane meets in order. `fetch` is called before each tile,
// and `at_line` within it.
template <class Search, class Code, class Fetch, class AtLine>
MEDOID_INLINE void each_tile(const Panel<Code>& panel, Strip<Code>& strip, int64_t site, int64_t end, Search& search,
                             Fetch fetch, AtLine at_line) {
  for (int held; site < end; site += held * kStrip) {
    held = std::min<int64_t>(strip.count, divide_up(end - site, kStrip));
    for (int i = 0; i < held; i++) strip.turn_to(i), strip.fill(site + i * kStrip, end);
    for (int first = 0; first < panel.rows; first += kBlock)
      for (int i = 0; i < held; i++) {
        Floats distance[kStrip][2];
        fetch(), strip.turn_to(i);
        distance_tile(panel, first, strip, distance, at_line);
        search.see(first, site + i * kStrip, distance);
      }
  }
}

// Streams some sites past a panel of points. A Search sees every tile, in order of site.
// The `coming` points, which the next panel will take, are fetched meanwhile.
template <class Search, class Code, class Rows>
MEDOID_INLINE void stream(const Panel<Code>& panel, Strip<Code>& strip, int64_t site, int64_t end, Search& search,
                          Rows next, int64_t coming) {
  const int64_t bytes = panel.codes.width * sizeof(Code);
  const int64_t at_once = divide_up(coming, divide_up(end - site + 1, kStrip) * divide_up(panel.rows, kBlock));
  int64_t fetched = 0;
  const auto fetch = [&]() MEDOID_LAMBDA {
    for (const int64_t stop = std::min(fetched + at_once, coming); fetched < stop; fetched++) {
      const char* const row = reinterpret_cast<const char*>(panel.codes.row(next[fetched]));
      for (int64_t byte = 0; byte < bytes; byte += 64) __builtin_prefetch(row + byte, 0, 2);
      __builtin_prefetch(row + bytes - 1, 0, 2);
    }
  };
  each_tile(panel, strip, site, end, search, fetch, [](int64_t) {});
}

// All sites, past each panel of the points.
template <class Search, class Code, class... Outputs>
void scan(const Codes<Code>& points, const Codes<Code>& sites, int threads, Outputs... outputs) {
  require(points.width == sites.width, "points and sites differ in width");
  const int64_t size = panel_rows(points.rows, threads);
  parallel(divide_up(points.rows, size), threads, [&](Tasks& tasks) {
    Panel<Code> panel(points);
    Strip<Code> strip(sites, strips_at_once(sites));
    Search search(sites.rows, outputs...);
    for (int64_t task; tasks.next(task);) {
      panel.fill(From{task * size}, std::min(size, points.rows - task * size));
      search.start(task * size, panel.rows);
      stream(panel, strip, 0, sites.rows, search, From{(task + 1) * size}, std::clamp<int64_t>(points.rows - (task + 1) * size, 0, size));
      search.finish(task * size, panel.rows);
    }
  });
}

MEDOID_INLINE Floats least(const Floats (&distance)[kStrip][2], int half) {
  Floats low = distance[0][half];
  MEDOID_UNROLL for (int i = 1; i < kStrip; i++) low = lesser(low, distance[i][half]);
  return low;
}

// In each lane, the first of the strip's rows that is no further than `low`.
MEDOID_INLINE Ints first_within(const Floats (&distance)[kStrip][2], int half, Floats low) {
  Ints slot = splat(kStrip - 1);
  MEDOID_UNROLL for (int i = kStrip - 2; i >= 0; i--) slot = distance[i][half] <= low ? splat(i) : slot;
  return slot;
}

// A bit for each lane of a block, in memory that is read again as 64-bit words.
MEDOID_INLINE void put_bits(uint64_t* words, int64_t block, unsigned low, unsigned high) {
  if constexpr (kLanes == 4) {
    reinterpret_cast<uint8_t*>(words)[block] = low | high << 4;
  } else {
    using Bits = volatile std::conditional_t<kLanes == 16, uint16_t, uint8_t>;  // or they are joined, at more cost
    reinterpret_cast<Bits*>(words)[2 * block] = low, reinterpret_cast<Bits*>(words)[2 * block + 1] = high;
  }
}

// Lists the places of the set bits of up to kListedWords, and returns how many. It may write 4 more.
// Which bits are set cannot be foreseen, so empty words are skipped without a branch, and the rest go four bits at a time.
constexpr int kListedWords = 64;
MEDOID_INLINE int list_bits(const uint64_t* words, int count, uint16_t* places) {
  uint8_t filled[kListedWords];
  int used = 0, total = 0;
  for (int i = 0; i < count; i++) filled[used] = i, used += words[i] != 0;
  for (int i = 0; i < used; i++) {
    uint64_t word = words[filled[i]];
    volatile uint16_t* to = places + total;  // or they are gathered in a vector, at more cost
    const int first = 64 * filled[i];
    total += __builtin_popcountll(word);
    do MEDOID_UNROLL for (int j = 0; j < 4; j++, word &= word - 1) *to++ = first + __builtin_ctzll(word | 1ull << 63);
    while (word);
  }
  return total;
}

struct Nearest {
  int32_t* index_out;
  float* distance_out;
  alignas(64) int32_t index[kPanel] = {};
  alignas(64) float best[kPanel];

  Nearest(int64_t, int32_t* index, float* distance) : index_out(index), distance_out(distance) {}
  void start(int64_t, int) {
    std::fill_n(index, kPanel, -1);
    std::fill_n(best, kPanel, kInfinity);
  }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int lane = first + half * kLanes;
      const Floats before = load(best + lane), low = greater(least(distance, half), Floats{});
      if (!below(low, before)) continue;
      store(index + lane, low < before ? first_within(distance, half, low) + site : load(index + lane));
      store(best + lane, lesser(low, before));
    }
  }
  void finish(int64_t point, int count) { keep(From{point}, count); }

  // Goes on from what was kept for those rows.
  void resume(const int32_t* rows, int count, int64_t) {
    for (int lane = 0; lane < count; lane++) index[lane] = index_out[rows[lane]], best[lane] = distance_out[rows[lane]];
    std::fill(best + count, best + kPanel, 0);
  }
  template <class Rows>
  void keep(Rows rows, int count) {
    for (int lane = 0; lane < count; lane++) index_out[rows[lane]] = index[lane], distance_out[rows[lane]] = best[lane];
  }
};

// Keeps a sorted list in each lane. A new distance sinks to its place, and the rest of the list moves down.
struct Top {
  int64_t sites;
  const int64_t wanted;
  int32_t* index_out;
  float* distance_out;
  Aligned<int32_t> index;  // [vector of lanes][rank][lane]
  Aligned<float> best;

  Top(int64_t sites, int64_t wanted, int32_t* index, float* distance)
      : sites(sites), wanted(wanted), index_out(index), distance_out(distance) { start(0, 0); }
  void start(int64_t, int) {
    index.assign(kPanel * wanted, -1);
    best.assign(kPanel * wanted, kInfinity);
  }
  // A short list is gone through whole, which costs less than guessing where to stop.
  static MEDOID_INLINE void insert(float* best, int32_t* index, int64_t last, Floats value, Ints site) {
    int64_t rank = last < 16 ? 0 : last;
    while (rank && below(value, load(best + (rank - 1) * kLanes))) rank--;
    for (Floats pushed = value; rank <= last; rank++) {
      const Floats here = load(best + rank * kLanes);
      const Ints whose = load(index + rank * kLanes);
      store(best + rank * kLanes, lesser(here, pushed)), store(index + rank * kLanes, value < here ? site : whose);
      pushed = greater(here, pushed), site = value < here ? whose : site;
    }
  }
  // Seldom does a lane take more than one of a strip, so all lanes insert their nearest together.
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    Floats left[kStrip][2];
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int64_t list = (first + half * kLanes) * wanted, last = wanted - 1;
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) left[i][half] = distance[i][half];
      if (site + kStrip > sites)
        MEDOID_UNROLL for (int i = 1; i < kStrip; i++) left[i][half] = site + i < sites ? left[i][half] : splat(kInfinity);
      for (Floats low; below(low = greater(least(left, half), Floats{}), load(&best[list + last * kLanes]));) {
        const Ints slot = first_within(left, half, low);
        insert(&best[list], &index[list], last, low, slot + site);
        MEDOID_UNROLL for (int i = 0; i < kStrip; i++) left[i][half] = slot == i ? splat(kInfinity) : left[i][half];
      }
    }
  }
  void finish(int64_t point, int count) { keep(From{point}, count); }

  // Goes on from what was kept for those rows, with the sites up to `end`.
  void resume(const int32_t* rows, int count, int64_t end) {
    sites = end;
    std::fill(best.begin() + count / kLanes * kLanes * wanted, best.end(), 0);
    each(rows, count, [&](int64_t ours, int64_t out) { index[ours] = index_out[out], best[ours] = distance_out[out]; });
  }
  template <class Rows>
  void keep(Rows rows, int count) {
    each(rows, count, [&](int64_t ours, int64_t out) { index_out[out] = index[ours], distance_out[out] = best[ours]; });
  }
  template <class Rows, class Move>
  MEDOID_INLINE void each(Rows rows, int count, Move move) const {
    for (int64_t lane = 0, size = wanted; lane < count; lane++)
      for (int64_t rank = 0, ours = lane / kLanes * size * kLanes + lane % kLanes, out = rows[lane] * size; rank < size; rank++)
        move(ours + rank * kLanes, out + rank);
  }
};

// Writes a matrix with a row for each site.
struct Every {
  const int64_t sites, points;
  float *matrix, *corner = nullptr;
  int count = 0;

  Every(int64_t sites, int64_t points, float* matrix) : sites(sites), points(points), matrix(matrix) {}
  void start(int64_t point, int rows) { corner = matrix + point, count = rows; }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    float values[kStrip][kBlock];
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++)
      for (int half = 0; half < 2; half++) store(values[i] + half * kLanes, greater(distance[i][half], Floats{}));
    for (int i = 0; i < std::min<int64_t>(kStrip, sites - site); i++)
      std::copy_n(values[i], std::min(kBlock, count - first), corner + (site + i) * points + first);
  }
  void finish(int64_t, int) {}
};

MEDOID_END
