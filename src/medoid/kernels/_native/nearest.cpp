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
  require(int64_t(group.size()) == sites.rows &&
              std::all_of(group.data(), group.data() + sites.rows, [=](int32_t each) { return 0 <= each && each < groups; }),
          "one group for each site");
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
  module.def("row_distances", row_distances<int8_t>, ReleaseGil()).def("row_distances", row_distances<float>, ReleaseGil());
}
