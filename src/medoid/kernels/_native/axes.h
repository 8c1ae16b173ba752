// Vectors projected on some axes, as codes of which each of several prefixes bounds distances from below.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// Its shape is padded with zeros to whole tiles of `Axes::project`.
struct Matrix {
  static constexpr int kPadding = 32;
  int64_t rows, columns;
  std::vector<float> values;

  Matrix(int64_t rows, int64_t columns)
      : rows(divide_up(rows, kPadding) * kPadding), columns(divide_up(columns, kPadding) * kPadding),
        values(this->rows * this->columns) {}
  float* row(int64_t index) { return values.data() + index * columns; }
  const float* row(int64_t index) const { return values.data() + index * columns; }
};

// Up to `width` axes at right angles, the most telling first. Whatever they are, `project` never lengthens a vector.
class Axes {
 public:
  // `columns` has a row for each dimension. The first `mixed` axes are rotated to hold equal shares.
  Axes(const In<float, 2>& columns, int64_t width, int64_t mixed)
      : dim(columns.shape(0)), width(width), columns_(0, 0) {
    Matrix axes(width, dim);
    std::vector<float> row(width);
    const Mixer mixer(mixed);
    for (int64_t i = 0; i < dim; i++) {
      std::copy_n(&columns(i, 0), width, row.data());
      mixer.mix(row.data());
      for (int64_t axis = 0; axis < width; axis++) axes.row(axis)[i] = row[axis];
    }
    const float factor = 1 / stretch(axes);
    columns_ = Matrix(dim * divide_up(width, kPanel), kPanel);
    for (int64_t axis = 0; axis < width; axis++)
      for (int64_t i = 0; i < dim; i++)
        columns_.values[(axis / kPanel * dim + i) * kPanel + axis % kPanel] = axes.row(axis)[i] * factor;
  }

  // The first `count` rows of `rows`, on the axes. The last bits may differ between CPUs, which a screen can afford.
  void project(const Matrix& rows, int64_t count, Matrix& out) const {
    for (int64_t column = 0; column < width; column += kPanel) {
      const float* panel = columns_.values.data() + column * dim;
      for (int64_t first = 0; first < count; first += kTileRows) {
        Floats sums[kTileRows][2] = {};
        for (int64_t i = 0; i < dim; i++) {
          const Floats halves[2] = {load(panel + i * kPanel), load(panel + i * kPanel + kLanes)};
          MEDOID_UNROLL for (int r = 0; r < kTileRows; r++)
            MEDOID_UNROLL for (int half = 0; half < 2; half++)
              sums[r][half] = fused(sums[r][half], splat(rows.row(first + r)[i]), halves[half]);
        }
        MEDOID_UNROLL for (int r = 0; r < kTileRows; r++)
          MEDOID_UNROLL for (int half = 0; half < 2; half++)
            store(out.row(first + r) + column + half * kLanes, sums[r][half]);
      }
    }
  }

  // The most that float32 moves a projection on the first `axes` axes, as a share of the vector's length.
  float error(int64_t axes) const { return std::sqrt(float(axes)) * (dim + 8) * 0x1.1p-24f; }

  const int64_t dim, width;

 private:
  static constexpr int kTileRows = kLanes == 16 ? 8 : 4, kPanel = 2 * kLanes;

  // The most that projecting can stretch a vector, by Gershgorin's theorem. It is 1 but for rounding.
  static double stretch(const Matrix& axes) {
    std::vector<double> sums(axes.rows);
    for (int64_t i = 0; i < axes.rows; i++)
      for (int64_t j = 0; j <= i; j++) {
        const double overlap = std::abs(accumulate<true>(axes.row(i), axes.row(j), axes.columns));
        sums[i] += overlap;
        if (j < i) sums[j] += overlap;
      }
    return std::sqrt(std::max(*std::max_element(sums.begin(), sums.end()), 1.0)) * (1 + 1e-6);
  }

  Matrix columns_;  // in panels of kPanel axes
};

// Some vectors as a grid reads them.
template <class Stored>
struct Source {
  const Grid& grid;
  const Vectors<Stored>& vectors;
  const Gridded& gridded;

  // The rows at `count` places, on the axes and in the grid's steps.
  void project(const Axes& axes, const int32_t* places, int64_t count, Matrix& spare, Matrix& out) const {
    for (int64_t i = 0; i < count; i++) grid.read(vectors, gridded.index[places[i]], spare.row(i));
    axes.project(spare, count, out);
  }

  Matrix project(const Axes& axes, const Rows& places) const {
    Matrix spare(places.size(), axes.dim), out(places.size(), axes.width);
    project(axes, places.data(), places.size(), spare, out);
    return out;
  }

  // The rows at `places` as codes of each of the rising `widths`, with a step that is `coarser` than the grid's.
  std::vector<Codes> ladder(const Axes& axes, const Rows& places, const Rows& widths, float coarser,
                            int threads) const {
    constexpr int64_t kRows = 64;
    const int64_t count = places.size(), widest = widths.back();
    const int64_t stride = widest > 64 ? divide_up(widest, 64) * 64 : widest;  // second looks read whole cache lines
    std::vector<Codes> rungs(widths.size(), Codes(gridded.count(), widest, stride, gridded.step * coarser));
    for (size_t rung = 0; rung < widths.size(); rung++) rungs[rung].width = widths[rung];
    parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
      Matrix spare(kRows, axes.dim), projected(kRows, axes.width);
      for (int64_t task; tasks.next(task);) {
        const int64_t first = task * kRows, size = std::min(kRows, count - first);
        project(axes, &places[first], size, spare, projected);
        for (float& value : projected.values) value /= coarser;
        for (int64_t i = 0; i < size; i++) round(axes, projected.row(i), places[first + i], coarser, rungs);
      }
    });
    return rungs;
  }

 private:
  MEDOID_INLINE void round(const Axes& axes, float* row, int32_t place, float coarser,
                           std::vector<Codes>& rungs) const {
    int8_t* code = rungs[0].code(place);
    round_row(row, code, rungs.back().width);
    int32_t squares[8] = {};
    float errors[8] = {};
    int64_t i = 0;
    for (Codes& rung : rungs) {
      for (; i < rung.width; i += 8)
        MEDOID_PRAGMA(GCC unroll 1) for (int j = 0; j < 8; j++) {
          squares[j] += int32_t(code[i + j]) * code[i + j];
          errors[j] += row[i + j] * row[i + j];
        }
      const float error = std::sqrt(std::accumulate(errors, errors + 8, 0.f));
      rung.sizes[place] = {std::accumulate(squares, squares + 8, 0),
                           error * 1.001f + gridded.lengths[place] / coarser * axes.error(rung.width) + 1e-3f};
    }
  }
};

MEDOID_END
