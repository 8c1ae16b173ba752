// For each point: its nearest site, its few nearest sites, or its distance to every site.
#include "tile.h"

MEDOID_BEGIN

// Streams all sites past each panel of points. A Search sees every tile, in order of site.
template <class Search, class Code, class... Outputs>
void scan(const Codes<Code>& points, const Codes<Code>& sites, int threads, Outputs... outputs) {
  require(points.width == sites.width, "points and sites differ in width");
  const int64_t size = panel_rows(points.rows, threads);
  parallel(divide_up(points.rows, size), threads, [&](Tasks& tasks) {
    Panel<Code> panel(points);
    Strip<Code> strip(sites);
    Search search(sites.rows, outputs...);
    for (int64_t task; tasks.next(task);) {
      panel.fill(task * size, std::min(size, points.rows - task * size));
      search.start(task * size, panel.rows);
      for (int64_t site = 0; site < sites.rows; site += kStrip) {
        strip.fill(site);
        for (int first = 0; first < panel.rows; first += kBlock) {
          Floats distance[kStrip][2];
          distance_tile(panel, first, strip, distance);
          search.see(first, site, distance);
        }
      }
      search.finish(task * size, panel.rows);
    }
  });
}

MEDOID_INLINE Floats least(const Floats (&distance)[kStrip][2], int half) {
  Floats low = distance[0][half];
  MEDOID_UNROLL for (int i = 1; i < kStrip; i++) low = lesser(low, distance[i][half]);
  return low;
}

struct Nearest {
  int32_t* index_out;
  float* distance_out;
  int32_t index[kPanel];
  float best[kPanel];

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
      Ints slot = splat(kStrip - 1);
      MEDOID_UNROLL for (int i = kStrip - 2; i >= 0; i--) slot = distance[i][half] <= low ? splat(i) : slot;
      store(index + lane, low < before ? slot + site : load(index + lane));
      store(best + lane, lesser(low, before));
    }
  }
  void finish(int64_t point, int count) {
    std::copy_n(index, count, index_out + point);
    std::copy_n(best, count, distance_out + point);
  }
};

// Keeps a sorted list in each lane. A new distance sinks to its place, and the rest of the list moves down.
struct Top {
  const int64_t sites, wanted;
  int32_t* index_out;
  float* distance_out;
  std::vector<int32_t> index;  // [vector of lanes][rank][lane]
  std::vector<float> best;

  Top(int64_t sites, int64_t wanted, int32_t* index, float* distance)
      : sites(sites), wanted(wanted), index_out(index), distance_out(distance) {}
  void start(int64_t, int) {
    index.assign(kPanel * wanted, -1);
    best.assign(kPanel * wanted, kInfinity);
  }
  static void insert(float* best, int32_t* index, int64_t rank, const float* values, int32_t site) {
    const Floats value = greater(load(values), Floats{});
    Floats here = load(best + rank * kLanes);
    for (; below(value, here); rank--) {
      const Floats above = rank ? load(best + (rank - 1) * kLanes) : splat(-1.0f);
      const Ints moved = value < above ? load(index + (rank ? rank - 1 : 0) * kLanes) : splat(site);
      store(index + rank * kLanes, value < here ? moved : load(index + rank * kLanes));
      store(best + rank * kLanes, lesser(here, greater(above, value)));
      here = above;
    }
  }
  MEDOID_INLINE void see(int first, int32_t site, const Floats (&distance)[kStrip][2]) {
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int64_t list = (first + half * kLanes) * wanted;
      if (!below(least(distance, half), load(&best[list + (wanted - 1) * kLanes]))) continue;
      float values[kStrip][kLanes];
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) store(values[i], distance[i][half]);
      for (int i = 0; i < std::min<int64_t>(kStrip, sites - site); i++)
        insert(&best[list], &index[list], wanted - 1, values[i], site + i);
    }
  }
  void finish(int64_t point, int count) {
    for (int lane = 0; lane < count; lane++)
      for (int64_t rank = 0; rank < wanted; rank++) {
        const int64_t from = (lane / kLanes * wanted + rank) * kLanes + lane % kLanes;
        index_out[(point + lane) * wanted + rank] = index[from];
        distance_out[(point + lane) * wanted + rank] = best[from];
      }
  }
};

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
  module.def("row_distances", row_distances<int8_t>, ReleaseGil()).def("row_distances", row_distances<float>, ReleaseGil());
}
