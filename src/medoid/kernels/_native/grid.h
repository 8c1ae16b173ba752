// Vectors rounded to one integer grid, so that integer distances bound true ones from below.
//
// A vector is centred, rotated, clipped to a box and rounded. Only the rounding can move two vectors apart, so
//
//     |x - s| / step  >=  |code(x) - code(s)| - error(x) - error(s)
//
// holds for every centre and step, and for outliers too. A poor grid costs time, never a right answer.
#pragma once
#include <sys/mman.h>

#include <cstdlib>
#include <memory>
#include <numeric>

#include "amx.h"
#include "exact.h"

MEDOID_BEGIN

// AVX2 sums products of bytes in 16 bits, which leaves 7 bits for a code. Bytes are taken two words at a time.
constexpr int kSmallBox = 63, kBox = kLanes == 8 ? kSmallBox : 127, kStepsAtOnce = sizeof(Part) == 1 ? 2 : 1;

constexpr int64_t kLine = 64;  // bytes of the cache

constexpr int kTilePicks = 4;  // that the screen reads at once, or with AMX kAmxRows, also at the end of the codes

using Rows = std::vector<int32_t>;

inline Rows rows_between(int64_t first, int64_t last) {
  Rows rows(last - first);
  std::iota(rows.begin(), rows.end(), first);
  return rows;
}

inline Rows spread(const Rows& rows, int64_t count) {
  Rows some(count);
  for (int64_t i = 0; i < count; i++) some[i] = rows[i * rows.size() / count];
  return some;
}

inline double quantile(std::vector<double> values, double share) {
  const auto place = values.begin() + int64_t(share * values.size());
  std::nth_element(values.begin(), place, values.end());
  return *place;
}

// Memory that begins on a cache line. Hits read codes at random, so large blocks ask for large pages.
inline std::shared_ptr<int8_t> allocate(int64_t bytes) {
  const int64_t unit = bytes < 4 << 20 ? 64 : 2 << 20, size = (bytes / unit + 1) * unit;
  void* start = std::aligned_alloc(unit, size);
  if (!start) throw std::bad_alloc();
#if defined(MADV_HUGEPAGE)
  if (unit > 64) madvise(start, size, MADV_HUGEPAGE);
#endif
  return {static_cast<int8_t*>(start), std::free};
}

// Rows on a grid, padded with zeros to whole registers. Each of their prefixes of the rising `widths` is a code too: a rung.
struct Rungs {
  Rows widths;
  int64_t width, stride;
  double step;
  int box;                // the largest number
  bool is_short = false;  // so that AVX2 seldom wraps a sum of all its words
  std::shared_ptr<int8_t> values;
  std::vector<float> errors;

  Rungs(int64_t count, const Rows& widths, double step, int box)
      : widths(widths), width(widths.back()), stride(divide_up(width, sizeof(Ints)) * sizeof(Ints)), step(step), box(box),
        values(allocate((count + kAmxRows) * stride)), errors(count * widths.size()) {}
  int64_t count() const { return errors.size() / widths.size(); }
  int8_t* code(int64_t place) const { return values.get() + place * stride; }
  const float* error(int64_t place) const { return errors.data() + place * widths.size(); }  // in steps, on each rung
};

// Some of a matrix's rows, whole.
struct Gridded : Rungs {
  Rows index;                  // in the matrix
  std::vector<float> lengths;  // from the centre, in steps

  Gridded(const Rows& rows, int64_t width, double step)
      : Rungs(rows.size(), {int32_t(width)}, step, kBox), index(rows), lengths(rows.size()) {}
};

MEDOID_INLINE void prefetch(const void* start, int64_t bytes) {
  for (int64_t byte = 0; byte < std::min<int64_t>(bytes, 2048); byte += 64)
    __builtin_prefetch(static_cast<const char*>(start) + byte);
}

MEDOID_INLINE float length(const float* row, int64_t size) {
  Floats sums[4] = {};
  int64_t i = 0;
  for (; i + 4 * kLanes <= size; i += 4 * kLanes)
    MEDOID_UNROLL for (int j = 0; j < 4; j++) sums[j] = fused(sums[j], load(row + i + j * kLanes), load(row + i + j * kLanes));
  for (; i + kLanes <= size; i += kLanes) sums[0] += load(row + i) * load(row + i);
  float square = fold<kLanes / 2>((sums[0] + sums[1]) + (sums[2] + sums[3]), std::make_integer_sequence<int, kLanes>{});
  for (; i < size; i++) square += row[i] * row[i];
  return std::sqrt(square);
}

