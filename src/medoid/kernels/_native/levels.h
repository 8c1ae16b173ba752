// The terms of the screen's sums, and the picks as it reads them.
//
// With both sides on one grid, |x - s| <= reach implies  |x|^2 / 2 + |s|^2 / 2 - x.s - (reach + errors)^2 / 2 <= 0,
// and so for every prefix of the codes. A sum holds that left side, and goes from one prefix to a longer one: a level.
#pragma once
#include "grid.h"

MEDOID_BEGIN

constexpr int kWordParts = 4 / sizeof(Part);

// AVX2 sums up to kSpanWords words in the 16-bit halves of each lane, since widening the products would cost as much as
// making them. Its terms are in halves too, and make each such sum half a squared distance, rounded up. That is never
// negative, so wrapping can only lower it, and the bound holds. Few sums are large enough to wrap.
#if defined(MEDOID_AVX2)
constexpr bool kHalves = true;
constexpr int64_t kSpanWords = 32, kMostCrossed = 64;  // words; dimensions that are summed in one half: see advance_crossed
MEDOID_INLINE Ints plus(Ints a, Ints b) { return add_halves(a, b); }
MEDOID_INLINE Ints minus(Ints a, Ints b) { return (Ints)_mm256_sub_epi16((__m256i)a, (__m256i)b); }
#else
constexpr bool kHalves = false;
constexpr int64_t kSpanWords = 4096, kMostCrossed = 0;
MEDOID_INLINE Ints plus(Ints a, Ints b) { return a + b; }
MEDOID_INLINE Ints minus(Ints a, Ints b) { return a - b; }
#endif

// So many of a tile's registers take their words in pairs, where that pays and the codes have a bit to spare.
constexpr int kPairedVectors = kLanes == 16 ? 2 : 0;

// Adds half the square of a word of each lane's code.
MEDOID_INLINE Ints add_half_square(Ints term, Ints word) {
#if defined(MEDOID_AVX2)
  const __m256i size = _mm256_abs_epi8((__m256i)word);
  return plus(term, (Ints)_mm256_avg_epu16(_mm256_maddubs_epi16(size, size), __m256i{}));
#elif defined(MEDOID_VNNI)
  const Ints size = (Ints)_mm512_abs_epi8((__m512i)word);
  return term + (multiply_add(Ints{}, size, size) >> 1);
#else
  return term + (multiply_add(Ints{}, word, word) >> 1);
#endif
}

// A point's code x is held as kOffset - x, which has no sign. Where words are taken in pairs, the odd ones are just -x.
constexpr int kOffset = kWordParts == 4 ? kBox + 1 : 0;

// Whether a pair that passes its tile's level goes on from that sum, or starts again. Storing the sums would hold AMX up.
inline bool goes_on(int64_t width) { return kLanes > 4 && width > kLine && !has_amx(); }

// The picks from `first` up to `last`, and the levels of their codes. Level 0 is empty. The last ones are the codes'
// rungs, and only those can be checked.
struct Picks {
  const Rungs& codes;
  const int64_t first, last, rows = last - first + kAmxRows, stride = codes.stride / kWordParts;
  const bool paired = pairing_pays() && codes.box == kSmallBox, crossed = codes.width <= kMostCrossed;
  const bool go_on = codes.widths.size() > 1 && goes_on(codes.width);
  Rows ends{0};  // of each level, in words
  int levels, lowest;
  std::vector<int32_t> terms, paired_terms;  // [level][pick]: half the square, less what the products add of the pick alone
  std::vector<float> errors;                 // the largest, at each level

  Picks(const Rungs& codes, int64_t first, int64_t last, int threads) : codes(codes), first(first), last(last) {
    while (ends.back() + kSpanWords < codes.widths[0] / kWordParts) ends.push_back(ends.back() + kSpanWords);
    lowest = ends.size();
    for (int32_t width : codes.widths) ends.push_back(width / kWordParts);
    levels = ends.size();
    terms.resize(levels * rows), paired_terms.resize(paired * levels * rows), errors.resize(levels);
    if (kWordParts < 4) widened_.assign(codes.code(first), codes.code(last)), widened_.resize(rows * codes.stride);
    const int64_t count = last - first, each = divide_up(1 << 16, stride);
    parallel(divide_up(count, each), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t pick = task * each; pick < std::min(count, (task + 1) * each); pick++) add(pick, codes.code(first + pick));
    });
    for (int64_t place = first; place < last; place++)
      for (int level = lowest; level < levels; level++) errors[level] = std::max(errors[level], codes.error(place)[level - lowest]);
  }

  const int32_t* words(int64_t pick) const {
    const void* start = kWordParts < 4 ? static_cast<const void*>(widened_.data()) : codes.code(first);
    return static_cast<const int32_t*>(start) + (pick - first) * stride;
  }

 private:
  MEDOID_INLINE void add(int64_t pick, const int8_t* __restrict code) {
    uint32_t low = 0, high = 0, pairs = 0;
    for (int level = 1, i = 0; level < levels; level++) {
      int32_t twice[8] = {}, products[4] = {};
      for (const int end = ends[level] * kWordParts; i < end; i += kStepsAtOnce * kWordParts) {
        for (int j = 0; j < kStepsAtOnce * kWordParts; j++) twice[j] += code[i + j] * (code[i + j] - 2 * kOffset);
        for (int j = 0; kPairedVectors && j < 4; j++) products[j] += (code[i + j] - kOffset) * code[i + j + 4];
      }
      low += (twice[0] + twice[1] + twice[4] + twice[5] + 1) >> 1, high += (twice[2] + twice[3] + twice[6] + twice[7] + 1) >> 1;
      pairs += products[0] + products[1] + products[2] + products[3];
      terms[level * rows + pick] = crossed   ? uint16_t(low + high) * 0x10001u
                                   : kHalves ? uint16_t(low) | high << 16 : low + high;
      if (paired) paired_terms[level * rows + pick] = low + high - pairs;
    }
  }

  std::vector<Part> widened_;
};

MEDOID_END
