// A bit for each pair that passes a screen, and a second look at such pairs, one by one.
#pragma once
#include <array>

#include "grid.h"

MEDOID_BEGIN

typedef uint32_t Words __attribute__((vector_size(4 * kLanes), aligned(4)));

// A bit for each lane: whether it is negative.
MEDOID_INLINE unsigned negative(Ints values) {
#if defined(MEDOID_VNNI)
  return _mm512_movepi32_mask((__m512i)values);
#elif defined(MEDOID_AVX2)
  return _mm256_movemask_ps((__m256)values);
#else
  return below(__builtin_convertvector(values, Floats), Floats{});
#endif
}

// The same for four registers.
MEDOID_INLINE void store_signs(uint8_t* to, const Ints* four) {
#if defined(MEDOID_VNNI)
  const uint64_t bits = _mm512_movepi8_mask((__m512i)to_bytes(four));
#elif defined(MEDOID_AVX2)
  const uint32_t bits = _mm256_movemask_epi8((__m256i)to_bytes(four));
#else
  uint16_t bits = 0;
  MEDOID_UNROLL for (int i = 0; i < 4; i++) bits |= negative(four[i]) << 4 * i;
#endif
  std::memcpy(to, &bits, sizeof(bits));
}

// Stores those lanes of `bits` that are not 0 without gaps, and the same lanes of `places`. Returns how many.
MEDOID_INLINE int store_nonzero(Ints bits, Ints places, int32_t* to_bits, int32_t* to_places) {
#if defined(MEDOID_VNNI)
  const __mmask16 some = _mm512_test_epi32_mask((__m512i)bits, (__m512i)bits);
  const auto close_up = [&](Ints lanes) { return (Ints)_mm512_mask_compress_epi32((__m512i)lanes, some, (__m512i)lanes); };
#elif defined(MEDOID_AVX2)
  static constexpr auto kOrders = [] {
    std::array<std::array<int8_t, 8>, 256> orders{};  // in bytes, to stay in the first cache
    for (int zeros = 0; zeros < 256; zeros++)
      for (int lane = 0, next = 0; lane < 8; lane++)
        if (!(zeros >> lane & 1)) orders[zeros][next++] = lane;
    return orders;
  }();
  const unsigned zeros = negative(bits == 0), some = zeros ^ 255;
  const __m256i order = _mm256_cvtepu8_epi32(_mm_loadl_epi64(reinterpret_cast<const __m128i*>(kOrders[zeros].data())));
  const auto close_up = [&](Ints lanes) { return (Ints)_mm256_permutevar8x32_epi32((__m256i)lanes, order); };
#else
  const unsigned some = negative(bits != 0);
  const auto close_up = [&](Ints lanes) {
    for (int lane = 0, next = 0; lane < kLanes; next += some >> lane++ & 1) lanes[next] = lanes[lane];
    return lanes;
  };
#endif
  store(to_bits, close_up(bits)), store(to_places, close_up(places));
  return __builtin_popcount(some);
}

// Up to `Most` bits. Both ways of reading them use them up.
template <int Most>
struct Marks {
  alignas(64) int32_t words[Most / 32 + kLanes], places[Most / 32 + kLanes] = {};

  // Calls `each` with the places of the bits that are set among the first `count`, in order.
  template <class Each>
  MEDOID_INLINE void each_set(int count, Each each) {
    for (int next = 0, size = end_at(count); next < size; next += kLanes)
      for (unsigned some = negative(load(words + next) != 0); some; some &= some - 1) {
        const int word = next + __builtin_ctz(some);
        for (uint32_t bits = words[word]; bits; bits &= bits - 1) each(32 * word + __builtin_ctz(bits));
      }
  }

  // Lists them in no order, with no branch on a bit, and returns how many. It may write a register more.
  MEDOID_INLINE int list(int count, int32_t* to) {
    Ints firsts;
    for (int lane = 0; lane < kLanes; lane++) firsts[lane] = 32 * lane;
    int left = 0, listed = 0;
    for (int next = 0, size = end_at(count); next < size; next += kLanes, firsts += 32 * kLanes)
      left += store_nonzero(load(words + next), firsts, words + left, places + left);
    for (int size; (size = std::exchange(left, 0)); listed += size) {  // each round takes the lowest bit of every word
      end_at(32 * size);
      for (int next = 0; next < size; next += kLanes) {
        const Ints bits = load(words + next), lowest = (Ints)((Words)bits & -(Words)bits), at = load(places + next);
        const Ints exponent = (Ints)__builtin_convertvector(lowest, Floats) >> 23 & 255;
        store(to + listed + next, at + exponent - 127);
        left += store_nonzero(bits ^ lowest, at, words + left, places + left);
      }
    }
    return listed;
  }

 private:
  MEDOID_INLINE int end_at(int count) {
    if (count % 32) words[count / 32] &= (1u << count % 32) - 1;
    store(words + divide_up(count, 32), Ints{});
    return divide_up(count, 32);
  }
};

// What is summed for a pair: the squared gaps between codes of 8 or of 7 bits, or with VNNI a tile's products.
enum class Form { kGaps, kSmallGaps, kProducts };

