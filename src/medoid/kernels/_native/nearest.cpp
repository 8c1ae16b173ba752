// For each point: its nearest site, its few nearest sites, or its distance to every site.
#include "scan.h"

MEDOID_BEGIN

// Writes a matrix with a row for each group of sites: the distance to its nearest member. Groups are runs.
struct Least {
  const int64_t sites, groups, points;
  const int32_t* group;
  float* matrix;
  Aligned<float> best;  // [block][group][lane]

  Least(int64_t sites, int64_t groups, int64_t points, const int32_t* group, float* matrix)
      : sites(sites), groups(groups), points(points), group(group), matrix(matrix) {}
  void start(int64_t, int) { best.resize(groups * kPanel + kStrip * kBlock); }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    const int32_t before = site ? group[site - 1] : -1, last = std::min<int64_t>(kStrip, sites - site) - 1;
    float* to = best.data() + first * groups + (before + 1) * kBlock;
    if (group[site + last] == before + kStrip) {
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) store(to + i * kBlock, distance[i][0]), store(to + i * kBlock + kLanes, distance[i][1]);
    } else if (group[site + last] == before) {
      MEDOID_UNROLL for (int half = 0; half < 2; half++)
        store(to - kBlock + half * kLanes, lesser(load(to - kBlock + half * kLanes), least(distance, half)));
    } else {
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
        const bool is_new = i <= last && group[site + i] != (i ? group[site + i - 1] : before);
        to += is_new * kBlock;
        MEDOID_UNROLL for (int half = 0; half < 2; half++) {
          float* const at = to - kBlock + half * kLanes;
          store(at, is_new ? distance[i][half] : lesser(load(at), distance[i][half]));
        }
      }
    }
  }
  void finish(int64_t point, int count) {
    for (int64_t row = 0; row < groups; row++)
      for (int first = 0; first < count; first += kBlock)
        for (int lane = 0; lane < std::min(kBlock, count - first); lane++)
          matrix[row * points + point + first + lane] = std::max(0.0f, best[first * groups + row * kBlock + lane]);
  }
};

using Visits = std::vector<uint32_t>;  // of a block of points, each as its group times kBlock, plus its lane

// Lists each point's nearest group, and those nearer than `stretch` times that plus the point's slack.
struct NearGroups : Least {
  const float stretch, *slack;
  int32_t* home_out;
  Visits* lists;  // one for each kBlock points
  Visits visits;
  alignas(64) float low[kPanel];
  alignas(64) int32_t strip[kPanel];  // the first group of the strip that has the nearest site

  NearGroups(int64_t sites, int64_t groups, const int32_t* group, float stretch, const float* slack, int32_t* home, Visits* lists)
      : Least(sites, groups, 0, group, nullptr), stretch(stretch), slack(slack), home_out(home), lists(lists) {}
  void start(int64_t, int) { Least::start(0, 0), std::fill_n(low, kPanel, kInfinity), std::fill_n(strip, kPanel, 0); }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    Least::see(first, site, distance);
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int lane = first + half * kLanes;
      const Floats before = load(low + lane), now = greater(least(distance, half), Floats{});
      store(strip + lane, now < before ? splat(group[site]) : load(strip + lane)), store(low + lane, lesser(now, before));
    }
  }
  void finish(int64_t point, int count) {
    constexpr int64_t kAtOnce = kListedWords * 64 / kBlock;
    alignas(64) float reach[kPanel];
    std::fill_n(reach, kPanel, -kInfinity);
    for (int lane = 0; lane < count; lane++) {
      reach[lane] = std::max(low[lane] * stretch + slack[point + lane], std::numeric_limits<float>::min());
      float* const column = &best[lane / kBlock * groups * kBlock + lane % kBlock];
      unsigned is_low = 1 << (kStrip - 1);
      MEDOID_UNROLL for (int i = 0; i < kStrip - 1; i++) is_low |= (column[(strip[lane] + i) * kBlock] <= low[lane]) << i;
      const int64_t home = home_out[point + lane] = std::min<int64_t>(strip[lane] + __builtin_ctz(is_low), groups - 1);
      column[home * kBlock] = -kInfinity;
    }
    for (int first = 0; first < count; first += kBlock) {
      const Floats reaches[2] = {load(reach + first), load(reach + first + kLanes)};
      visits.clear();
      for (int64_t start = 0; start < groups; start += kAtOnce) {
        const int64_t rows = std::min(kAtOnce, groups - start), before = visits.size();
        const float* from = &best[first * groups + start * kBlock];
        uint64_t words[kListedWords] = {};
        uint16_t places[kListedWords * 64 + 4];
        for (int64_t row = 0; row < rows; row++, from += kBlock)
          put_bits(words, row, below(load(from), reaches[0]), below(load(from + kLanes), reaches[1]));
        const int total = list_bits(words, divide_up(rows * kBlock, 64), places);
        visits.resize(before + total);
        for (int i = 0; i < total; i++) visits[before + i] = start * kBlock + places[i];
      }
      lists[(point + first) / kBlock] = visits;
    }
  }
};

