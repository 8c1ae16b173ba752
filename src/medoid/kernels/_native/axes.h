// Vectors projected on some axes, as codes of which each of several prefixes bounds distances from below.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// Its shape is padded with zeros to whole tiles of `Axes::project`.
template <class Number>
struct Padded {
  static constexpr int kPadding = 32;
  int64_t rows, columns;
  Aligned<Number> values;

  Padded(int64_t rows, int64_t columns)
      : rows(divide_up(rows, kPadding) * kPadding), columns(divide_up(columns, kPadding) * kPadding),
        values(this->rows * this->columns) {}
  Number* row(int64_t index) { return values.data() + index * columns; }
  const Number* row(int64_t index) const { return values.data() + index * columns; }
};
using Matrix = Padded<float>;

// Each lane adds the dot product of the two 16-bit numbers in its words.
MEDOID_INLINE Ints add_pairs(Ints sum, Ints a, Ints b) {
#if defined(MEDOID_VNNI)
  __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
  return sum;
#elif defined(MEDOID_AVX2)
  Ints products;
  __asm__("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sum), "=&x"(products) : "x"(a), "x"(b));
  return sum;
#elif defined(__SSE2__)
  return sum + (Ints)_mm_madd_epi16((__m128i)a, (__m128i)b);
#else
  const auto low = [](Ints words) { return ((words & 0xffff) ^ 0x8000) - 0x8000; };
  return sum + low(a) * low(b) + (a >> 16) * (b >> 16);
#endif
}

// Up to `width` axes at right angles, the most telling first. Whatever they are, `project` never lengthens a vector.
// They and the rows are rounded to 16 bits, which multiply twice as fast as float32.
class Axes {
 public:
  // `columns` has a row for each dimension. The first `mixed` axes are rotated to hold equal shares.
  Axes(const In<float, 2>& columns, int64_t width, int64_t mixed)
      : dim(columns.shape(0)), width(width), pairs_(divide_up(dim, 2)),
        panels_(divide_up(width, kPanel) * pairs_ * kPanel * 2) {
    Matrix axes(width, dim);
    std::vector<float> row(width);
    const Mixer mixer(mixed);
    for (int64_t i = 0; i < dim; i++) {
      std::copy_n(&columns(i, 0), width, row.data());
      mixer.mix(row.data());
      for (int64_t axis = 0; axis < width; axis++)
        panels_[((axis / kPanel * pairs_ + i / 2) * kPanel + axis % kPanel) * 2 + i % 2] = axes.row(axis)[i] =
            nearest_whole(std::clamp(row[axis], -1.f, 1.f) * kLength);
    }
    stretch_ = stretch(axes);
  }

  // Rounds a row of this `length` for `project`, and returns the factor that undoes its scale and that of the axes.
  MEDOID_INLINE float shorten(const float* __restrict row, float length, int16_t* __restrict out) const {
    const float scale = kProduct / stretch_ / std::max(length, 1e-3f);
    for (int64_t i = 0, size = dim; i < size; i++) out[i] = int32_t(nearest_whole(row[i] * scale));
    return 1 / (scale * stretch_);
  }

  // The first `count` of the `rows` on the axes, each times its factor.
  void project(const Padded<int16_t>& rows, const float* factors, int64_t count, Matrix& out) const {
    const int64_t pairs = pairs_, stride = rows.columns / 2;
    for (int64_t column = 0; column < width; column += kPanel) {
      const int32_t* panel = reinterpret_cast<const int32_t*>(panels_.data()) + column * pairs;
      for (int64_t first = 0; first < count; first += kTileRows) {
        const int32_t* words = reinterpret_cast<const int32_t*>(rows.row(first));
        Ints sums[kTileRows][2] = {};
        for (int64_t i = 0; i < pairs; i++) {
          const Ints halves[2] = {load(panel + i * kPanel), load(panel + i * kPanel + kLanes)};
          MEDOID_UNROLL for (int r = 0; r < kTileRows; r++)
            MEDOID_UNROLL for (int half = 0; half < 2; half++)
              sums[r][half] = add_pairs(sums[r][half], splat(words[r * stride + i]), halves[half]);
        }
        MEDOID_UNROLL for (int r = 0; r < kTileRows; r++)
          MEDOID_UNROLL for (int half = 0; half < 2; half++)
            store(out.row(first + r) + column + half * kLanes,
                  __builtin_convertvector(sums[r][half], Floats) * factors[first + r]);
      }
    }
  }

  // The most that rounding moves a projection, as a share of the vector's length. The sums are exact.
  float error() const { return std::sqrt(float(dim)) / 2 * stretch_ / kProduct + 2e-6f; }

  const int64_t dim, width;

 private:
  static constexpr int kTileRows = kLanes == 16 ? 8 : 4, kPanel = 2 * kLanes;
  static constexpr float kLength = 32000, kProduct = 1e9f;  // of an axis; of that and a row's, so that sums fit

  // The most that projecting can stretch a vector, by Gershgorin's theorem. It is kLength but for rounding.
  static float stretch(const Matrix& axes) {
    std::vector<double> sums(axes.rows);
    for (int64_t i = 0; i < axes.rows; i++)
      for (int64_t j = 0; j <= i; j++) {
        const double overlap = std::abs(accumulate<true>(axes.row(i), axes.row(j), axes.columns));
        sums[i] += overlap;
        if (j < i) sums[j] += overlap;
      }
    return std::max<double>(std::sqrt(*std::max_element(sums.begin(), sums.end())), kLength) * (1 + 1e-6);
  }

  const int64_t pairs_;
  Aligned<int16_t> panels_;  // of kPanel axes, two dimensions at a time
  float stretch_;
};

// Some vectors as a grid reads them.
template <class Stored>
struct Source {
  const Grid& grid;
  const Vectors<Stored>& vectors;
  const Gridded& gridded;

  // The rows at `count` places, on the axes and in steps that are `coarser` than the grid's.
  void project(const Axes& axes, const int32_t* places, int64_t count, float coarser, Padded<int16_t>& spare,
               Matrix& out) const {
    Aligned<float> row(axes.dim), factors(spare.rows);
    for (int64_t i = 0; i < count; i++) {
      grid.read(vectors, gridded.index[places[i]], row.data());
      factors[i] = axes.shorten(row.data(), gridded.lengths[places[i]], spare.row(i)) / coarser;
    }
    axes.project(spare, factors.data(), count, out);
  }

  Matrix project(const Axes& axes, const Rows& places) const {
    Padded<int16_t> spare(places.size(), axes.dim);
    Matrix out(places.size(), axes.width);
    project(axes, places.data(), places.size(), 1, spare, out);
    return out;
  }

  // The rows at `places` as codes of each of the rising `widths`, with a step that is `coarser` than the grid's.
  Rungs ladder(const Axes& axes, const Rows& places, const Rows& widths, float coarser, int box, int threads) const {
    constexpr int64_t kRows = 64;
    const int64_t count = places.size();
    Rungs rungs(gridded.count(), widths, gridded.step * coarser, box);
    parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
      Padded<int16_t> spare(kRows, axes.dim);
      Matrix projected(kRows, axes.width);
      for (int64_t task; tasks.next(task);) {
        const int64_t first = task * kRows, size = std::min(kRows, count - first);
        project(axes, &places[first], size, coarser, spare, projected);
        for (int64_t i = 0; i < size; i++) round(axes, projected.row(i), places[first + i], coarser, rungs);
      }
    });
    return rungs;
  }

 private:
  MEDOID_INLINE void round(const Axes& axes, float* row, int32_t place, float coarser, Rungs& rungs) const {
    round_row(row, rungs.code(place), rungs.width, rungs.box);
    std::fill(rungs.code(place) + rungs.width, rungs.code(place + 1), 0);
    const float projecting = (gridded.lengths[place] * axes.error() + Grid::kReadError) / coarser + 1e-3f;
    float squares[4] = {}, *error = &rungs.errors[place * rungs.widths.size()];
    int64_t i = 0;
    for (int32_t width : rungs.widths) {
      for (; i < width; i += 4)
        MEDOID_PRAGMA(GCC unroll 1) for (int j = 0; j < 4; j++) squares[j] += row[i + j] * row[i + j];
      *error++ = std::sqrt((squares[0] + squares[1]) + (squares[2] + squares[3])) * 1.001f + projecting;
    }
  }
};

MEDOID_END
