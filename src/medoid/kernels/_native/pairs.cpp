// The pairs of a point and a site that are nearer than the point's limit, listed by site.
#include "tile.h"

MEDOID_BEGIN

// A run of sites within one cell.
struct Run {
  int64_t cell, first;
  int count;
};

// Most words have few bits, so the first four are taken without asking how many there are.
int64_t list_set_bits(const uint8_t* bits, int64_t count, std::vector<int32_t>& list) {
  int64_t size = 0;
  for (int64_t first = 0; first < count; first += 64) {
    if (size + 64 > int64_t(list.size())) list.resize(2 * size + 64);
    uint64_t word;
    std::memcpy(&word, bits + first / 8, 8);
    int32_t* to = list.data() + size;
    size += __builtin_popcountll(word);
    do {
      MEDOID_UNROLL for (int i = 0; i < 4; i++, word &= word - 1) *to++ = first + __builtin_ctzll(word | 1ull << 63);
    } while (word);
  }
  while (size && list[size - 1] >= count) size--;
  return size;
}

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

// A strip's distances to a whole panel. Which pairs pass is unpredictable, so nothing here branches on that.
struct Sheet {
  static constexpr int kWords = kStrip * kPanel / 64;
  alignas(64) float distance[kStrip * kPanel];  // [tile][strip row][lane of the block]
  uint64_t passed[kWords] = {};                 // a bit for each distance

  MEDOID_INLINE void write(int first, const Floats (&tile)[kStrip][2], const float* limits) {
    float* to = distance + first * kStrip;
    uint8_t* bits = reinterpret_cast<uint8_t*>(passed) + first * kStrip / 8;
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      store(to + i * kBlock, tile[i][0]);
      store(to + i * kBlock + kLanes, tile[i][1]);
      const unsigned low = below(tile[i][0], splat(limits[i])), high = below(tile[i][1], splat(limits[i]));
      if constexpr (kLanes == 4) {
        bits[i] = low | high << 4;
      } else {
        using Bits = volatile std::conditional_t<kLanes == 16, uint16_t, uint8_t>;  // or they are joined, at more cost
        reinterpret_cast<Bits*>(bits)[2 * i] = low;
        reinterpret_cast<Bits*>(bits)[2 * i + 1] = high;
      }
    }
  }

  MEDOID_INLINE void collect(int tiles, const int32_t* point, Found& found) const {
    uint64_t words[kWords + 1];
    int32_t starts[kWords + 1], used = 0, total = 0;
    for (int i = 0; i < divide_up(tiles * kStrip * kBlock, 64); i++) {
      words[used] = passed[i], starts[used] = 64 * i;
      used += passed[i] != 0;
      total += __builtin_popcountll(passed[i]);
    }
    words[used] = 0;
    found.make_room(total);
    Found::Pair* pairs = found.pairs.data() + found.count;
    uint8_t* lanes = found.lanes.data() + found.count;
    found.count += total;
    uint64_t word = words[0];
    for (int hit = 0, at = 0; hit < total; hit++) {
      const unsigned place = starts[at] + __builtin_ctzll(word);
      const unsigned row = place / kBlock % kStrip;
      pairs[hit] = {point[row], distance[place] > 0 ? distance[place] : 0};
      lanes[hit] = place / (kBlock * kStrip) * kBlock + place % kBlock;
      word &= word - 1;
      const uint64_t spent = word == 0;
      word |= words[at + 1] & -spent;
      at += spent;
    }
  }
};

