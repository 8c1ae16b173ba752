// The main axes of some codes, roughly, and codes projected on them.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// Its shape is padded with zeros to whole tiles of `multiply`.
struct Matrix {
  static constexpr int kTileRows = kLanes == 16 ? 8 : 4, kTileColumns = 2 * kLanes, kPadding = 32;
  int64_t rows, columns;
  std::vector<float> values;

  Matrix(int64_t rows, int64_t columns)
      : rows(divide_up(rows, kPadding) * kPadding), columns(divide_up(columns, kPadding) * kPadding),
        values(this->rows * this->columns) {}
  float* row(int64_t index) { return values.data() + index * columns; }
  const float* row(int64_t index) const { return values.data() + index * columns; }

  Matrix transposed() const {
    Matrix out(columns, rows);
    for (int64_t i = 0; i < rows; i++)
      for (int64_t j = 0; j < columns; j++) out.row(j)[i] = row(i)[j];
    return out;
  }
};

// The last bits may differ between CPUs, which a screen can afford.
Matrix multiply(const Matrix& a, const Matrix& b) {
  Matrix out(a.rows, b.columns);
  std::vector<float> panel(b.rows * Matrix::kTileColumns);
  for (int64_t column = 0; column < b.columns; column += Matrix::kTileColumns) {
    for (int64_t i = 0; i < b.rows; i++)
      std::copy_n(b.row(i) + column, Matrix::kTileColumns, &panel[i * Matrix::kTileColumns]);
    for (int64_t first = 0; first < a.rows; first += Matrix::kTileRows) {
      Floats sums[Matrix::kTileRows][2] = {};
      for (int64_t i = 0; i < b.rows; i++)
        MEDOID_UNROLL for (int r = 0; r < Matrix::kTileRows; r++)
          MEDOID_UNROLL for (int half = 0; half < 2; half++) {
            const Floats x = splat(a.row(first + r)[i]), y = load(&panel[(2 * i + half) * kLanes]);
#if defined(MEDOID_VNNI)
            sums[r][half] = _mm512_fmadd_ps(x, y, sums[r][half]);
#else
            sums[r][half] += x * y;
#endif
          }
      MEDOID_UNROLL for (int r = 0; r < Matrix::kTileRows; r++)
        MEDOID_UNROLL for (int half = 0; half < 2; half++)
          store(out.row(first + r) + column + half * kLanes, sums[r][half]);
    }
  }
  return out;
}

// The codes at `place_of(0)` up to `place_of(count - 1)`.
template <class PlaceOf>
Matrix matrix_of(const Gridded& gridded, int64_t count, PlaceOf place_of) {
  Matrix out(count, gridded.width);
  for (int64_t i = 0; i < count; i++) std::copy_n(gridded.code(place_of(i)), gridded.width, out.row(i));
  return out;
}

// Gram-Schmidt. A row that adds nothing to those before it becomes zeros.
void orthonormalise(Matrix& axes) {
  const int64_t width = axes.columns;
  for (int64_t i = 0; i < axes.rows; i++) {
    float* __restrict axis = axes.row(i);
    const double before = accumulate<true>(axis, axis, width);
    for (int64_t j = 0; j < i; j++) {
      const float* __restrict other = axes.row(j);
      const float along = accumulate<true, float>(axis, other, width);
      for (int64_t x = 0; x < width; x++) axis[x] -= along * other[x];
    }
    const double after = accumulate<true>(axis, axis, width);
    const float factor = after > 1e-7 * before ? 1 / std::sqrt(after) : 0;
    for (int64_t x = 0; x < width; x++) axis[x] *= factor;
  }
}

// Two steps of subspace iteration. The first rows of the result span about the main axes of the sample.
Matrix main_axes(const Matrix& sample, int64_t count) {
  const Matrix columns = sample.transposed();
  Matrix axes(count, sample.columns);
  std::copy_n(sample.row(0), axes.values.size(), axes.row(0));
  for (int step = 0; step < 2; step++) {
    axes = multiply(multiply(axes, columns), sample);
    orthonormalise(axes);
  }
  return axes;
}

// The most that projecting on the axes can stretch a vector, by Gershgorin's theorem. It is 1 but for rounding.
double stretch(const Matrix& axes) {
  double most = 1;
  for (int64_t i = 0; i < axes.rows; i++) {
    double sum = 0;
    for (int64_t j = 0; j < axes.rows; j++) sum += std::abs(accumulate<true>(axes.row(i), axes.row(j), axes.columns));
    most = std::max(most, sum);
  }
  return std::sqrt(most) * (1 + 1e-6);
}

// The codes on the axes, on a grid for which the same bound on distances holds. A row's index is its place.
Gridded project(const Gridded& wide, const Matrix& axes, double stretch, int threads) {
  constexpr int64_t kRows = 128;
  const int64_t count = wide.rows.size(), width = axes.rows;
  const double coarser = std::sqrt(double(wide.width) / width);  // the same length over fewer axes
  const float factor = 1 / (coarser * stretch);
  const double float_error = std::sqrt(double(width)) * (wide.width + 4) * 0x1.1p-24;
  const Matrix columns = axes.transposed();
  const Rounder rounder(width);
  Gridded out(count, width, wide.step * coarser);
  parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
    std::vector<float> row(2 * width);
    for (int64_t task; tasks.next(task);) {
      const int64_t first = task * kRows, size = std::min(kRows, count - first);
      const Matrix projected = multiply(matrix_of(wide, size, [&](int64_t i) { return first + i; }), columns);
      for (int64_t place = first; place < first + size; place++) {
        for (int64_t i = 0; i < width; i++) row[i] = projected.row(place - first)[i] * factor;
        out.rows[place] = rounder.round(place, row.data(), out.code(place));
        out.rows[place].error += (wide.rows[place].error + float_error * std::sqrt(wide.rows[place].square)) / coarser;
      }
    }
  });
  return out;
}

MEDOID_END
