// For each point: its nearest site, its few nearest sites, or its distance to every site.
#include "scan.h"

MEDOID_BEGIN

// Writes a matrix with a row for each group of sites: the distance to its nearest member.
struct Least {
  const int64_t sites, groups, points;
  const int32_t* group;
  float* matrix;
  Aligned<float> best;  // [group][lane]

  Least(int64_t sites, int64_t groups, int64_t points, const int32_t* group, float* matrix)
      : sites(sites), groups(groups), points(points), group(group), matrix(matrix) {}
  void start(int64_t, int) { best.assign(groups * kPanel, kInfinity); }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      float* to = best.data() + group[std::min<int64_t>(site + i, sites - 1)] * kPanel + first;
      MEDOID_UNROLL for (int half = 0; half < 2; half++)
        store(to + half * kLanes, lesser(load(to + half * kLanes), distance[i][half]));
    }
  }
  void finish(int64_t point, int count) {
    for (int64_t row = 0; row < groups; row++)
      for (int lane = 0; lane < count; lane++) matrix[row * points + point + lane] = std::max(0.0f, best[row * kPanel + lane]);
  }
};

struct Visit {
  int32_t group, point;
};

// Lists each point's nearest group, and those nearer than `stretch` times that plus the point's slack.
struct NearGroups : Least {
  const float stretch, *slack;
  int32_t* home_out;
  std::vector<Visit>* lists;  // one for each kBlock points
  std::vector<Visit> visits;
  alignas(64) float low[kPanel];

  NearGroups(int64_t sites, int64_t groups, const int32_t* group, float stretch, const float* slack, int32_t* home,
             std::vector<Visit>* lists)
      : Least(sites, groups, 0, group, nullptr), stretch(stretch), slack(slack), home_out(home), lists(lists) {}
  void start(int64_t, int) { best.resize(groups * kPanel, kInfinity), std::fill_n(low, kPanel, kInfinity); }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    Least::see(first, site, distance);
    MEDOID_UNROLL for (int lane = 0; lane < kBlock; lane += kLanes)
      store(low + first + lane, lesser(load(low + first + lane), least(distance, lane / kLanes)));
  }
  void finish(int64_t point, int count) {
    alignas(64) float reach[kPanel], bar[kPanel];  // the bar lets the nearest through too
    int32_t* const home = home_out + point;
    std::fill_n(home, count, -1), std::fill_n(bar, kPanel, -kInfinity);
    for (int lane = 0; lane < count; lane++) {
      low[lane] = std::max(low[lane], 0.0f);
      reach[lane] = std::max(low[lane] * stretch + slack[point + lane], std::numeric_limits<float>::min());
      bar[lane] = std::max(reach[lane], low[lane] * 1.000001f + 1e-37f);
    }
    visits.clear();
    for (int32_t row = 0; row < groups; row++) {
      float* distances = &best[row * kPanel];
      uint8_t lanes[kPanel + 4];
      int near = 0;
      MEDOID_UNROLL for (int first = 0; first < kPanel; first += 64) {
        uint64_t word = 0;
        MEDOID_UNROLL for (int i = 0; i < 64; i += kLanes)
          word |= uint64_t{below(load(distances + first + i), load(bar + first + i))} << i;
        const int end = near + __builtin_popcountll(word);
        // Four at a time, so that the branch is nearly always foreseen.
        do MEDOID_UNROLL for (int i = 0; i < 4; i++, word &= word - 1) lanes[near++] = first + __builtin_ctzll(word | 1ull << 63);
        while (word);
        near = end;
      }
      for (int i = 0; i < near; i++) {
        const int lane = lanes[i];
        const bool is_home = (distances[lane] <= low[lane]) & (home[lane] < 0);
        home[lane] += is_home * (row + 1);
        if (is_home | (distances[lane] < reach[lane])) visits.push_back({row, int32_t(point + lane)});
      }
      std::fill_n(distances, kPanel, kInfinity);
    }
    lists[point / kBlock] = visits;
  }
};

void require_groups(const In<int32_t>& group, int64_t sites, int64_t groups) {
  require(int64_t(group.size()) == sites && within(group.data(), sites, 0, groups), "one group for each site");
}

// Returns how many visits there are, and writes them if they fit. Those to one group are in order of point.
template <class Code>
int64_t near_groups(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> site_values,
                    In<float> site_scale, In<float> site_norm, In<int32_t> group, int64_t groups, double stretch,
                    In<float> slack, Out<int32_t> home, Out<int32_t, 2> visits, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), sites(site_values, site_scale, site_norm);
  require(int64_t(slack.size()) == points.rows && home.size() == slack.size() && visits.shape(0) == 2, "wrong shape");
  require(groups > 0, "no groups");
  require_groups(group, sites.rows, groups);
  std::vector<std::vector<Visit>> lists(divide_up(points.rows, kBlock));
  scan<NearGroups>(points, sites, threads, groups, group.data(), float(stretch), slack.data(), home.data(), lists.data());
  size_t count = 0;
  for (const auto& list : lists)
    for (const Visit& visit : list)
      if (count++ < visits.shape(1)) visits(0, count - 1) = visit.group, visits(1, count - 1) = visit.point;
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
void row_distances(In<Code, 2> values, In<float> scale, In<float> norm, In<Code, 2> other_values, In<float> other_scale,
                   In<float> other_norm, Out<float> out) {
  const Codes<Code> a(values, scale, norm), b(other_values, other_scale, other_norm);
  require(a.rows == b.rows && a.width == b.width && int64_t(out.size()) == a.rows, "wrong shape");
  for (int64_t row = 0; row < a.rows; row++) {
    const Code *x = a.row(row), *y = b.row(row);
    std::conditional_t<kQuantised<Code>, int32_t, float> sum = 0;
    for (int64_t i = 0; i < a.width; i++) sum += kQuantised<Code> ? x[i] * y[i] : (x[i] - y[i]) * (x[i] - y[i]);
    if constexpr (kQuantised<Code>)
      out(row) = std::max(0.0f, (a.norm[row] + b.norm[row]) - float(sum) * (a.scale[row] * (2 * b.scale[row])));
    else
      out(row) = sum;
  }
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("top", top<int8_t>, ReleaseGil()).def("top", top<float>, ReleaseGil());
  module.def("distances", distances<int8_t>, ReleaseGil()).def("distances", distances<float>, ReleaseGil());
  module.def("group_distances", group_distances<int8_t>, ReleaseGil());
  module.def("group_distances", group_distances<float>, ReleaseGil());
  module.def("near_groups", near_groups<int8_t>, ReleaseGil()).def("near_groups", near_groups<float>, ReleaseGil());
  module.def("row_distances", row_distances<int8_t>, ReleaseGil()).def("row_distances", row_distances<float>, ReleaseGil());
}
