// One point against several picks in float64, with the bits of exact.h. Each side is widened only once.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// Picks in a form that becomes float64 quickly, padded with zeros to whole sixteens. A float16 fits the upper word of its
// float64, which then needs only a shift or a mask, on ports that the products leave idle.
template <class Stored>
class Widened {
 public:
  const Vectors<Stored>& vectors;
  const Rows& rows;
  const int64_t padded = divide_up(vectors.dim, 16) * 16;

  Widened(const Vectors<Stored>& vectors, const Rows& rows) : vectors(vectors), rows(rows), words_(rows.size() * padded) {
    Aligned<double> wide(padded);
    for (size_t place = 0; place < rows.size(); place++) {
      int32_t* const to = &words_[place * padded];
      if constexpr (sizeof(Stored) == 4) {
        std::memcpy(to, vectors.row(rows[place]), 4 * vectors.dim);
      } else {
        to_doubles(vectors.row(rows[place]), vectors.dim, wide.data());
        for (int64_t i = 0; i < padded; i += kLanes) store(to + i, upper_words(&wide[i], std::make_integer_sequence<int, kLanes>{}));
      }
    }
  }

  const int32_t* words(int64_t place) const { return &words_[place * padded]; }

  // The first or the second half of the numbers that a register of those words holds.
  static MEDOID_INLINE Doubles read(const int32_t* words, int half) {
    typedef uint64_t Longs __attribute__((vector_size(4 * kLanes)));
    if constexpr (sizeof(Stored) == 4) return to_doubles(reinterpret_cast<const float*>(words), half);
    else return (Doubles)(half ? (Longs)load(words) & ~uint64_t{0xffffffff} : (Longs)load(words) << 32);
  }

 private:
  template <int... Lane>
  static MEDOID_INLINE Ints upper_words(const double* from, std::integer_sequence<int, Lane...>) {
    const int32_t* const words = reinterpret_cast<const int32_t*>(from);
    return MEDOID_SHUFFLE(load(words), load(words + kLanes), ((Lane | 1) + Lane % 2 * kLanes)...);
  }

  Aligned<int32_t> words_;
};

// One thread's.
template <class Stored>
class Measurer {
 public:
  static constexpr int kMost = 64;  // picks at once

  Measurer(const Vectors<Stored>& points, const Widened<Stored>& picks) : points_(points), picks_(picks), wide_(picks.padded) {}

  // The point's closeness to the picks at so many `places`, which must have room for a register more.
  __attribute__((noinline)) const double* measure(int32_t point, int32_t* places, int count) {
    to_doubles(points_.row(point), points_.dim, wide_.data());
    if (points_.unit && points_.squares[point] < 0) points_.squares[point] = square();
    MEDOID_UNROLL for (int i = 0; i < kDoubleLanes; i++) places[count + i] = places[0], sums_[count + i] = Doubles{};
    points_.unit ? add_all<true>(places, count) : add_all<false>(places, count);
    for (int first = 0; first < count; first += kDoubleLanes)
      measured_[first / kDoubleLanes] = points_.closeness(picks_.vectors, sums_ + first, [&](int i) MEDOID_LAMBDA {
        return std::pair(point, picks_.rows[places[first + i]]);
      });
    return reinterpret_cast<const double*>(measured_);
  }

 private:
  static constexpr int kParts = 16 / kDoubleLanes, kAtOnce = kLanes == 16 ? 4 : 2;

  MEDOID_INLINE double square() const {
    Doubles sums[kParts] = {};
    for (const double *at = wide_.data(), *const end = at + picks_.padded; at < end; at += 16)
      MEDOID_UNROLL for (int part = 0; part < kParts; part++) {
        const Doubles some = reinterpret_cast<const Doubles*>(at)[part];
        sums[part] = fused(sums[part], some, some);
      }
    return fold<kDoubleLanes / 2>(fold_parts<kParts>(sums), std::make_integer_sequence<int, kDoubleLanes>{});
  }

  template <bool Dot>
  MEDOID_INLINE void add_all(const int32_t* places, int count) {
    int done = 0;
    for (; done + kAtOnce <= count; done += kAtOnce) add<Dot, kAtOnce>(places + done, sums_ + done);
    if (kAtOnce > 2 && done + 2 <= count) add<Dot, 2>(places + done, sums_ + done), done += 2;
    if (done < count) add<Dot, 1>(places + done, sums_ + done);
  }

  // As `in_lanes`, for so many pairs. A thousand picks do not fit the second cache, so the next ones are fetched.
  template <bool Dot, int Pairs>
  MEDOID_INLINE void add(const int32_t* places, Doubles* out) const {
    const double* const row = wide_.data();
    const int32_t *words[Pairs], *later[Pairs];
    Doubles sums[Pairs * kParts];
    MEDOID_UNROLL for (int pair = 0; pair < Pairs; pair++) words[pair] = picks_.words(places[pair]), later[pair] = picks_.words(places[pair + Pairs]);
    MEDOID_UNROLL for (int i = 0; i < Pairs * kParts; i++) sums[i] = Doubles{};
    const int64_t padded = picks_.padded;
    int64_t at = 0;
    do {
      MEDOID_UNROLL for (int pair = 0; pair < Pairs; pair++) __builtin_prefetch(later[pair] + at);
      MEDOID_UNROLL for (int part = 0; part < kParts; part++)
        MEDOID_UNROLL for (int pair = 0; pair < Pairs; pair++) {
          const Doubles u = reinterpret_cast<const Doubles*>(row + at)[part];
          const Doubles v = Widened<Stored>::read(words[pair] + at + part / 2 * kLanes, part % 2);
          Doubles& sum = sums[pair * kParts + part];
          sum = Dot ? fused(sum, u, v) : sum + (u - v) * (u - v);
        }
    } while ((at += 16) < padded);
    MEDOID_UNROLL for (int pair = 0; pair < Pairs; pair++) out[pair] = fold_parts<kParts>(sums + pair * kParts);
  }

  const Vectors<Stored>& points_;
  const Widened<Stored>& picks_;
  Aligned<double> wide_;
  alignas(64) Doubles sums_[kMost + kDoubleLanes], measured_[kMost / kDoubleLanes];
};

// Whether measuring every pair costs less than the points' codes would, and than widening both sides for each pair.
inline bool measuring_all_pays(int64_t points, int64_t picks, int64_t dim) {
  return points >= 16 && dim >= 128 && picks >= 1 && picks <= 14;
}

// Each thread has its own `make_judge()`, as in `open_with`.
template <class Stored, class MakeJudge>
void measure_all(const Vectors<Stored>& points, const Rows& point_rows, const Widened<Stored>& picks, int threads, MakeJudge make_judge) {
  constexpr int64_t kTask = 512;
  const int64_t count = point_rows.size(), sites = picks.rows.size();
  parallel(divide_up(count, kTask), threads, [&](Tasks& tasks) {
    Measurer<Stored> measurer(points, picks);
    auto judge = make_judge();
    int32_t places[Measurer<Stored>::kMost + kDoubleLanes];
    std::iota(places, places + sites, 0);
    for (int64_t task; tasks.next(task);)
      for (int64_t place = task * kTask; place < std::min(count, (task + 1) * kTask); place++) {
        prefetch(points.row(point_rows[std::min(place + 1, count - 1)]), points.dim * sizeof(Stored));
        judge.decide(place, places, measurer.measure(point_rows[place], places, sites), sites);
      }
  });
}

MEDOID_END
