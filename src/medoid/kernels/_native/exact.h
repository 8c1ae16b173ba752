// Similarities of stored vectors in float64, and sums of them, with the same bits on every CPU.
#pragma once
#include "rows.h"

MEDOID_BEGIN

typedef double Doubles __attribute__((vector_size(4 * kLanes), aligned(8)));
constexpr int kDoubleLanes = kLanes / 2;

// The lower or the upper half.
MEDOID_INLINE Doubles to_doubles(Floats from, int half) {
#if defined(MEDOID_VNNI)
  return _mm512_cvtps_pd(half ? _mm512_extractf32x8_ps(from, 1) : _mm512_castps512_ps256(from));
#elif defined(MEDOID_AVX2)
  return _mm256_cvtps_pd(half ? _mm256_extractf128_ps(from, 1) : _mm256_castps256_ps128(from));
#else
  return Doubles{from[2 * half], from[2 * half + 1]};
#endif
}

MEDOID_INLINE Doubles to_doubles(const float* from, int half) {
#if defined(MEDOID_VNNI)
  return _mm512_cvtps_pd(_mm256_loadu_ps(from + half * kDoubleLanes));
#elif defined(MEDOID_AVX2)
  return _mm256_cvtps_pd(_mm_loadu_ps(from + half * kDoubleLanes));
#else
  return to_doubles(load(from), half);
#endif
}
MEDOID_INLINE Doubles to_doubles(const uint16_t* from, int half) { return to_doubles(to_floats(from), half); }

// A row as float64.
template <class Stored>
MEDOID_INLINE void to_doubles(const Stored* from, int64_t dim, double* to) {
  int64_t i = 0;
  for (; i + kLanes <= dim; i += kLanes) {
    const Doubles low = to_doubles(from + i, 0), high = to_doubles(from + i, 1);
    reinterpret_cast<Doubles*>(to + i)[0] = low, reinterpret_cast<Doubles*>(to + i)[1] = high;
  }
  for (; i < dim; i++) to[i] = widen(from[i]);
}

// `fold` for 2 * Stride registers at once, each into a lane.
template <int Stride, class Vector, int... Lane>
MEDOID_INLINE Vector fold_each(Vector* sums, std::integer_sequence<int, Lane...> lanes) {
  if constexpr (Stride == 0) return sums[0];
  else {
    constexpr int kOther = sizeof...(Lane);
    MEDOID_UNROLL for (int i = 0; i < Stride; i++) {
      const Vector a = sums[i], b = sums[i + Stride];
      sums[i] = MEDOID_SHUFFLE(a, b, (Lane & Stride ? kOther + Lane : Lane)...) +
                MEDOID_SHUFFLE(a, b, (Lane & Stride ? kOther + Lane - Stride : Lane + Stride)...);
    }
    return fold_each<Stride / 2>(sums, lanes);
  }
}

// Registers of running sums, folded in halves down to one.
template <int Count, int Stride = 1>
MEDOID_INLINE Doubles fold_parts(const Doubles* sums) {
  if constexpr (Count == 1) return *sums;
  else return fold_parts<Count / 2, 2 * Stride>(sums) + fold_parts<Count / 2, 2 * Stride>(sums + Stride);
}

// The dot product, or else the squared distance: sixteen running sums, folded in halves down to one register.
template <bool Dot, class Stored>
MEDOID_INLINE Doubles in_lanes(const Stored* a, const Stored* b, int64_t dim) {
  constexpr int kParts = 16 / kDoubleLanes;
  Doubles sums[kParts] = {};
  auto add = [&](const Stored* from_a, const Stored* from_b) __attribute__((always_inline)) {
    MEDOID_UNROLL for (int part = 0; part < kParts; part++) {
      const Stored *x = from_a + part / 2 * kLanes, *y = from_b + part / 2 * kLanes;
      const Doubles u = to_doubles(x, part % 2), v = to_doubles(y, part % 2);
      // A product of two float16 is exact in float32, and one of two float32 in float64.
      if (!Dot)
        sums[part] += (u - v) * (u - v);
      else if (sizeof(Stored) == 2)
        sums[part] += to_doubles(to_floats(x) * to_floats(y), part % 2);
      else
        sums[part] = fused(sums[part], u, v);
    }
  };
  int64_t i = 0;
  for (; i + 16 <= dim; i += 16) add(a + i, b + i);
  if (i < dim) {
    Stored last_a[16] = {}, last_b[16] = {};
    std::copy(a + i, a + dim, last_a);
    std::copy(b + i, b + dim, last_b);
    add(last_a, last_b);
  }
  return fold_parts<kParts>(sums);
}

template <bool Dot, class Stored>
MEDOID_INLINE double accumulate(const Stored* a, const Stored* b, int64_t dim) {
  return fold<kDoubleLanes / 2>(in_lanes<Dot>(a, b, dim), std::make_integer_sequence<int, kDoubleLanes>{});
}

// Stored vectors. If `unit`, each stands for itself scaled to length 1.
template <class Stored>
struct Vectors {
  const Stored* values;
  const int64_t count, dim;
  const bool unit;
  mutable std::vector<double> squares;  // negative until `factor` has read the row, which one thread does

