// Searches in which a point meets only the sites of some cells: for all near pairs, or for its nearest sites.
#include <numeric>

#include "scan.h"

MEDOID_BEGIN

constexpr int kAhead = 64;  // visits between a prefetch and its use
constexpr int kSiftedAtOnce = 4096;

// Who meets whom. Sites are sorted by cell, and in visit i the point `visitor[i]` meets the cell `visited[i]`.
struct Meetings {
  // Sites of one cell.
  struct Run {
    int64_t cell, first;
    int count;
  };
  std::vector<Run> runs;
  std::vector<int64_t> start;  // of each cell's visitors
  const int32_t* visitors;     // cell after cell, in order
  Aligned<int32_t> sorted;     // holds them, unless they came so

  Meetings(const In<int64_t>& cell_start, const In<int32_t>& visited, const In<int32_t>& visitor, int64_t points,
           int64_t sites, int64_t most) {
    const int64_t cells = int64_t(cell_start.size()) - 1, visits = visited.size();
    require(cells >= 0 && cell_start(0) == 0 && cell_start(cells) == sites &&
                std::is_sorted(cell_start.data(), cell_start.data() + cells + 1), "cells must divide the sites");
    require(visitor.size() == visited.size() && within(visited.data(), visits, 0, cells) &&
                within(visitor.data(), visits, 0, points), "wrong probes");
    for (int64_t cell = 0; cell < cells; cell++) {
      const int64_t stop = cell_start(cell + 1), size = stop - cell_start(cell);
      const int64_t even = size ? divide_up(size, divide_up(size, most) * kBlock) * kBlock : 1;
      for (int64_t first = cell_start(cell); first < stop; first += even)
        runs.push_back({cell, first, int(std::min(even, stop - first))});
    }
    const int32_t *cell_of = visited.data(), *point_of = visitors = visitor.data();
    start.assign(cells + 1, 0);
    if (rises(cell_of, visits)) {
      for (int64_t cell = 1; cell <= cells; cell++) start[cell] = std::lower_bound(cell_of, cell_of + visits, cell) - cell_of;
    } else {
      // A counting sort, which moves each cell's start to its end.
      int64_t* const next = start.data() + 1;
      for (int64_t i = 0; i < visits; i++) next[cell_of[i]]++;
      std::exclusive_scan(start.begin(), start.end(), start.begin(), int64_t{0});
      sorted.resize(visits), visitors = sorted.data();
      for (int64_t i = 0; i < visits; i++) sorted[next[cell_of[i]]++] = point_of[i];
    }
    for (int64_t cell = 0; cell < cells; cell++) require(rises(visitors + start[cell], start[cell + 1] - start[cell]), "wrong probes");
  }
  // Whether no number is less than the last. With no early exit, the loop is vectorised.
  static bool rises(const int32_t* numbers, int64_t count) {
    int32_t falls = 0;
    for (int64_t i = 1; i < count; i++) falls |= numbers[i] < numbers[i - 1];
    return !falls;
  }
  const int32_t* begin(const Run& run) const { return visitors + start[run.cell]; }
  const int32_t* end(const Run& run) const { return visitors + start[run.cell + 1]; }
};

// What one panel has found, in order of point.
struct Found {
  struct Pair {
    int32_t point;
    float distance;
  };
  std::vector<Pair> pairs;
  std::vector<uint8_t> lanes;
  int64_t count = 0;

  void make_room(int64_t more) {
    if (count + more <= int64_t(lanes.size())) return;
    const int64_t size = (count + more) * 3 / 2;
    pairs.resize(size), lanes.resize(size);
  }
};

// The distances of some tiles. Those that pass are collected from many tiles at once, which spares branches.
struct Sheet {
  static constexpr int kTile = kStrip * kBlock, kTiles = kListedWords * 64 / kTile;
  alignas(64) float distance[kTiles * kTile];  // [tile][strip row][lane of the block]
  uint64_t passed[kListedWords] = {};          // a bit for each distance
  const int32_t* visitors[kTiles];
  uint8_t first_lane[kTiles];
  int tiles = 0;

