// The pairs of a point and a site that are nearer than the point's limit, listed by site.
#include "tile.h"

MEDOID_BEGIN

// A run of sites within one cell.
struct Run {
  int64_t cell, first;
  int count;
};

void list_set_bits(const uint8_t* bits, int64_t count, std::vector<int32_t>& list) {
  list.clear();
  for (int64_t first = 0; first < count; first += 64) {
    uint64_t word;
    std::memcpy(&word, bits + first / 8, 8);
    for (; word; word &= word - 1) list.push_back(first + __builtin_ctzll(word));
  }
  while (!list.empty() && list.back() >= count) list.pop_back();
}

// What one panel has found, in order of point.
struct Found {
  std::vector<int32_t> lane, point;
  std::vector<float> distance;
  int64_t count = 0;

  void make_room(int64_t more) {
    if (count + more <= int64_t(lane.size())) return;
    const int64_t size = (count + more) * 3 / 2;
    lane.resize(size), point.resize(size), distance.resize(size);
  }
};

// Stops early once there are more than `room` pairs.
template <class Code>
void search(const Panel<Code>& panel, Strip<Code>& strip, const int32_t* visitors, int64_t count, const float* limit,
            int64_t room, Found& found) {
  const Codes<Code>& points = strip.codes;
  const Ints lanes = lane_numbers();
  found.count = 0;
  for (int64_t at = 0; at < count && found.count <= room; at += kStrip) {
    int32_t point[kStrip];
    float limits[kStrip];
    for (int i = 0; i < kStrip; i++) {
      point[i] = visitors[std::min(at + i, count - 1)];
      limits[i] = at + i < count && limit[point[i]] > 0 ? limit[point[i]] : -kInfinity;
      strip.set(i, point[i]);
      const int32_t later = visitors[std::min(at + i + 2 * kStrip, count - 1)];
      __builtin_prefetch(points.row(later));
      __builtin_prefetch(points.row(later) + points.width - 1);
      __builtin_prefetch(points.scale + later);
      __builtin_prefetch(points.norm + later);
      __builtin_prefetch(limit + later);
    }
    found.make_room(kStrip * kPanel + kLanes);
    int32_t *lane_out = found.lane.data(), *point_out = found.point.data();
    float* distance_out = found.distance.data();
    int64_t next = found.count;
    for (int first = 0; first < panel.rows; first += kBlock) {
      Floats distance[kStrip][2];
      distance_tile(panel, first, strip, distance);
      // Most rows find nothing, and which do is unpredictable: so loop over those, and branch once.
      float values[kStrip][kBlock];
      unsigned hits = 0;
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
        store(values[i], distance[i][0]);
        store(values[i] + kLanes, distance[i][1]);
        hits |= unsigned(below(lesser(distance[i][0], distance[i][1]), splat(limits[i])) != 0) << i;
      }
      for (; hits; hits &= hits - 1) {
        const int i = __builtin_ctz(hits);
        MEDOID_UNROLL for (int half = 0; half < 2; half++) {
          const Floats value = load(values[i] + half * kLanes);
          const unsigned bits = below(value, splat(limits[i]));
          compress(lane_out + next, lanes + (first + half * kLanes), bits);
          compress(distance_out + next, (Ints)value, bits);
          store(point_out + next, splat(point[i]));
          next += __builtin_popcount(bits);
        }
      }
    }
    found.count = next;
  }
}

// Sites are sorted by cell, and a point meets those of the cells that it visits. Site s gets the places from
// begin[s] up to end[s], in order of point, whose offset is added to the distance.
// Returns how many pairs there are, or -1 if they do not fit.
template <class Code>
int64_t pairs(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
              In<float> site_scale, In<float> site_norm, In<float> limit, In<float> offset, In<int64_t> cell_start, In<uint8_t, 2> visits,
              Out<int64_t> begin, Out<int64_t> end, Out<int32_t> point_out, Out<float> distance_out, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t cells = int64_t(cell_start.size()) - 1, room = point_out.size();
  require(points.width == sites.width, "points and sites differ in width");
  require(int64_t(limit.size()) == points.rows && offset.size() == limit.size(), "one limit and offset for each point");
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
    int64_t listed = -1;
    for (int64_t task; tasks.next(task);) {
      const Run run = runs[task];
      panel.fill(run.first, run.count);
      if (listed != run.cell) list_set_bits(visits.data() + run.cell * visits.shape(1), points.rows, visitors);
      listed = run.cell;
      // Lanes that only pad the last block must find nothing.
      for (int lane = run.count; lane < kPanel; lane++) panel.hide(lane);
      search(panel, strip, visitors.data(), visitors.size(), limit.data(), room - used, found);
      int64_t at = used.fetch_add(found.count);
      if (at + found.count > room) return tasks.cancel();

      const int32_t *lane = found.lane.data(), *point = found.point.data();
      const float* distance = found.distance.data();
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
        point_to[to] = point[i];
        distance_to[to] = (distance[i] > 0 ? distance[i] : 0) + offset(point[i]);
      }
    }
  });
  return used > room ? -1 : used.load();
}

MEDOID_END

MEDOID_BIND(module) { module.def("pairs", pairs<int8_t>, ReleaseGil()).def("pairs", pairs<float>, ReleaseGil()); }
