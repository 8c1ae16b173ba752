// Reading one stored vector, and rotating it.
#pragma once
#include "simd.h"

MEDOID_BEGIN

constexpr float kLargest = 1e17f;  // keeps every squared distance finite in float32

MEDOID_INLINE float widen(float value) { return value; }

// A finite float16, given as its bits.
MEDOID_INLINE float widen(uint16_t half) {
  const int32_t size = half & 0x7fff, normal_bits = (size << 13) + (112 << 23);
  float normal;
  std::memcpy(&normal, &normal_bits, 4);
  const float value = size < 0x400 ? float(size) * 0x1p-24f : normal;
  return half & 0x8000 ? -value : value;
}

// Sixteen running sums, folded in halves: the same order whatever the SIMD width. Reads whole sixteens.
MEDOID_INLINE double squared_length(const float* row, int64_t size) {
  double sums[16] = {};
  for (int64_t i = 0; i < size; i += 16)
    MEDOID_PRAGMA(GCC unroll 1) for (int j = 0; j < 16; j++) sums[j] += double(row[i + j]) * row[i + j];
  MEDOID_UNROLL for (int half = 8; half; half /= 2)
    for (int j = 0; j < half; j++) sums[j] += sums[j + half];
  return sums[0];
}

// Reads rows as the objective sees them.
template <class Stored>
struct Reader {
  const Stored* vectors;
  const int64_t dim;
  const bool unit;
  std::vector<float> buffer;  // zeros pad it to a multiple of 16

  Reader(const In<Stored, 2>& vectors, bool unit)
      : vectors(vectors.data()), dim(vectors.shape(1)), unit(unit), buffer(divide_up(dim, 16) * 16) {}

  MEDOID_INLINE float* read(int64_t index) {
    const Stored* __restrict from = vectors + index * dim;
    float* __restrict row = buffer.data();
    const int64_t size = dim;
    for (int64_t i = 0; i < size; i++) row[i] = widen(from[i]);
    if (!unit) {
      for (int64_t i = 0; i < size; i++) row[i] = row[i] > kLargest ? kLargest : row[i] < -kLargest ? -kLargest : row[i];
      return row;
    }
    const double square = squared_length(row, size), factor = square > 0 ? 1 / std::sqrt(square) : 0;
    for (int64_t i = 0; i < size; i++) row[i] = float(row[i] * factor);
    return row;
  }
};

// Flips signs, then applies the orthonormal Walsh-Hadamard transform of a power-of-two size.
MEDOID_INLINE void rotate(float* row, const float* signs, int64_t size, float* spare) {
  const float factor = 1 / std::sqrt(float(size));
  for (int64_t i = 0; i < size; i++) row[i] *= signs[i] * factor;
  float *from = row, *to = spare;
  for (int64_t level = 1; level < size; level *= 2, std::swap(from, to)) {
    const float* __restrict in = from;
    float *__restrict sums = to, *__restrict differences = to + size / 2;
    for (int64_t i = 0; i < size / 2; i++) {
      sums[i] = in[2 * i] + in[2 * i + 1];
      differences[i] = in[2 * i] - in[2 * i + 1];
    }
  }
  if (from != row) std::copy_n(from, size, row);
}

MEDOID_END