// For each lane, the sum of slope * clamp(limit - distance, 0, span) over the rows that stream past, in their order.
struct Gains {
  const int64_t rows;
  const float *limit, *slope, span;
  float* out;
  alignas(64) float sums[kPanel];

  Gains(int64_t rows, const float* limit, const float* slope, float span, float* out)
      : rows(rows), limit(limit), slope(slope), span(span), out(out) {}
  void start(int64_t, int) { std::fill_n(sums, kPanel, 0); }
  MEDOID_INLINE void see(int first, int32_t row, const Floats (&distance)[kStrip][2]) {
    Floats sum[2] = {load(sums + first), load(sums + first + kLanes)};
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++)
      if (row + i < rows)
        MEDOID_UNROLL for (int half = 0; half < 2; half++)
          sum[half] += slope[row + i] * lesser(greater(limit[row + i] - greater(distance[i][half], Floats{}), Floats{}), splat(span));
    store(sums + first, sum[0]), store(sums + first + kLanes, sum[1]);
  }
  void finish(int64_t site, int count) { std::copy_n(sums, count, out + site); }
};

void require_groups(const In<int32_t>& group, int64_t sites, int64_t groups) {
  require(int64_t(group.size()) == sites && groups == (sites ? group(sites - 1) + int64_t{1} : 0), "one group for each site");
  for (int64_t i = 0; i < sites; i++) require(i ? uint32_t(group(i)) - group(i - 1) <= 1 : !group(i), "groups must be runs");
}

// Returns how many visits there are, and writes them if they fit. They are in order of group, and then of point.
template <class Code>
int64_t near_groups(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
                    In<float> site_scale, In<float> site_norm, In<int32_t> group, int64_t groups, double stretch,
                    In<float> slack, Out<int32_t> home, Out<int32_t, 2> visits, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  require(int64_t(slack.size()) == points.rows && home.size() == slack.size() && visits.shape(0) == 2, "wrong shape");
  require(0 < groups && groups < 1 << 24, "wrong number of groups");
  require_groups(group, sites.rows, groups);
  std::vector<Visits> lists(divide_up(points.rows, kBlock));
  scan<NearGroups>(points, sites, threads, groups, group.data(), float(stretch), slack.data(), home.data(), lists.data());

  // A counting sort, in which each part of the points has its own places in every group.
  constexpr int64_t kSortedAtOnce = 1 << 18;
  int64_t count = 0;
  for (const Visits& list : lists) count += list.size();
  if (count > int64_t(visits.shape(1))) return count;
  const int64_t parts = std::clamp<int64_t>(count / std::max(kSortedAtOnce, 16 * groups), 1, std::max(threads, 1));
  std::vector<int64_t> places(parts * groups);
  const auto each_visit = [&](auto work) {
    parallel(parts, threads, [&](Tasks& tasks) {
      for (int64_t part; tasks.next(part);) {
        int64_t* const next = &places[part * groups];
        for (size_t block = lists.size() * part / parts, stop = lists.size() * (part + 1) / parts; block < stop; block++)
          for (const uint32_t visit : lists[block]) work(next[visit / kBlock], block * kBlock + visit % kBlock);
      }
    });
  };
  each_visit([](int64_t& next, int32_t) { next++; });
  std::vector<int64_t> start(groups + 1);
  for (int64_t row = 0, at = 0; row < groups; start[++row] = at)
    for (int64_t part = 0; part < parts; part++) at += std::exchange(places[part * groups + row], at);
  int32_t *const visited = visits.data(), *const visitor = visited + visits.shape(1);
  each_visit([=](int64_t& next, int32_t point) { visitor[next++] = point; });
  parallel(groups, parts, [&](Tasks& tasks) {
    for (int64_t row; tasks.next(row);) std::fill(visited + start[row], visited + start[row + 1], row);
  });
  return count;
}