// Stops early once there are more than `room` pairs.
template <class Code>
void search(const Panel<Code>& panel, Strip<Code>& strip, const int32_t* visitors, int64_t count, const float* limit,
            int64_t room, Found& found) {
  const Codes<Code>& points = strip.codes;
  Sheet sheet;
  found.count = 0;
  for (int64_t at = 0; at < count && found.count <= room; at += kStrip) {
    int32_t point[kStrip];
    float limits[kStrip];
    for (int i = 0; i < kStrip; i++) {
      point[i] = visitors[std::min(at + i, count - 1)];
      limits[i] = at + i < count && limit[point[i]] > 0 ? limit[point[i]] : -kInfinity;
      strip.set(i, point[i]);
    }
    // A burst of prefetches would stall, so they are spread over the tiles.
    const int tiles = divide_up(panel.rows, kBlock), each = divide_up(kStrip, tiles);
    for (int tile = 0; tile < tiles; tile++) {
      for (int i = tile * each; i < std::min(kStrip, (tile + 1) * each); i++) {
        const int32_t later = visitors[std::min(at + i + 2 * kStrip, count - 1)];
        const char* row = reinterpret_cast<const char*>(points.row(later));
        for (int64_t byte = 0; byte < points.width * int64_t{sizeof(Code)}; byte += 64) __builtin_prefetch(row + byte);
        __builtin_prefetch(points.row(later) + points.width - 1);
        __builtin_prefetch(points.scale + later);
        __builtin_prefetch(points.norm + later);
        __builtin_prefetch(limit + later);
      }
      Floats distance[kStrip][2];
      distance_tile(panel, tile * kBlock, strip, distance);
      sheet.write(tile * kBlock, distance, limits);
    }
    sheet.collect(tiles, point, found);
  }
}

// Sites are sorted by cell, and a point meets those of the cells that it visits. Site s gets the places from
// begin[s] up to end[s], in order of point.
// Returns how many pairs there are, or -1 if they do not fit.
template <class Code>
int64_t pairs(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
              In<float> site_scale, In<float> site_norm, In<float> limit, In<int64_t> cell_start, In<uint8_t, 2> visits,
              Out<int64_t> begin, Out<int64_t> end, Out<int32_t> point_out, Out<float> distance_out, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t cells = int64_t(cell_start.size()) - 1, room = point_out.size();
  require(points.width == sites.width, "points and sites differ in width");
  require(int64_t(limit.size()) == points.rows, "one limit for each point");
  require(int64_t(visits.shape(0)) == cells && int64_t(visits.shape(1)) == divide_up(points.rows, 64) * 8,
          "one bit for each cell and point");
  require(int64_t(begin.size()) == sites.rows && end.size() == begin.size() && distance_out.size() == point_out.size(),
          "wrong output shape");
  require(cells >= 0 && cell_start(0) == 0 && cell_start(cells) == sites.rows &&
              std::is_sorted(cell_start.data(), cell_start.data() + cells + 1), "cells must divide the sites");

  const int64_t most = panel_rows(sites.rows, threads);
  std::vector<Run> runs;
  for (int64_t cell = 0; cell < cells; cell++) {
    const int64_t stop = cell_start(cell + 1), size = stop - cell_start(cell);
    if (!size) continue;
    const int64_t even = divide_up(size, divide_up(size, most) * kBlock) * kBlock;
    for (int64_t first = cell_start(cell); first < stop; first += even)
      runs.push_back({cell, first, int(std::min(even, stop - first))});
  }

  std::atomic<int64_t> used{0};
  parallel(runs.size(), threads, [&](Tasks& tasks) {
    Panel<Code> panel(sites);
    Strip<Code> strip(points);
    Found found;
    std::vector<int32_t> visitors;
    int64_t listed = -1, visiting = 0;
    for (int64_t task; tasks.next(task);) {
      const Run run = runs[task];
      panel.fill(run.first, run.count);
      if (listed != run.cell) visiting = list_set_bits(visits.data() + run.cell * visits.shape(1), points.rows, visitors);
      listed = run.cell;
      // Lanes that only pad the last block must find nothing.
      for (int lane = run.count; lane < kPanel; lane++) panel.hide(lane);
      search(panel, strip, visitors.data(), visiting, limit.data(), room - used, found);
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
        point_to[to] = pair[i].point;
        distance_to[to] = pair[i].distance;
      }
    }
  });
  return used > room ? -1 : used.load();
}

MEDOID_END

MEDOID_BIND(module) { module.def("pairs", pairs<int8_t>, ReleaseGil()).def("pairs", pairs<float>, ReleaseGil()); }
