// Two searches, each for many groups in one call. In each group some rows of one set of codes meet some of another.
#include "scan.h"

MEDOID_BEGIN

// Group g has the rows of `all` that `rows` names from start[g] up to start[g + 1].
template <class Code>
struct Runs {
  const Codes<Code> all;
  const int64_t *rows, *start;
  const int64_t groups, size;

  Runs(const Codes<Code>& all, const In<int64_t>& rows, const In<int64_t>& start)
      : all(all), rows(rows.data()), start(start.data()), groups(int64_t(start.size()) - 1), size(rows.size()) {
    require(groups >= 0 && !start(0) && start(groups) == size && std::is_sorted(this->start, this->start + groups + 1),
            "the groups must share out the rows");
    require(size <= std::numeric_limits<int32_t>::max(), "too many rows");
    require(std::all_of(this->rows, this->rows + size, [&](int64_t row) { return 0 <= row && row < all.rows; }), "no such row");
  }
};

// One group's rows side by side. They are copied, unless they lie so already.
template <class Code>
struct Gathered {
  std::vector<Code> values;
  std::vector<float> scale, norm;

  Codes<Code> of(const Runs<Code>& runs, int64_t group) {
    const Codes<Code>& all = runs.all;
    const int64_t *rows = runs.rows + runs.start[group], count = runs.start[group + 1] - runs.start[group];
    if (count && std::adjacent_find(rows, rows + count, [](int64_t a, int64_t b) { return b != a + 1; }) == rows + count)
      return {all.row(*rows), all.scale + *rows, all.norm + *rows, count, all.width};
    values.resize(count * all.width), scale.resize(count), norm.resize(count);
    for (int64_t i = 0; i < count; i++) {
      std::copy_n(all.row(rows[i]), all.width, &values[i * all.width]);
      scale[i] = all.scale[rows[i]], norm[i] = all.norm[rows[i]];
    }
    return {values.data(), scale.data(), norm.data(), count, all.width};
  }
};

// Calls search(group, its rows of the first, its rows of the second, threads) for each group with any of the first.
template <class Code, class Search>
void each_group(const Runs<Code>& first, const Runs<Code>& second, int threads, Search search) {
  require(first.groups == second.groups, "both sides must have the same groups");
  parallel(first.groups, threads, [&](Tasks& tasks) {
    Gathered<Code> ours, theirs;
    for (int64_t group; tasks.next(group);)
      if (const int64_t rows = first.start[group + 1] - first.start[group])
        search(group, ours.of(first, group), theirs.of(second, group), int(std::max<int64_t>(threads * rows / first.size, 1)));
  });
}

// The losses of objectives.py, which the caller clips to 0 and 1. The parameter is gamma, or the reach.
enum Kind { kCosine, kRbf, kCoverage };

template <Kind kind>
MEDOID_INLINE Floats loss(Floats distance, float parameter) {
  const Floats zero{}, one = zero + 1;
  if (kind == kCosine) return distance * 0.5f;
  if (kind == kCoverage) return distance < parameter ? zero : one;
  const Floats power = greater(distance, zero) * parameter, small = power * (1.0f / 64);
  Floats loss = small * (1.0f / 6);
  MEDOID_UNROLL for (int term = 5; term; term--) loss = (1 - loss) * small * (1.0f / term);
  MEDOID_UNROLL for (int halving = 0; halving < 6; halving++) loss *= 2 - loss;
  return power < 17.5f ? loss : one;
}

// The sites are in the lanes, and sums run down a lane in order of row, so every instruction set gives the same.
template <Kind kind>
struct Left {
  static constexpr int kRun = 32;  // rows that are added in float32: whole strips of any length
  const int64_t rows;
  const float parameter, *weight, *low, *high;
  double* out;
  double sums[kPanel];
  float recent[kPanel];

