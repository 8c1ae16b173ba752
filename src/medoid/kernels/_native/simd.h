// The few operations that differ between instruction sets. A source file looks like this:
//
//     #include "simd.h"                   after any standard headers, which must keep the baseline CPU
//     MEDOID_BEGIN  ...loops...  MEDOID_END
//     MEDOID_BIND(module) { module.def("name", name, ReleaseGil()); }
#pragma once
#include "module.h"

#if defined(MEDOID_VNNI)
#include <immintrin.h>
#define MEDOID_SET vnni
#define MEDOID_TARGET "avx2,bmi,popcnt,prfchw,fma,f16c,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni"
#elif defined(MEDOID_AVX2)
#include <immintrin.h>
#define MEDOID_SET avx2
#define MEDOID_TARGET "avx2,bmi,popcnt,prfchw,fma,f16c"
#else
#if defined(__SSE2__)
#include <emmintrin.h>
#endif
#define MEDOID_SET portable
#endif

#define MEDOID_QUOTE(...) #__VA_ARGS__
#define MEDOID_TEXT(...) MEDOID_QUOTE(__VA_ARGS__)
#define MEDOID_PRAGMA(...) _Pragma(MEDOID_TEXT(__VA_ARGS__))
#if !defined(MEDOID_TARGET)
#define MEDOID_PUSH
#define MEDOID_POP
#elif defined(__clang__)
#define MEDOID_PUSH \
  MEDOID_PRAGMA(clang attribute push(__attribute__((target(MEDOID_TARGET))), apply_to = function))
#define MEDOID_POP MEDOID_PRAGMA(clang attribute pop)
#else
#define MEDOID_PUSH MEDOID_PRAGMA(GCC push_options) MEDOID_PRAGMA(GCC target(MEDOID_TARGET))
#define MEDOID_POP MEDOID_PRAGMA(GCC pop_options)
#endif

#define MEDOID_BEGIN MEDOID_PUSH namespace medoid::MEDOID_SET { namespace {
#define MEDOID_END }} MEDOID_POP
#define MEDOID_BIND(module)                                      \
  using namespace medoid;                                        \
  using namespace medoid::MEDOID_SET;                            \
  static void bind_loops(nb::module_&);                          \
  static Binding binding(MEDOID_TEXT(MEDOID_SET), bind_loops);   \
  static void bind_loops(nb::module_& module)
#define MEDOID_INLINE inline __attribute__((always_inline))
#define MEDOID_LAMBDA __attribute__((always_inline))
#define MEDOID_UNROLL MEDOID_PRAGMA(GCC unroll 16)

MEDOID_BEGIN

// A 32-bit word holds 4, 2 or 1 int8 codes, each widened to a Part.
#if defined(MEDOID_VNNI)
constexpr int kLanes = 16;
using Part = int8_t;
#elif defined(MEDOID_AVX2)
constexpr int kLanes = 8;
using Part = int8_t;
#elif defined(__SSE2__)  // every x86-64 has it, but no fast 32-bit multiply
constexpr int kLanes = 4;
using Part = int16_t;
#else
constexpr int kLanes = 4;
using Part = int32_t;
#endif

typedef float Floats __attribute__((vector_size(4 * kLanes), aligned(4)));
typedef int32_t Ints __attribute__((vector_size(4 * kLanes), aligned(4)));

MEDOID_INLINE Floats load(const float* from) { return *reinterpret_cast<const Floats*>(from); }
MEDOID_INLINE Ints load(const int32_t* from) { return *reinterpret_cast<const Ints*>(from); }
MEDOID_INLINE void store(float* to, Floats value) { *reinterpret_cast<Floats*>(to) = value; }
MEDOID_INLINE void store(int32_t* to, Ints value) { *reinterpret_cast<Ints*>(to) = value; }
MEDOID_INLINE Floats splat(float value) { return value - Floats{}; }
MEDOID_INLINE Ints splat(int32_t value) { return value - Ints{}; }

#if defined(__clang__)
#define MEDOID_SHUFFLE(a, b, ...) __builtin_shufflevector(a, b, __VA_ARGS__)
#else
#define MEDOID_SHUFFLE(a, b, ...) __builtin_shuffle(a, b, decltype((a) < (b)){__VA_ARGS__})
#endif

// The sum of the lanes, folded in halves.
template <int Stride, class Vector, int... Lane>
MEDOID_INLINE auto fold(Vector sums, std::integer_sequence<int, Lane...> lanes) {
  if constexpr (Stride == 0) return sums[0];
  else return fold<Stride / 2>(sums + Vector{sums[Lane ^ Stride]...}, lanes);
}