// Clips and rounds a row that is measured in steps, and leaves in it what rounding moved.
MEDOID_INLINE void round_row(float* __restrict row, int8_t* __restrict code, int64_t width, float box) {
  int64_t i = 0;
#if defined(MEDOID_VNNI)
  for (; i + kLanes <= width; i += kLanes) {
    const Floats clipped = _mm512_range_ps(load(row + i), splat(box), 2);
    _mm_storeu_si128(reinterpret_cast<__m128i*>(code + i), _mm512_cvtepi32_epi8(_mm512_cvtps_epi32(clipped)));
    store(row + i, _mm512_reduce_ps(clipped, 8));
  }
#endif
  for (; i < width; i++) {
    const float clipped = row[i] > box ? box : row[i] < -box ? -box : row[i];
    const float rounded = nearest_whole(clipped);
    code[i] = int32_t(rounded);
    row[i] = clipped - rounded;
  }
}

// Rotates rows so that no axis holds much of them.
class Mixer {
 public:
  explicit Mixer(int64_t width) : width_(width) {
    while (2 * turned_ <= width_) turned_ *= 2;
    uint64_t bits = 1;
    for (int64_t i = 0; i < 2 * turned_; i++) signs_.push_back((bits = bits * 6364136223846793005 + 1) >> 63 ? 1 : -1);
  }

  // Two transforms of up to 12 levels round each coordinate at most 32 times, by 2^-24 each.
  static constexpr float kError = 4e-6f;

  MEDOID_INLINE void mix(float* row) const {
    // One transform of every few registers spreads a long row well enough, for half the work.
    if (kLanes > 4 && width_ % (kHeld * kLanes) == 0) {
      for (int64_t first = 0, stride = width_ / kHeld; first < stride; first += kLanes)
        rotate_registers<kHeld>(row + first, &signs_[first], 1 / std::sqrt(float(kHeld * kLanes)), stride);
      return;
    }
    rotate(row, signs_.data(), turned_);
    if (turned_ < width_) rotate(row + width_ - turned_, signs_.data() + turned_, turned_);
  }

 private:
  int64_t width_, turned_ = 1;
  Aligned<float> signs_;
};

// The step at which the box holds so many standard deviations of the coordinates of mixed rows of this length.
inline double step_for(double length, int64_t width, int box, double deviations) {
  return deviations * length / std::sqrt(double(width)) / box;
}

class Grid {
 public:
  // With the centre within so many steps, `read` rounds to float32 four times. That moves a vector by less than
  // kReadError steps, and 2^-22 of its length.
  static constexpr float kNearCentre = 1 << 15, kReadError = 1e-2f;

  // Fits the grid to `rows` of the points, or to a lump of a quarter or more that it could not see into otherwise.
  // It is wide enough to reach the nearest of the picks `nearby`.
  template <class Stored>
  Grid(const Vectors<Stored>& points, const Rows& rows, const Vectors<Stored>& picks, const Rows& nearby)
      : dim_(points.dim), width_(divide_up(dim_, 4 * kStepsAtOnce) * 4 * kStepsAtOnce), mixer_(width_),
        centre_(dim_) {
    const int64_t count = std::min<int64_t>({int64_t(rows.size()), 15 + int64_t(rows.size()) / 64, 255});
    const Rows sample = spread(rows, count);
    double most = centre_on(points, sample), to_pick = kInfinity;
    for (int32_t tried : spread(sample, count < 48 ? 0 : 12)) {
      Rows lump;
      for (int64_t first = 0; first + kDoubleLanes <= count; first += kDoubleLanes) {
        const Doubles close = points.closeness(points, [&](int i) MEDOID_LAMBDA { return std::pair(tried, sample[first + i]); });
        for (int i = 0; i < kDoubleLanes; i++)
          if (points.distance_within(close[i]) < kLump * most) lump.push_back(sample[first + i]);
      }
      if (4 * int64_t(lump.size()) < count) continue;
      most = centre_on(points, lump);
      break;
    }
    for (int32_t pick : nearby) to_pick = std::min(to_pick, from_centre(picks, pick));
    radius_ = std::max({most, to_pick, 1e-100});
    step_ = step_for(radius_, width_, kBox, 3);
    if (std::inner_product(centre_.begin(), centre_.end(), centre_.begin(), 0.0) < kNearCentre * kNearCentre * step_ * step_)
      for (double place : centre_) centre_in_steps_.push_back(place / step_);
  }

  // About nine in ten of the points lie within this distance of the centre.
  double radius() const { return radius_; }
  double step() const { return step_; }
  int64_t width() const { return width_; }