  template <int Halves>
  MEDOID_INLINE void write(const int32_t* points, int first, const Floats (&tile)[kStrip][Halves], const Facts* facts) {
    const int64_t row = tiles * kStrip;
    visitors[tiles] = points, first_lane[tiles++] = first;
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      unsigned near[2] = {};
      MEDOID_UNROLL for (int half = 0; half < Halves; half++)
        store(distance + (row + i) * kBlock + half * kLanes, tile[i][half]), near[half] = below(tile[i][half], splat(facts[i].limit));
      put_bits(passed, row + i, near[0], near[1]);
    }
  }

  void collect(Found& found) {
    uint16_t places[kTiles * kTile + 4];
    if (kTile % 64) std::memset(reinterpret_cast<char*>(passed) + tiles * kTile / 8, 0, tiles * kTile % 64 / 8);
    const int total = list_bits(passed, divide_up(tiles * kTile, 64), places);
    found.make_room(total);
    Found::Pair* const pairs = found.pairs.data() + found.count;
    uint8_t* const lanes = found.lanes.data() + found.count;
    found.count += total, tiles = 0;
    for (int hit = 0; hit < total; hit++) {
      const unsigned place = places[hit];
      pairs[hit] = {visitors[place / kTile][place / kBlock % kStrip], (distance[place] + std::abs(distance[place])) / 2};
      lanes[hit] = first_lane[place / kTile] + place % kBlock;
    }
  }
};

// Stops early once there are more than `room` pairs. `sift(first)` may drop some of those from the first on.
template <class Code, class Sift>
void search(const Meetings::Run& run, Panel<Code>& panel, Strip<Code>& strip, const int32_t* visitors, int64_t count,
            const Facts* facts, int64_t room, Found& found, Sift sift) {
  const Code* const values = strip.codes.values;
  const int64_t width = strip.codes.width;
  panel.fill(From{run.first}, run.count);
  // Lanes that only pad the last block must find nothing.
  for (int lane = run.count; lane % kBlock; lane++) panel.hide(lane);
  Sheet sheet;
  int32_t last[kStrip + kAhead];  // the last visitors, of which the very last repeats
  int64_t sifted = found.count = 0;
  for (int64_t at = 0; at < count && sifted <= room; at += kStrip) {
    const int32_t* next = visitors + at;
    if (at + kStrip + kAhead > count) {
      for (int i = 0; i < kStrip + kAhead; i++) last[i] = visitors[std::min(at + i, count - 1)];
      next = last;
    }
    const auto row = [&](int i) MEDOID_LAMBDA {
      int64_t point = next[i];
      __asm__("" : "+r"(point));  // or GCC 12 computes the addresses in vectors, at more cost
      return std::pair(values + point * width, facts + point);
    };
    const Code* rows[kStrip];
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) rows[i] = values + next[i] * width, strip.facts[i] = facts[next[i]];
    strip.set(rows);
    for (int64_t i = count - at; i < kStrip; i++) strip.facts[i].limit = -kInfinity;
    const char* later[kStrip];
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      later[i] = reinterpret_cast<const char*>(values + next[kAhead + i] * width);
      __builtin_prefetch(facts + next[kAhead + i], 0, 2), __builtin_prefetch(later[i] + width * sizeof(Code) - 1, 0, 2);
    }
    int first = 0;
    const auto tile = [&](auto halves) MEDOID_LAMBDA {
      Floats distance[kStrip][halves()];
      distance_tile(panel, first, strip, distance, [&](int64_t byte) MEDOID_LAMBDA {
        if (!first) MEDOID_UNROLL for (int i = 0; i < kStrip; i++) __builtin_prefetch(later[i] + byte, 0, 2);
      });
      sheet.write(visitors + at, first, distance, strip.facts);
      first += kBlock;
    };
    while (first + kLanes < run.count) tile(std::integral_constant<int, 2>{});
    if (first < run.count) tile(std::integral_constant<int, 1>{});
    if (sheet.tiles * kBlock + run.count > Sheet::kTiles * kBlock) sheet.collect(found);
    if (found.count > sifted + kSiftedAtOnce) sift(sifted), sifted = found.count;
  }
  sheet.collect(found), sift(sifted);
}