// Swaps the blocks of Stride lanes that lie off the diagonal, and then smaller ones.
template <int Stride, int... Lane>
MEDOID_INLINE void transpose(Ints (&rows)[kLanes], std::integer_sequence<int, Lane...> lanes) {
  MEDOID_UNROLL for (int i = 0; i < kLanes; i++) {
    if (i & Stride) continue;
    const Ints a = rows[i], b = rows[i + Stride];
    rows[i] = MEDOID_SHUFFLE(a, b, (Lane & Stride ? kLanes + Lane - Stride : Lane)...);
    rows[i + Stride] = MEDOID_SHUFFLE(a, b, (Lane & Stride ? kLanes + Lane : Lane + Stride)...);
  }
  if constexpr (Stride > 1) transpose<Stride / 2>(rows, lanes);
}

// Puts each of kLanes rows of so many words in a lane. Word i of them all goes to `to + i * stride`.
MEDOID_INLINE void to_lanes(const int32_t* const (&rows)[kLanes], int64_t words, int32_t* to, int64_t stride) {
  if (words < kLanes) {
    for (int lane = 0; lane < kLanes; lane++)
      for (int64_t i = 0; i < words; i++) to[i * stride + lane] = rows[lane][i];
    return;
  }
  for (int64_t next = 0; next < words; next += kLanes) {
    const int64_t first = std::min(next, words - kLanes);
    Ints square[kLanes];
    MEDOID_UNROLL for (int lane = 0; lane < kLanes; lane++) square[lane] = load(rows[lane] + first);
    transpose<kLanes / 2>(square, std::make_integer_sequence<int, kLanes>{});
    MEDOID_UNROLL for (int i = 0; i < kLanes; i++) store(to + (first + i) * stride, square[i]);
  }
}

// multiply_add: each lane adds the dot product of the codes in its two words. Where those are bytes, the first must
//   have no sign. With AVX2 each half of a lane has a sum of its own, in 16 bits, until join_halves.
// below: a bit for each lane in which a < b.
#if defined(MEDOID_VNNI)

MEDOID_INLINE Ints multiply_add(Ints sum, Ints shifted, Ints plain) {
  // With the intrinsic, GCC 12 copies every sum to another register at each step.
  __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(shifted), "v"(plain));
  return sum;
}
MEDOID_INLINE Floats lesser(Floats a, Floats b) { return _mm512_min_ps(a, b); }
MEDOID_INLINE Floats greater(Floats a, Floats b) { return _mm512_max_ps(a, b); }
MEDOID_INLINE unsigned below(Floats a, Floats b) { return _mm512_cmp_ps_mask(a, b, _CMP_LT_OQ); }

#else