template <class Code>
void top(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
         In<float> site_scale, In<float> site_norm, Out<int32_t, 2> index, Out<float, 2> distance, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t wanted = index.shape(1);
  require(wanted > 0 && int64_t(index.shape(0)) == points.rows && distance.size() == index.size(), "wrong output shape");
  if (wanted == 1)
    scan<Nearest>(points, sites, threads, index.data(), distance.data());
  else
    scan<Top>(points, sites, threads, wanted, index.data(), distance.data());
}

template <class Code>
void distances(In<Code, 2> row_values, In<float> row_scale, In<float> row_norm, In<Code, 2> column_values,
               In<float> column_scale, In<float> column_norm, Out<float, 2> matrix, int threads) {
  const Codes<Code> rows(row_values, row_scale, row_norm), columns(column_values, column_scale, column_norm);
  require(int64_t(matrix.size()) == rows.rows * columns.rows, "wrong output shape");
  scan<Every>(columns, rows, threads, columns.rows, matrix.data());
}

template <class Code>
void group_distances(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
                     In<float> site_scale, In<float> site_norm, In<int32_t> group, Out<float, 2> matrix, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  const int64_t groups = matrix.shape(0);
  require(int64_t(matrix.shape(1)) == points.rows, "wrong output shape");
  require_groups(group, sites.rows, groups);
  scan<Least>(points, sites, threads, groups, points.rows, group.data(), matrix.data());
}

template <class Code>
void gains(In<Code, 2> site_values, In<float> site_scale, In<float> site_norm, In<Code, 2> row_values, In<float> row_scale,
           In<float> row_norm, In<float> limit, In<float> slope, double span, Out<float> out, int threads) {
  const Codes<Code> sites(site_values, site_scale, site_norm), rows(row_values, row_scale, row_norm);
  require(int64_t(limit.size()) == rows.rows && slope.size() == limit.size() && int64_t(out.size()) == sites.rows, "wrong shape");
  scan<Gains>(sites, rows, threads, limit.data(), slope.data(), float(span), out.data());
}

// From each row to those of the others that are `listed` for it.
template <class Code>
void row_distances(In<Code, 2> values, In<float> scale, In<float> norm, In<Code, 2> other_values, In<float> other_scale,
                   In<float> other_norm, In<int32_t, 2> listed, Out<float, 2> out, int threads) {
  constexpr int64_t kRows = 4096;
  const Codes<Code> a(values, scale, norm), b(other_values, other_scale, other_norm);
  const int64_t each = listed.shape(1);
  require(int64_t(listed.shape(0)) == a.rows && a.width == b.width && out.size() == listed.size(), "wrong shape");
  require(within(listed.data(), listed.size(), 0, b.rows), "no such row");
  parallel(divide_up(a.rows, kRows), threads, [&](Tasks& tasks) {
    for (int64_t task; tasks.next(task);)
      for (int64_t row = task * kRows; row < std::min(a.rows, (task + 1) * kRows); row++)
        for (int64_t i = row * each; i < (row + 1) * each; i++) {
          b.prefetch(listed.data()[std::min(i + 4, a.rows * each - 1)]);
          out.data()[i] = pair_distance(a, row, b, listed.data()[i]);
        }
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("top", top<int8_t>, ReleaseGil()).def("top", top<float>, ReleaseGil());
  module.def("distances", distances<int8_t>, ReleaseGil()).def("distances", distances<float>, ReleaseGil());
  module.def("group_distances", group_distances<int8_t>, ReleaseGil());
  module.def("group_distances", group_distances<float>, ReleaseGil());
  module.def("near_groups", near_groups<int8_t>, ReleaseGil()).def("near_groups", near_groups<float>, ReleaseGil());
  module.def("gains", gains<int8_t>, ReleaseGil()).def("gains", gains<float>, ReleaseGil());
  module.def("row_distances", row_distances<int8_t>, ReleaseGil()).def("row_distances", row_distances<float>, ReleaseGil());
}