  Vectors(const In<Stored, 2>& stored, bool unit)
      : values(stored.data()), count(stored.shape(0)), dim(stored.shape(1)), unit(unit), squares(unit ? count : 0, -1) {}

  // With every square known, for rows that threads share.
  Vectors(const In<Stored, 2>& stored, bool unit, int threads) : Vectors(stored, unit) {
    constexpr int64_t kRows = 4096;
    parallel(divide_up(squares.size(), kRows), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t i = task * kRows; i < std::min(count, (task + 1) * kRows); i++) factor(i);
    });
  }

  const Stored* row(int64_t index) const { return values + index * dim; }
  double factor(int64_t index) const {
    if (unit && squares[index] < 0) squares[index] = accumulate<true>(row(index), row(index), dim);
    return unit && squares[index] > 0 ? 1 / std::sqrt(squares[index]) : 1;
  }

  // The cosines, or minus the squared distances, of a register of pairs. `pair(i)` gives a row here and one of the
  // others. A vector's cosine with itself is exactly 1.
  template <class Pair>
  MEDOID_INLINE Doubles closeness(const Vectors& others, Pair pair) const {
    alignas(64) Doubles sums[kDoubleLanes];
    std::pair<int64_t, int64_t> pairs[kDoubleLanes];
    MEDOID_UNROLL for (int i = 0; i < kDoubleLanes; i++) {
      const auto [own, other] = pairs[i] = pair(i);
      sums[i] = unit ? in_lanes<true>(row(own), others.row(other), dim) : in_lanes<false>(row(own), others.row(other), dim);
    }
    return closeness(others, sums, [&](int i) MEDOID_LAMBDA { return pairs[i]; });
  }

  // The same from their sums in lanes, which it uses up.
  template <class Pair>
  MEDOID_INLINE Doubles closeness(const Vectors& others, Doubles* sums, Pair pair) const {
    Doubles lengths{};
    MEDOID_UNROLL for (int i = 0; i < kDoubleLanes; i++)
      if (unit) lengths[i] = squares[pair(i).first] * others.squares[pair(i).second];
    const Doubles sum = fold_each<kDoubleLanes / 2>(sums, std::make_integer_sequence<int, kDoubleLanes>{});
    if (!unit) return -sum;
    MEDOID_PRAGMA(GCC unroll 1) for (int i = 0; i < kDoubleLanes; i++) lengths[i] = std::sqrt(lengths[i]);
    const Doubles cosine = sum / lengths;
    return lengths > 0 ? (cosine < -1 ? -1 : cosine > 1 ? 1 : cosine) : 0;
  }

  // A true distance that no pair exceeds if `closeness` gives it this value or more, whatever the rounding.
  MEDOID_INLINE double distance_within(double closeness) const {
    if (!unit) return std::sqrt(-closeness) * (1 + 1e-9);
    return std::sqrt(2 - 2 * closeness + (dim / 4 + 32) * 1.2e-16) * (1 + 1e-9) + 1e-12;
  }
};

// exp(x) for x <= 0, to a few units in the last place. Libraries differ in their last bit.
MEDOID_INLINE double exponential(double x) {
  if (!(x > -746)) return 0;
  const int twos = int(x * 1.4426950408889634 - 0.5);
  const double rest = (x - twos * 0x1.62e42feep-1) - twos * 0x1.a39ef35793c76p-33;  // ln 2, in two parts
  double series = 0, factorial = 6227020800;                                        // 13!
  MEDOID_UNROLL for (int term = 13; term > 0; factorial /= term--) series = (series + 1 / factorial) * rest;
  return std::ldexp(1 + series, twos);
}

enum class Score { kCosine, kRbf, kCoverage };

MEDOID_INLINE double score_of(double close, Score kind, double parameter) {
  if (kind == Score::kRbf) return exponential(parameter * close);
  return kind == Score::kCosine ? std::max(close, 0.0) : double(close >= parameter);
}

// A sum of up to 2^32 doubles, none negative, that does not depend on their order.
//
// It is fixed point, in four 32-bit digits whose place follows the largest term. Digits never carry, so a term
// loses the same low digits whether the largest came before or after it. Those are under 2^-84 of the largest.
class Sum {
 public:
  static constexpr int kDigits = 4;

  MEDOID_INLINE void add(double term) {
    uint64_t bits;
    std::memcpy(&bits, &term, 8);
    const int exponent = bits >> 52 & 0x7ff, shift = std::max(exponent, 1) % 32, place = exponent / 32;
    const uint64_t mantissa = (bits & ((1ull << 52) - 1)) | uint64_t(exponent > 0) << 52;
    const uint64_t high = mantissa >> (32 - shift);
    const uint64_t digits[2 * kDigits] = {0, uint32_t(mantissa << shift), uint32_t(high), high >> 32};
    if (place > place_) {
      for (int i = 0; i < kDigits; i++) digits_[i] = i + place - place_ < kDigits ? digits_[i + place - place_] : 0;
      place_ = place;
    }
    const int lower = std::min(place_ - place, kDigits);
    for (int i = 0; i < kDigits; i++) digits_[i] += digits[i + lower];
  }

  void write(uint64_t* to) const { to[0] = place_, std::copy_n(digits_, kDigits, to + 1); }

 private:
  uint64_t digits_[kDigits] = {};
  int place_ = 0;
};

MEDOID_END
