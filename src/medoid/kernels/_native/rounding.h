// A row of floats to a code for tile.h. Zeros pad the row to whole spans.
#pragma once
#include "rows.h"
#include "tile.h"

MEDOID_BEGIN

constexpr int kSpanVectors = kSpan / kLanes;

template <int Stride, int... Lane>
MEDOID_INLINE float greatest(Floats values, std::integer_sequence<int, Lane...> lanes) {
  if constexpr (Stride == 0) return values[0];
  else return greatest<Stride / 2>(greater(values, Floats{values[Lane ^ Stride]...}), lanes);
}

MEDOID_INLINE float peak_of(const float* row, int64_t padded) {
  Floats peaks[4] = {};
  for (const float* at = row; at < row + padded; at += 4 * kLanes)
    MEDOID_UNROLL for (int j = 0; j < 4; j++) peaks[j] = greater(peaks[j], (Floats)((Ints)load(at + j * kLanes) & 0x7fffffff));
  return greatest<kLanes / 2>(greater(greater(peaks[0], peaks[1]), greater(peaks[2], peaks[3])), std::make_integer_sequence<int, kLanes>{});
}

// The factor, lowered until it keeps the bound on lengths, and the row's length.
MEDOID_INLINE std::pair<float, float> within_spans(const float* row, int64_t padded, float factor) {
  float most = kHalfLength * kHalfLength, all = 0;
  typedef float Four __attribute__((vector_size(16), aligned(4)));
  for (const float* span = row; span < row + padded; span += kSpan) {
    Floats squares[kSpanVectors];  // folded in halves: the same order whatever the SIMD width
    MEDOID_UNROLL for (int i = 0; i < kSpanVectors; i++) squares[i] = load(span + i * kLanes) * factor, squares[i] *= squares[i];
    MEDOID_UNROLL for (int half = kSpanVectors / 2; half; half /= 2)
      MEDOID_UNROLL for (int i = 0; i < half; i++) squares[i] += squares[i + half];
    Four words[kLanes / 4];
    std::memcpy(words, squares, sizeof(words));
    MEDOID_UNROLL for (int half = kLanes / 8; half; half /= 2)
      MEDOID_UNROLL for (int i = 0; i < half; i++) words[i] += words[i + half];
    const float low = words[0][0] + words[0][1], high = words[0][2] + words[0][3];
    most = std::max({most, low, high}), all += low + high;
  }
  return {factor * (kHalfLength / std::sqrt(most)), std::sqrt(all) / factor};
}

// Rounds the row times the factor, half to even. Returns the code's squared length, and about that of what rounding moved.
MEDOID_INLINE std::pair<int32_t, float> round_spans(const float* __restrict row, float factor, int8_t* __restrict code, int64_t width) {
  int32_t square = 0;
  float moved = 0;
  int64_t i = 0;
#if defined(MEDOID_VNNI) || defined(MEDOID_AVX2)
  Ints squares{};
  Floats rests[4] = {};
  for (; i + 4 * kLanes <= width; i += 4 * kLanes) {
    Ints whole[4];
    MEDOID_UNROLL for (int j = 0; j < 4; j++) {
      const Floats exact = load(row + i + j * kLanes) * factor;
      whole[j] = to_nearest(exact);
      const Floats rest = exact - __builtin_convertvector(whole[j], Floats);
      rests[j] += rest * rest;
    }
    const Ints bytes = to_bytes(whole);
    store(reinterpret_cast<int32_t*>(code + i), bytes), squares = add_squares(squares, bytes);
  }
  square = fold<kLanes / 2>(squares, std::make_integer_sequence<int, kLanes>{});
  moved = fold<kLanes / 2>((rests[0] + rests[1]) + (rests[2] + rests[3]), std::make_integer_sequence<int, kLanes>{});
#endif
  for (; i < width; i++) {
    const float exact = row[i] * factor, whole = nearest_whole(exact);
    code[i] = int32_t(whole), square += int32_t(whole) * int32_t(whole), moved += (exact - whole) * (exact - whole);
  }
  return {square, moved};
}

MEDOID_END
