// Vectors rounded to one integer grid, so that integer distances bound true ones from below.
//
// A vector is centred, rotated, clipped to a box and rounded. Only the rounding can move two vectors apart, so
//
//     |x - s| / step  >=  |code(x) - code(s)| - error(x) - error(s)
//
// holds for every centre and step, and for outliers too. A poor grid costs time, never a right answer.
#pragma once
#include <memory>

#include "exact.h"

MEDOID_BEGIN

// AVX2 adds four products of bytes in 16 bits, which leaves 7 bits for a code. It takes two words at a time.
#if defined(MEDOID_AVX2)
using ScreenPart = int8_t;
constexpr int kBox = 63, kPointShift = 64, kStepsAtOnce = 2;
#else
using ScreenPart = Part;
constexpr int kBox = 127, kPointShift = kShift, kStepsAtOnce = 1;
#endif

using Rows = std::vector<int32_t>;

// Some of a matrix's rows on a grid.
struct Gridded {
  struct Row {
    int32_t index;   // in the matrix
    int32_t square;  // of the code's length
    int32_t sum;     // of the code's coordinates
    float error;     // in steps
    float length;    // from the centre, in steps
  };
  int64_t width;
  double step;
  std::vector<Row> rows;
  std::unique_ptr<int8_t[]> codes;

  Gridded(int64_t count, int64_t width, double step)
      : width(width), step(step), rows(count), codes(new int8_t[count * width]) {}
  int8_t* code(int64_t place) const { return codes.get() + place * width; }
};

// Rotates a row that is measured in steps, so that no axis holds much of it, then clips and rounds it.
class Rounder {
 public:
  explicit Rounder(int64_t width) : width_(width) {
    while (2 * turned_ <= width_) turned_ *= 2;
    uint64_t bits = 1;
    for (int64_t i = 0; i < 2 * turned_; i++) signs_.push_back((bits = bits * 6364136223846793005 + 1) >> 63 ? 1 : -1);
  }

  // `row` has room for twice the width, and is overwritten.
  MEDOID_INLINE Gridded::Row round(int32_t index, float* __restrict row, int8_t* __restrict code) const {
    const int64_t width = width_;
    const float size = length(row, width);
    rotate(row, signs_.data(), turned_, row + width);
    if (turned_ < width) rotate(row + width - turned_, signs_.data() + turned_, turned_, row + width);

    int32_t square = 0, sum = 0;
    for (int64_t i = 0; i < width; i++) {
      const float clipped = row[i] > kBox ? kBox : row[i] < -kBox ? -kBox : row[i];
      const float rounded = (clipped + 0x1.8p23f) - 0x1.8p23f;
      const int32_t whole = int32_t(rounded);
      code[i] = whole;
      square += whole * whole;
      sum += whole;
      row[i] = clipped - rounded;
    }
    // Two transforms of up to 12 levels round each coordinate at most 32 times, by 2^-24 each.
    return {index, square, sum, length(row, width) * 1.001f + size * 4e-6f + 1e-3f, size};
  }

 private:
  static MEDOID_INLINE float length(const float* row, int64_t size) {
    Floats sums{};
    int64_t i = 0;
    for (; i + kLanes <= size; i += kLanes) sums += load(row + i) * load(row + i);
    float lanes[kLanes];
    store(lanes, sums);
    MEDOID_UNROLL for (int half = kLanes / 2; half; half /= 2)
      MEDOID_UNROLL for (int lane = 0; lane < half; lane++) lanes[lane] += lanes[lane + half];
    for (; i < size; i++) lanes[0] += row[i] * row[i];
    return std::sqrt(lanes[0]);
  }

  int64_t width_, turned_ = 1;
  std::vector<float> signs_;
};

class Grid {
 public:
  // Fits the grid to `rows` of the points. It is wide enough to reach the nearest of the picks `nearby`.
  template <class Stored>
  Grid(const Vectors<Stored>& points, const Rows& rows, const Vectors<Stored>& picks, const Rows& nearby)
      : dim_(points.dim), width_(divide_up(dim_, 4 * kStepsAtOnce) * 4 * kStepsAtOnce), rounder_(width_),
        centre_(dim_) {
    const int64_t count = std::min<int64_t>({int64_t(rows.size()), 15 + int64_t(rows.size()) / 64, 255});
    auto sampled = [&](int64_t i) { return rows[i * rows.size() / count]; };
    std::vector<double> values(count), factors(count);
    auto quantile = [&](double share) {
      std::nth_element(values.begin(), values.begin() + int64_t(share * count), values.end());
      return values[share * count];
    };
    for (int64_t i = 0; i < count; i++) factors[i] = points.factor(sampled(i));
    for (int64_t axis = 0; axis < dim_; axis++) {
      for (int64_t i = 0; i < count; i++) values[i] = widen(points.row(sampled(i))[axis]) * factors[i];
      centre_[axis] = quantile(0.5);
    }
    for (int64_t i = 0; i < count; i++) values[i] = from_centre(points, sampled(i));
    double to_pick = kInfinity;
    for (int32_t pick : nearby) to_pick = std::min(to_pick, from_centre(picks, pick));
    radius_ = std::max({quantile(0.9), to_pick, 1e-100});
    step_ = kBoxInDeviations * radius_ / std::sqrt(double(width_)) / kBox;
  }

  // About nine in ten of the points lie within this distance of the centre.
  double radius() const { return radius_; }

  template <class Stored>
  Gridded encode(const Vectors<Stored>& vectors, const Rows& rows, int threads) const {
    constexpr int64_t kRows = 1024;
    const int64_t count = rows.size();
    Gridded out(count, width_, step_);
    parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
      std::vector<float> buffer(2 * width_);
      for (int64_t task; tasks.next(task);)
        for (int64_t place = task * kRows; place < std::min(count, (task + 1) * kRows); place++)
          out.rows[place] = encode_row(vectors, rows[place], buffer.data(), out.code(place));
    });
    return out;
  }

 private:
  static constexpr double kBoxInDeviations = 3;

  template <class Stored>
  double from_centre(const Vectors<Stored>& vectors, int32_t index) const {
    double square = 0, factor = vectors.factor(index);
    for (int64_t axis = 0; axis < dim_; axis++) {
      const double offset = widen(vectors.row(index)[axis]) * factor - centre_[axis];
      square += offset * offset;
    }
    return std::sqrt(square);
  }

  template <class Stored>
  MEDOID_INLINE Gridded::Row encode_row(const Vectors<Stored>& vectors, int32_t index, float* __restrict row,
                                        int8_t* __restrict code) const {
    const int64_t dim = dim_, width = width_;
    const Stored* __restrict from = vectors.row(index);
    const double* __restrict centre = centre_.data();
    const double factor = vectors.factor(index), per_step = 1 / step_;
    // This first, wider box keeps an outlier's float32 rounding small.
    const float outer = 128 * std::sqrt(float(width));
    for (int64_t i = 0; i < dim; i++) {
      const float offset = float((widen(from[i]) * factor - centre[i]) * per_step);
      row[i] = offset > outer ? outer : offset < -outer ? -outer : offset;
    }
    for (int64_t i = dim; i < width; i++) row[i] = 0;
    return rounder_.round(index, row, code);
  }

  int64_t dim_, width_;
  Rounder rounder_;
  std::vector<double> centre_;
  double radius_, step_;
};

MEDOID_END