#if defined(MEDOID_AVX2)
// With the intrinsics, GCC 12 keeps the sums in memory.
MEDOID_INLINE Ints add_halves(Ints a, Ints b) {
  __asm__("vpaddw %2, %1, %0" : "=x"(a) : "x"(a), "x"(b));
  return a;
}
MEDOID_INLINE Ints join_halves(Ints a) {
  __asm__("vpmaddwd %1, %0, %0" : "+x"(a) : "x"(splat(0x10001)));
  return a;
}
MEDOID_INLINE Ints multiply_add(Ints sum, Ints shifted, Ints plain) {
  Ints products;
  __asm__("vpmaddubsw %3, %2, %1; vpaddw %1, %0, %0" : "+x"(sum), "=&x"(products) : "x"(shifted), "x"(plain));
  return sum;
}
MEDOID_INLINE Floats lesser(Floats a, Floats b) { return _mm256_min_ps(a, b); }
MEDOID_INLINE Floats greater(Floats a, Floats b) { return _mm256_max_ps(a, b); }
MEDOID_INLINE unsigned below(Floats a, Floats b) { return _mm256_movemask_ps(_mm256_cmp_ps(a, b, _CMP_LT_OQ)); }
#else
MEDOID_INLINE Ints multiply_add(Ints sum, Ints shifted, Ints plain) {
#if defined(__SSE2__)
  return sum + (Ints)_mm_madd_epi16((__m128i)shifted, (__m128i)plain);
#else
  return sum + shifted * plain;
#endif
}
MEDOID_INLINE Floats lesser(Floats a, Floats b) { return a < b ? a : b; }
MEDOID_INLINE Floats greater(Floats a, Floats b) { return a > b ? a : b; }
MEDOID_INLINE unsigned below(Floats a, Floats b) {
  const Ints bits = (a < b) & Ints{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
}
#endif

#endif

// to_nearest: rounds half to even.
// to_bytes: four registers in one, in order, saturated.
// add_squares: of bytes that are above -128, in shares among the lanes.
#if defined(MEDOID_VNNI)
MEDOID_INLINE Ints to_nearest(Floats a) { return (Ints)_mm512_cvtps_epi32(a); }
MEDOID_INLINE Ints to_bytes(const Ints* four) {
  const __m512i v[4] = {(__m512i)four[0], (__m512i)four[1], (__m512i)four[2], (__m512i)four[3]};
  const __m512i bytes = _mm512_packs_epi16(_mm512_packs_epi32(v[0], v[1]), _mm512_packs_epi32(v[2], v[3]));
  return (Ints)_mm512_permutexvar_epi32((__m512i)Ints{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15}, bytes);
}
MEDOID_INLINE Ints add_squares(Ints sum, Ints bytes) {
  const __m512i size = _mm512_abs_epi8((__m512i)bytes);
  return (Ints)_mm512_dpbusd_epi32((__m512i)sum, size, size);
}
#elif defined(MEDOID_AVX2)
MEDOID_INLINE Ints to_nearest(Floats a) { return (Ints)_mm256_cvtps_epi32(a); }
MEDOID_INLINE Ints to_bytes(const Ints* four) {
  const __m256i v[4] = {(__m256i)four[0], (__m256i)four[1], (__m256i)four[2], (__m256i)four[3]};
  const __m256i bytes = _mm256_packs_epi16(_mm256_packs_epi32(v[0], v[1]), _mm256_packs_epi32(v[2], v[3]));
  return (Ints)_mm256_permutevar8x32_epi32(bytes, (__m256i)Ints{0, 4, 1, 5, 2, 6, 3, 7});
}
MEDOID_INLINE Ints add_squares(Ints sum, Ints bytes) {
  const __m256i size = _mm256_abs_epi8((__m256i)bytes);
  return sum + join_halves((Ints)_mm256_maddubs_epi16(size, size));
}
#endif

#if defined(MEDOID_AVX2)
// multiply_add for so many words of four rows, which lie `stride` words apart, and of two registers of lanes. Either the
// rows are Shifted or the lanes. GCC 12 adds a copy or an address for every few products, which costs a fifth.
template <int Words, bool Shifted>
MEDOID_INLINE void multiply_words(Ints* sums, const int32_t* lanes, const int32_t* rows, int64_t stride) {
#define MEDOID_PRODUCT(lanes, sum)                                                                           \
  ".if %c[shifted]\n vpmaddubsw %[" lanes "], %[own], %[made]\n .else\n vpmaddubsw %[own], %[" lanes "], %[made]\n" \
  ".endif\n vpaddw %[made], %" #sum ", %" #sum "\n"
#define MEDOID_ROW(address, low, high) \
  "vpbroadcastd 4*.Lword" address ", %[own]\n" MEDOID_PRODUCT("low", low) MEDOID_PRODUCT("high", high)
  Ints low, high, own, made;
  __asm__(".set .Lword, 0\n .rept %c[words]\n"
          "vmovdqu 64*.Lword(%[lanes]), %[low]\n vmovdqu 64*.Lword+32(%[lanes]), %[high]\n"
          MEDOID_ROW("(%[rows])", 0, 1) MEDOID_ROW("(%[rows],%[stride],4)", 2, 3)
          MEDOID_ROW("(%[rows],%[stride],8)", 4, 5) MEDOID_ROW("(%[last])", 6, 7)
          ".set .Lword, .Lword+1\n .endr"
          : "+x"(sums[0]), "+x"(sums[1]), "+x"(sums[2]), "+x"(sums[3]), "+x"(sums[4]), "+x"(sums[5]), "+x"(sums[6]),
            "+x"(sums[7]), [low] "=&x"(low), [high] "=&x"(high), [own] "=&x"(own), [made] "=&x"(made)
          : [lanes] "r"(lanes), [rows] "r"(rows), [stride] "r"(stride), [last] "r"(rows + 3 * stride), [words] "i"(Words),
            [shifted] "i"(int{Shifted}), "m"(*(const int32_t(*)[])lanes), "m"(*(const int32_t(*)[])rows));
}
#endif

// Up to a thousandth above the square root, in bits that differ between CPUs. Numbers under 1e-20 count as that.
MEDOID_INLINE Floats root_or_more(Floats a) {
  a = greater(a, splat(1e-20f));
#if defined(MEDOID_VNNI)
  return a * 1.0001f * _mm512_rsqrt14_ps(a);
#elif defined(MEDOID_AVX2)
  return a * 1.0005f * _mm256_rsqrt_ps(a);
#else
  for (int lane = 0; lane < kLanes; lane++) a[lane] = std::sqrt(a[lane]) * 1.0001f;
  return a;
#endif
}

typedef std::make_unsigned_t<Part> Parts __attribute__((vector_size(4 * kLanes), aligned(1)));
MEDOID_INLINE Parts in_parts(std::make_unsigned_t<Part> value) { return value + Parts{}; }

// Winograd's inner product: (a0 + b1) * (a1 + b0) is both products, and a term of each side alone. The first sum must
// have no sign. It trades a multiply for two adds, on ports that AMD's cores leave idle and Intel's lack.
MEDOID_INLINE Ints multiply_add_pair(Ints sum, Ints a0, Ints a1, Ints b0, Ints b1) {
  return multiply_add(sum, (Ints)((Parts)a0 + (Parts)b1), (Ints)((Parts)a1 + (Parts)b0));
}
inline bool pairing_pays() { return kLanes == 16 && pairs_words.load(std::memory_order_relaxed); }

MEDOID_END
