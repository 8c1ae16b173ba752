// Reading one stored vector, and rotating it.
#pragma once
#include "simd.h"

MEDOID_BEGIN

constexpr float kLargest = 1e17f;  // keeps every squared distance finite in float32

// A stand-in within that range. Each stretch of 2^55 is moved, whole, to a place that its hash decides, so near
// numbers keep their distance and the others stay far apart. Clamping would make piles of them. No step rounds.
MEDOID_INLINE float folded(float value) {
  const float stretch = std::floor(value * 0x1p-55f);
  uint32_t bits;
  std::memcpy(&bits, &stretch, 4);
  return (value - stretch * 0x1p55f) + float(bits * 0x9E3779B1u >> 9) * 0x1p32f;
}

MEDOID_INLINE float nearest_whole(float value) { return (value + 0x1.8p23f) - 0x1.8p23f; }

MEDOID_INLINE float widen(float value) { return value; }

// A finite float16, given as its bits.
MEDOID_INLINE float widen(uint16_t half) {
  const int32_t size = half & 0x7fff, normal_bits = (size << 13) + (112 << 23);
  float normal;
  std::memcpy(&normal, &normal_bits, 4);
  const float value = size < 0x400 ? float(size) * 0x1p-24f : normal;
  return half & 0x8000 ? -value : value;
}

MEDOID_INLINE Floats to_floats(const float* from) { return load(from); }
MEDOID_INLINE Floats to_floats(const uint16_t* from) {
#if defined(MEDOID_VNNI)
  return _mm512_cvtph_ps(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(from)));
#elif defined(MEDOID_AVX2)
  return _mm256_cvtph_ps(_mm_loadu_si128(reinterpret_cast<const __m128i*>(from)));
#else
  const Ints half{from[0], from[1], from[2], from[3]}, size = half & 0x7fff;  // as in `widen`, whose branches mispredict
  const Floats value = size < 0x400 ? __builtin_convertvector(size, Floats) * 0x1p-24f : (Floats)((size << 13) + (112 << 23));
  return half != size ? -value : value;
#endif
}

// Stored numbers as float32, in `spare` if they must be widened.
MEDOID_INLINE const float* floats(const float* from, int64_t, float*) { return from; }
MEDOID_INLINE const float* floats(const int8_t* from, int64_t count, float* spare) { return std::copy_n(from, count, spare) - count; }
MEDOID_INLINE const float* floats(const uint16_t* from, int64_t count, float* spare) {
  int64_t i = 0;
  for (; i + kLanes <= count; i += kLanes) store(spare + i, to_floats(from + i));
  for (; i < count; i++) spare[i] = widen(from[i]);
  return spare;
}

// sum + a * b, where that product is exact or its last bit does not matter.
template <class Vector>
MEDOID_INLINE Vector fused(Vector sum, Vector a, Vector b) {
#if defined(MEDOID_VNNI) || defined(MEDOID_AVX2)
  if constexpr (sizeof(a[0]) == 8)
    __asm__("vfmadd231pd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
  else
    __asm__("vfmadd231ps %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
  return sum;
#else
  return sum + a * b;
#endif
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
  Aligned<float> buffer;  // zeros pad it to a multiple of 16

  Reader(const In<Stored, 2>& vectors, bool unit)
      : vectors(vectors.data()), dim(vectors.shape(1)), unit(unit), buffer(divide_up(dim, 16) * 16) {}

  MEDOID_INLINE float* read(int64_t index) {
    float* row = buffer.data();
    const int64_t size = dim;
    const float* from = floats(vectors + index * size, size, row);
    if (!unit) {
      int any_far = 0;
      MEDOID_PRAGMA(GCC ivdep) for (int64_t i = 0; i < size; i++) any_far |= std::fabs(row[i] = from[i]) > kLargest;
      for (int64_t i = 0; any_far && i < size; i++)
        if (std::fabs(row[i]) > kLargest) row[i] = folded(row[i]);
      return row;
    }
    if (from != row) std::copy_n(from, size, row);
    const double square = squared_length(row, size), factor = square > 0 ? 1 / std::sqrt(square) : 0;
    for (int64_t i = 0; i < size; i++) row[i] = float(row[i] * factor);
    return row;
  }
};

// One level of the transform, between the lanes that lie Stride apart.
template <int Stride, int... Lane>
MEDOID_INLINE Floats butterflies(Floats values, std::integer_sequence<int, Lane...> lanes) {
  if constexpr (Stride >= kLanes) return values;
  else {
    const Floats signs{(Lane & Stride ? -1.0f : 1.0f)...};
    return butterflies<2 * Stride>(fused(Floats{values[Lane ^ Stride]...}, values, signs), lanes);
  }
}

constexpr int kHeld = kLanes == 16 ? 16 : 8;  // registers of a row that the CPU holds at once

// The whole transform of so many registers, which lie `stride` numbers apart, times the signs and the factor.
template <int Count>
MEDOID_INLINE void rotate_registers(float* row, const float* signs, float factor, int64_t stride) {
  Floats values[Count];
  MEDOID_UNROLL for (int i = 0; i < Count; i++)
    values[i] = butterflies<1>(load(row + i * stride) * (load(signs + i * stride) * factor), std::make_integer_sequence<int, kLanes>{});
  MEDOID_UNROLL for (int level = 0; level < __builtin_ctz(Count); level++)
    MEDOID_UNROLL for (int i = 0; i < Count; i++)
      if (const Floats low = values[i], high = values[i | 1 << level]; !(i >> level & 1))
        values[i] = low + high, values[i | 1 << level] = low - high;
  MEDOID_UNROLL for (int i = 0; i < Count; i++) store(row + i * stride, values[i]);
}

// Flips signs, then applies the orthonormal Walsh-Hadamard transform of a power-of-two size.
MEDOID_INLINE void rotate(float* row, const float* signs, int64_t size) {
  const float factor = 1 / std::sqrt(float(size));
  if (size < kLanes) {
    for (int64_t i = 0; i < size; i++) row[i] *= signs[i] * factor;
    for (int64_t stride = 1; stride < size; stride *= 2)
      for (int64_t i = 0; i < size; i++)
        if (const float low = row[i], high = row[i | stride]; !(i & stride)) row[i] = low + high, row[i | stride] = low - high;
    return;
  }
  int64_t stride = kLanes;
  const auto begin = [&](auto registers) MEDOID_LAMBDA {
    stride *= registers();
    for (int64_t i = 0; i < size; i += stride) rotate_registers<registers()>(row + i, signs + i, factor, kLanes);
  };
  if (size >= kHeld * kLanes) begin(std::integral_constant<int, kHeld>{});
  else if (size >= 4 * kLanes) begin(std::integral_constant<int, 4>{});
  else begin(std::integral_constant<int, 1>{});
  for (; 4 * stride <= size; stride *= 4)  // two levels at once
    for (int64_t first = 0; first < size; first += 4 * stride)
      for (float* at = row + first; at < row + first + stride; at += kLanes) {
        const Floats a = load(at), b = load(at + stride), c = load(at + 2 * stride), d = load(at + 3 * stride);
        store(at, (a + b) + (c + d)), store(at + stride, (a - b) + (c - d));
        store(at + 2 * stride, (a + b) - (c + d)), store(at + 3 * stride, (a - b) - (c - d));
      }
  for (float* at = row; stride < size && at < row + stride; at += kLanes) {
    const Floats a = load(at), b = load(at + stride);
    store(at, a + b), store(at + stride, a - b);
  }
}

MEDOID_END