// Measures the pairs from the `first` on again on other codes, and keeps those within the limit.
void measure_again(const Codes<int8_t>& points, const Codes<int8_t>& sites, const int32_t* site_rows, const float* limit,
                   Found& found, int64_t first) {
  Found::Pair* const pairs = found.pairs.data();
  uint8_t* const lanes = found.lanes.data();
  int64_t kept = first;
  for (int64_t i = first, ahead = first, count = found.count; i < count;) {
    for (int rows = 0; rows < (i > first ? 1 : 8) && ahead < count; rows++) {
      const int32_t later = pairs[ahead].point;
      points.prefetch(later), __builtin_prefetch(limit + later);
      while (++ahead < count && pairs[ahead].point == later) {}
    }
    for (const int32_t point = pairs[i].point; i < count && pairs[i].point == point; i++) {
      const float distance = pair_distance(points, point, sites, site_rows[lanes[i]]);
      pairs[kept] = {point, distance}, lanes[kept] = lanes[i];
      kept += distance < limit[point];
    }
  }
  found.count = kept;
}

// The pairs that are nearer than the point's limit. Site s gets the places from begin[s] up to end[s], in order
// of point. Returns how many pairs there are, or -1 if they do not fit. `own` names a point for each site, and is given
// the place of that pair, or -1.
// Unless `full_limit` is empty, those codes only screen the pairs, and the full ones decide. There site s has the row
// full_rows[s].
template <class Code>
int64_t pairs(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
              In<float> site_scale, In<float> site_norm, In<int64_t> cell_start, In<int32_t> visited,
              In<int32_t> visitor, In<float> limit, In<int8_t, 2> full_values, In<float> full_scale, In<float> full_norm,
              In<int8_t, 2> full_site_values, In<float> full_site_scale, In<float> full_site_norm, In<int32_t> full_rows,
              In<float> full_limit, Out<int64_t> own, Out<int64_t> begin, Out<int64_t> end, Out<int32_t> point_out,
              Out<float> distance_out, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t room = point_out.size();
  require(points.width == sites.width, "points and sites differ in width");
  require(int64_t(limit.size()) == points.rows, "one limit for each point");
  require(int64_t(begin.size()) == sites.rows && end.size() == begin.size() && own.size() == begin.size() &&
              distance_out.size() == point_out.size(), "wrong output shape");
  const Codes<int8_t> full(full_values, full_scale, full_norm), full_sites(full_site_values, full_site_scale, full_site_norm);
  const bool is_screen = full_limit.size();
  require(!is_screen || (full_limit.size() == limit.size() && full.rows == points.rows && full.width == full_sites.width &&
                         full_rows.size() == begin.size() && within(full_rows.data(), sites.rows, 0, full_sites.rows)),
          "wrong full codes");
  const Meetings meetings(cell_start, visited, visitor, points.rows, sites.rows, panel_rows(sites.rows, threads));

  Aligned<Facts> facts(points.rows);
  for (int64_t i = 0; i < points.rows; i++) facts[i] = {2 * points.scale[i], points.norm[i], limit(i) > 0 ? limit(i) : -kInfinity};

  std::atomic<int64_t> used{0};
  parallel(meetings.runs.size(), threads, [&](Tasks& tasks) {
    Panel<Code> panel(sites);
    Strip<Code> strip(points);
    Found found;
    for (int64_t task; tasks.next(task);) {
      const Meetings::Run run = meetings.runs[task];
      const int32_t* visitors = meetings.begin(run);
      search(run, panel, strip, visitors, meetings.end(run) - visitors, facts.data(), room - used, found, [&](int64_t first) {
        if (is_screen) measure_again(full, full_sites, full_rows.data() + run.first, full_limit.data(), found, first);
      });
      int64_t at = used.fetch_add(found.count);
      if (at + found.count > room) return tasks.cancel();

      const uint8_t* lane = found.lanes.data();
      const Found::Pair* pair = found.pairs.data();
      int32_t* point_to = point_out.data();
      float* distance_to = distance_out.data();
      const int64_t total = found.count;
      int64_t next[kPanel] = {};
      for (int64_t i = 0; i < total; i++) next[lane[i]]++;
      for (int i = 0; i < run.count; i++) {
        const int64_t size = next[i];
        next[i] = begin(run.first + i) = at;
        end(run.first + i) = at += size;
      }
      for (int64_t i = 0; i < total; i++) {
        const int64_t to = next[lane[i]]++;
        // The sites' lists are too many for the CPU to prefetch.
        __builtin_prefetch(point_to + to + 32, 1), __builtin_prefetch(distance_to + to + 32, 1);
        point_to[to] = pair[i].point, distance_to[to] = pair[i].distance;
      }
      for (int64_t site = run.first; site < run.first + run.count; site++) {
        int64_t place = begin(site), size = own(site) < 0 ? 0 : end(site) - place;
        for (; size > 1; size -= size / 2) place += (point_to[place + size / 2] <= own(site)) * (size / 2);
        own(site) = size && point_to[place] == own(site) ? place : -1;
      }
    }
  });
  return used > room ? -1 : used.load();
}

