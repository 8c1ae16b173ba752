// For each point: its nearest site, its few nearest sites, or its distance to every site.
#include "scan.h"

MEDOID_BEGIN

// Marks the cells that each point visits: those that are within its margin of being the nearest.
// If their sizes add up to more than `most`, the furthest are left out.
struct Visits {
  static constexpr int kHalvings = 10;
  const int64_t cells, row_bytes;
  const float* margins;
  const int32_t* size;
  const int32_t most;
  uint8_t* bits;               // [cell][point / 8]
  std::vector<float> stored;   // [vector of lanes][cell][lane]
  std::vector<uint8_t> marks;  // the panel's part of `bits`, whose rows lie too far apart to write bit by bit
  float nearest[kPanel], margin[kPanel] = {};

  Visits(int64_t cells, int64_t row_bytes, const float* margins, const int32_t* size, int32_t most, uint8_t* bits)
      : cells(cells), row_bytes(row_bytes), margins(margins), size(size), most(most), bits(bits),
        stored(kPanel * (cells + kStrip)), marks(cells * kPanel / 8) {}
  void start(int64_t point, int count) {
    std::fill_n(nearest, kPanel, kInfinity);
    std::copy_n(margins + point, count, margin);
  }
  float* lanes(int first) { return stored.data() + first * (cells + kStrip); }
  MEDOID_INLINE void see(int first, int32_t cell, const Floats (&distance)[kStrip][2]) {
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int lane = first + half * kLanes;
      float* to = lanes(lane) + cell * kLanes;
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) store(to + i * kLanes, distance[i][half]);
      store(nearest + lane, lesser(load(nearest + lane), least(distance, half)));
    }
  }
  MEDOID_INLINE Ints met(const float* distance, Floats radius) const {
    Ints even{}, odd{};
    int64_t cell = 0;
    for (; cell + 1 < cells; cell += 2) {
      even = load(distance + cell * kLanes) <= radius ? even + size[cell] : even;
      odd = load(distance + (cell + 1) * kLanes) <= radius ? odd + size[cell + 1] : odd;
    }
    if (cell < cells) even = load(distance + cell * kLanes) <= radius ? even + size[cell] : even;
    return even + odd;
  }
  Floats radius(int lane) {
    const float* distance = lanes(lane);
    const Floats least = greater(load(nearest + lane), Floats{}), wanted = least + load(margin + lane);
    const Floats excess = __builtin_convertvector(met(distance, wanted) - most, Floats);
    if (!below(Floats{}, excess)) return wanted;
    Floats furthest = least;
    for (int64_t cell = 0; cell < cells; cell++) furthest = greater(furthest, load(distance + cell * kLanes));
    // Bisects on the bits of a float, which order as it does and halve a ratio at each step.
    Ints low = (Ints)least, high = (Ints)lesser(furthest, greater(wanted, least));
    for (int halving = 0; halving < kHalvings; halving++) {
      const Ints middle = low + ((high - low) >> 1), sites = met(distance, (Floats)middle);
      low = sites <= most ? middle : low;
      high = sites <= most ? high : middle;
    }
    return excess > 0 ? (Floats)low : wanted;
  }
  void finish(int64_t point, int count) {
    for (int first = 0; first < count; first += kBlock) {
      const float *low = lanes(first), *high = lanes(first + kLanes);
      const Floats low_radius = radius(first), high_radius = radius(first + kLanes);
      const uint32_t real = count - first >= 32 ? ~0u : (1u << (count - first)) - 1;
      uint8_t* to = marks.data() + first / 8;
      for (int64_t cell = 0, stop = cells; cell < stop; cell++) {
        const uint32_t near = real & ~(below(low_radius, load(low + cell * kLanes)) |
                                       below(high_radius, load(high + cell * kLanes)) << kLanes);
        std::memcpy(to + cell * (kPanel / 8), &near, kBlock / 8);
      }
    }
    for (int64_t cell = 0; cell < cells; cell++)
      std::memcpy(bits + cell * row_bytes + point / 8, &marks[cell * (kPanel / 8)], divide_up(count, 8));
  }
};

// Writes a matrix with a row for each group of sites: the distance to its nearest member.
struct Least {
  const int64_t sites, groups, points;
  const int32_t* group;
  float* matrix;
  std::vector<float> best;  // [group][lane]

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
void visits(In<Code, 2> point_values, In<float> point_scale, In<float> point_norm, In<Code, 2> centre_values,
            In<float> centre_scale, In<float> centre_norm, In<float> margin, In<int32_t> size, int32_t most,
            Out<uint8_t, 2> bits, int threads) {
  const Codes<Code> points(point_values, point_scale, point_norm), centres(centre_values, centre_scale, centre_norm);
  require(centres.rows > 0 && int64_t(size.size()) == centres.rows, "one size for each cell");
  require(int64_t(margin.size()) == points.rows, "one margin for each point");
  require(int64_t(bits.shape(0)) == centres.rows && int64_t(bits.shape(1)) == divide_up(points.rows, 64) * 8, "wrong output shape");
  scan<Visits>(points, centres, threads, int64_t(bits.shape(1)), margin.data(), size.data(), most, bits.data());
}

// The distance from each row to the same row of the others, as distance_tile would give it.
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
  module.def("visits", visits<int8_t>, ReleaseGil()).def("visits", visits<float>, ReleaseGil());
  module.def("distances", distances<int8_t>, ReleaseGil()).def("distances", distances<float>, ReleaseGil());
  module.def("group_distances", group_distances<int8_t>, ReleaseGil());
  module.def("group_distances", group_distances<float>, ReleaseGil());
  module.def("row_distances", row_distances<int8_t>, ReleaseGil()).def("row_distances", row_distances<float>, ReleaseGil());
}