  Left(int64_t rows, float parameter, const float* weight, const float* low, const float* high, double* out)
      : rows(rows), parameter(parameter), weight(weight), low(low), high(high), out(out) {}
  void start(int64_t, int) { std::fill_n(sums, kPanel, 0), std::fill_n(recent, kPanel, 0); }
  MEDOID_INLINE void see(int first, int32_t row, const Floats (&distance)[kStrip][2]) {
    Floats sum[2] = {load(recent + first), load(recent + first + kLanes)};
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      if (__builtin_expect(row + i >= rows, false)) break;
      const Floats least = splat(low[row + i]), most = splat(high[row + i]);
      MEDOID_UNROLL for (int half = 0; half < 2; half++)
        sum[half] += greater(lesser(loss<kind>(distance[i][half], parameter), most), least) * weight[row + i];
    }
    store(recent + first, sum[0]), store(recent + first + kLanes, sum[1]);
    if ((row + kStrip) % kRun == 0)
      for (int lane = first; lane < first + kBlock; lane++) sums[lane] += recent[lane], recent[lane] = 0;
  }
  void finish(int64_t site, int count) {
    for (int lane = 0; lane < count; lane++) out[site + lane] = sums[lane] + recent[lane];
  }
};

template <Kind kind, class Code>
constexpr auto scan_left = scan<Left<kind>, Code, float, const float*, const float*, const float*, double*>;

// For each site: the weighted sum of its group's points' losses under it, each clipped to its `low` and `high`.
template <class Code>
void grouped_left(In<Code, 2> values, In<float> scale, In<float> norm, In<int64_t> site_rows, In<int64_t> site_start,
                  In<int64_t> point_rows, In<int64_t> point_start, In<float> weight, In<float> low, In<float> high,
                  int kind, double parameter, Out<double> left, int threads) {
  const Codes<Code> codes(values, scale, norm);
  const Runs<Code> sites(codes, site_rows, site_start), points(codes, point_rows, point_start);
  require(weight.size() == point_rows.size() && low.size() == weight.size() && high.size() == weight.size(),
          "one weight and two losses for each point");
  require(left.size() == site_rows.size() && kind >= 0 && kind <= kCoverage, "wrong arguments");
  for (size_t i = 0; i < low.size(); i++) require(0 <= low(i) && low(i) <= high(i) && high(i) <= 1, "wrong losses");
  const auto search = kind == kCosine ? scan_left<kCosine, Code> : kind == kRbf ? scan_left<kRbf, Code> : scan_left<kCoverage, Code>;
  each_group(sites, points, threads, [&](int64_t group, const Codes<Code>& ours, const Codes<Code>& theirs, int share) {
    const int64_t first = points.start[group];
    search(ours, theirs, share, float(parameter), weight.data() + first, low.data() + first, high.data() + first,
           left.data() + sites.start[group]);
  });
}

// For each point: the places in `site_rows` of its group's nearest sites, and their distances. Spare ones are -1, inf.
template <class Code>
void grouped_top(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<int64_t> point_rows,
                 In<int64_t> point_start, In<Code, 2> site_values, In<float> site_scale, In<float> site_norm,
                 In<int64_t> site_rows, In<int64_t> site_start, Out<int32_t, 2> index, Out<float, 2> distance, int threads) {
  const Runs<Code> points({point_values, point_scale, point_norm}, point_rows, point_start);
  const Runs<Code> sites({site_values, site_scale, site_norm}, site_rows, site_start);
  const int64_t wanted = index.shape(1);
  require(wanted > 0 && int64_t(index.shape(0)) == points.size && distance.size() == index.size(), "wrong output shape");
  each_group(points, sites, threads, [&](int64_t group, const Codes<Code>& ours, const Codes<Code>& theirs, int share) {
    int32_t* places = index.data() + points.start[group] * wanted;
    float* distances = distance.data() + points.start[group] * wanted;
    if (wanted == 1)
      scan<Nearest>(ours, theirs, share, places, distances);
    else
      scan<Top>(ours, theirs, share, wanted, places, distances);
    const int32_t first = sites.start[group];
    for (int64_t i = 0; i < ours.rows * wanted; i++) places[i] += places[i] < 0 ? 0 : first;
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("grouped_left", grouped_left<int8_t>, ReleaseGil()).def("grouped_left", grouped_left<float>, ReleaseGil());
  module.def("grouped_top", grouped_top<int8_t>, ReleaseGil()).def("grouped_top", grouped_top<float>, ReleaseGil());
}