// Each thread takes a range of points through every cell.
template <class Search, class Code, class... Outputs>
void scan_cells(const Codes<Code>& points, const Codes<Code>& sites, const Meetings& meetings, int threads,
                Outputs... outputs) {
  // A range stays in the cache, if it still fills a panel for the average cell.
  const int64_t full = kPanel * meetings.runs.size() * points.rows / (meetings.start.back() + 1);
  const int64_t most = std::max<int64_t>(full, (1 << 19) / (points.width * sizeof(Code)) + 1);
  const int64_t range = std::clamp<int64_t>(divide_up(points.rows, std::max(threads, 1)), 1, most);
  parallel(divide_up(points.rows, range), threads, [&](Tasks& tasks) {
    Panel<Code> panel(points);
    Strip<Code> strip(sites);
    Search search(sites.rows, outputs...);
    struct Batch {
      const Meetings::Run* run;
      const int32_t* rows;
      int64_t count;
    };
    std::vector<Batch> batches;
    for (int64_t task; tasks.next(task); batches.clear()) {
      for (const Meetings::Run& run : meetings.runs) {
        const int32_t* rows = std::lower_bound(meetings.begin(run), meetings.end(run), task * range);
        for (const int32_t* end = std::lower_bound(rows, meetings.end(run), (task + 1) * range); rows < end; rows += batches.back().count)
          batches.push_back({&run, rows, std::min<int64_t>(kPanel, end - rows)});
      }
      batches.push_back({});
      for (size_t i = 0; i + 1 < batches.size(); i++) {
        const auto [run, rows, count] = batches[i];
        panel.fill(rows, count);
        search.resume(rows, count, run->first + run->count);
        stream(panel, strip, run->first, run->first + run->count, search, batches[i + 1].rows, batches[i + 1].count);
        search.keep(rows, count);
      }
    }
  });
}

// Each point's nearest sites among those that it meets, in order, and the first in a tie. Spare places hold -1.
template <class Code>
void top_in_cells(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
                  In<float> site_scale, In<float> site_norm, In<int64_t> cell_start, In<int32_t> visited,
                  In<int32_t> visitor, Out<int32_t, 2> index, Out<float, 2> distance, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t wanted = index.shape(1);
  require(points.width == sites.width, "points and sites differ in width");
  require(wanted > 0 && int64_t(index.shape(0)) == points.rows && distance.size() == index.size(), "wrong output shape");
  const Meetings meetings(cell_start, visited, visitor, points.rows, sites.rows, sites.rows);
  std::fill_n(index.data(), index.size(), -1);
  std::fill_n(distance.data(), distance.size(), kInfinity);
  if (wanted == 1)
    scan_cells<Nearest>(points, sites, meetings, threads, index.data(), distance.data());
  else
    scan_cells<Top>(points, sites, meetings, threads, wanted, index.data(), distance.data());
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("pairs", pairs<int8_t>, ReleaseGil()).def("pairs", pairs<float>, ReleaseGil());
  module.def("top_in_cells", top_in_cells<int8_t>, ReleaseGil()).def("top_in_cells", top_in_cells<float>, ReleaseGil());
}