// Adds that for a register of each of two codes, in shares among the lanes.
template <Form Sum>
MEDOID_INLINE Ints add_register(Ints sum, const int8_t* x, const int8_t* s) {
#if defined(MEDOID_VNNI)
  constexpr bool Small = Sum == Form::kSmallGaps;
  const __m512i a = _mm512_load_si512(x), b = _mm512_load_si512(s);
  if (Sum == Form::kProducts) return multiply_add(sum, (Ints)(in_parts(kBox + 1) - (Parts)a), (Ints)b);
  const Ints gap = (Ints)(Small ? _mm512_abs_epi8(_mm512_sub_epi8(a, b))
                                : _mm512_sub_epi8(_mm512_max_epi8(a, b), _mm512_min_epi8(a, b)));
  // Otherwise a gap needs all 8 bits, and one side of a product has a sign: g * g = g * (g - 128) - g * -128.
  const Ints shift = (Ints)in_parts(128);
  return Small ? multiply_add(sum, gap, gap) : multiply_add(sum, gap, gap ^ shift) - multiply_add(Ints{}, gap, shift);
#elif defined(MEDOID_AVX2)
  const __m256i gap = _mm256_abs_epi8(_mm256_sub_epi8(*(const __m256i*)x, *(const __m256i*)s));
  return sum + join_halves((Ints)_mm256_maddubs_epi16(gap, gap));
#else
  typedef int8_t Bytes __attribute__((vector_size(sizeof(Ints) / sizeof(Part))));
  MEDOID_UNROLL for (size_t i = 0; i < sizeof(Part); i++) {
    const Parts gap = __builtin_convertvector(((const Bytes*)x)[i], Parts) - __builtin_convertvector(((const Bytes*)s)[i], Parts);
    sum = multiply_add(sum, (Ints)gap, (Ints)gap);
  }
  return sum;
#endif
}

struct Pair {
  const int8_t *x, *s;
  int32_t term;
};

// A bit for each of kLanes pairs of codes: whether their sum and their term add up to less than 0.
template <Form Sum, class PairAt>
MEDOID_INLINE unsigned near_pairs(int64_t stride, PairAt pair_at) {
  Pair pairs[kLanes];
  Ints sums[kLanes];
  MEDOID_UNROLL for (int i = 0; i < kLanes; i++) {
    const auto [x, s, term] = pair_at(i);
    pairs[i].x = x, pairs[i].s = s, sums[i] = add_register<Sum>(Ints{term}, x, s);
  }
  for (int64_t at = sizeof(Ints); at < stride; at += sizeof(Ints))
    MEDOID_UNROLL for (int i = 0; i < kLanes; i++) sums[i] = add_register<Sum>(sums[i], pairs[i].x + at, pairs[i].s + at);
  return negative(fold_each<kLanes / 2>(sums, std::make_integer_sequence<int, kLanes>{}));
}

// At most the squared gaps between so many registers of two codes, in shares among the lanes. Of the first register,
// only the bytes that are set in `counted` count. See `goes_on` for who calls it.
template <int Registers>
MEDOID_INLINE Ints gaps(const int8_t* x, const int8_t* s, Ints counted) {
  Ints sum{};
  MEDOID_UNROLL for (int i = 0; i < Registers; i++) {
#if defined(MEDOID_VNNI)
    const __m512i whole = _mm512_abs_epi8(_mm512_subs_epi8(((const __m512i*)x)[i], ((const __m512i*)s)[i]));
    const Ints gap = (Ints)_mm512_min_epu8(whole, (__m512i)((i ? splat(-1) : counted) & 0x7f7f7f7f));
    sum = multiply_add(sum, gap, gap);
#elif defined(MEDOID_AVX2)
    __m256i gap = _mm256_abs_epi8(_mm256_sub_epi8(((const __m256i*)x)[i], ((const __m256i*)s)[i]));
    if (!i) gap &= (__m256i)counted;
    const Ints squares = (Ints)_mm256_maddubs_epi16(gap, gap);
    sum = i ? (Ints)_mm256_adds_epi16((__m256i)sum, (__m256i)squares) : squares;
#endif
  }
#if defined(MEDOID_AVX2)
  return join_halves(sum);
#else
  return sum;
#endif
}

// At most the sum of each of kLanes registers, in a lane. No number is negative.
MEDOID_INLINE Ints at_most_sums(Ints* shares) {
#if defined(MEDOID_AVX2)
  // Two registers become one in two instructions, not three, and few shares are large enough to saturate.
  const auto merged = [&](Ints a, Ints b) MEDOID_LAMBDA { return join_halves((Ints)_mm256_packs_epi32((__m256i)a, (__m256i)b)); };
  const auto four = [&](const Ints* from) MEDOID_LAMBDA { return (__m256i)merged(merged(from[0], from[1]), merged(from[2], from[3])); };
  const __m256i low = four(shares), high = four(shares + 4);
  return (Ints)_mm256_blend_epi32(low, high, 0xf0) + (Ints)_mm256_permute2x128_si256(low, high, 0x21);
#else
  return fold_each<kLanes / 2>(shares, std::make_integer_sequence<int, kLanes>{});
#endif
}

MEDOID_END