  template <class Stored>
  Gridded encode(const Vectors<Stored>& vectors, const Rows& rows, int threads) const {
    constexpr int64_t kRows = 1024;
    const int64_t count = rows.size();
    Gridded out(rows, width_, step_);
    parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
      Aligned<float> buffer(width_);
      float* row = buffer.data();
      for (int64_t task; tasks.next(task);)
        for (int64_t place = task * kRows; place < std::min(count, (task + 1) * kRows); place++) {
          prefetch(vectors.row(rows[std::min(place + 2, count - 1)]), dim_ * sizeof(Stored));
          read_mixed(vectors, rows[place], row);
          const float size = out.lengths[place] = length(row, width_);
          round_row(row, out.code(place), width_, kBox);
          std::fill(out.code(place) + width_, out.code(place) + out.stride, 0);
          out.errors[place] = length(row, width_) * 1.001f + size * Mixer::kError + kReadError;
        }
    });
    return out;
  }

  template <class Stored>
  MEDOID_INLINE void read_mixed(const Vectors<Stored>& vectors, int32_t index, float* row) const {
    read(vectors, index, row);
    std::fill(row + dim_, row + width_, 0);
    mixer_.mix(row);
  }

  // A vector's offset from the centre, in steps.
  template <class Stored>
  MEDOID_INLINE void read(const Vectors<Stored>& vectors, int32_t index, float* row) const {
    const int64_t dim = dim_;
    const double factor = vectors.factor(index), per_step = 1 / step_;
    const Stored* const stored = vectors.row(index);
    const float outer = outer_;
    int64_t done = 0;
    if (const double scale = factor * per_step; !centre_in_steps_.empty() && 1e-30 < scale && scale < 1e30)
      for (const float* centre = centre_in_steps_.data(); done + kLanes <= dim; done += kLanes) {
        const Floats offset = to_floats(stored + done) * float(scale) - load(centre + done);
        store(row + done, lesser(greater(offset, splat(-outer)), splat(outer)));
      }
    const float* from = floats(stored + done, dim - done, row + done) - done;
    const double* __restrict centre = centre_.data();
    MEDOID_PRAGMA(GCC ivdep) for (int64_t i = done; i < dim; i++) {
      const float offset = float((from[i] * factor - centre[i]) * per_step);
      row[i] = offset > outer ? outer : offset < -outer ? -outer : offset;
    }
  }

 private:
  static constexpr double kLump = 0.45;  // of the radius: the distance between its rows

  // Takes medians of three rows until one is left. Returns the distance within which most of the sample then lies.
  template <class Stored>
  double centre_on(const Vectors<Stored>& points, const Rows& sample) {
    const int64_t dim = dim_;
    Aligned<double> rows(sample.size() * dim);
    for (size_t i = 0; i < sample.size(); i++) scaled(points, sample[i], &rows[i * dim]);
    for (size_t left = sample.size(); left >= 3; left /= 3)
      for (size_t i = 0; i < left / 3; i++) {
        const double *a = &rows[3 * i * dim], *b = a + dim, *c = b + dim;
        double* const to = &rows[i * dim];
        MEDOID_PRAGMA(GCC ivdep) for (int64_t axis = 0; axis < dim; axis++) {
          const double x = a[axis], y = b[axis], z = c[axis], low = x < y ? x : y, high = x < y ? y : x, capped = z < high ? z : high;
          to[axis] = capped < low ? low : capped;
        }
      }
    std::copy_n(rows.data(), dim, centre_.data());
    std::vector<double> distances;
    for (int32_t row : sample) distances.push_back(from_centre(points, row));
    return quantile(distances, 0.9);
  }

  template <class Stored>
  void scaled(const Vectors<Stored>& vectors, int32_t index, double* to) const {
    const double factor = vectors.factor(index);
    to_doubles(vectors.row(index), dim_, to);
    for (int64_t axis = 0, dim = dim_; axis < dim; axis++) to[axis] *= factor;
  }

  template <class Stored>
  double from_centre(const Vectors<Stored>& vectors, int32_t index) const {
    Aligned<double> row(dim_);
    scaled(vectors, index, row.data());
    return std::sqrt(std::transform_reduce(row.begin(), row.end(), centre_.begin(), 0.0, std::plus{},
                                           [](double a, double b) { return (a - b) * (a - b); }));
  }

  int64_t dim_, width_;
  Mixer mixer_;
  Aligned<double> centre_;
  Aligned<float> centre_in_steps_;  // none if it is too far away for float32
  const float outer_ = 128 * std::sqrt(float(width_));  // a first, wider box, which keeps an outlier's float32 rounding small
  double radius_, step_;
};

MEDOID_END
