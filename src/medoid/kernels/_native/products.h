// A tile of points against a run of picks, up to one level: about half of a long pass.
#pragma once
#include "levels.h"
#include "marks.h"

MEDOID_BEGIN

// kTilePicks picks against kTileVectors registers of points is what the registers hold.
constexpr int kTileVectors = kLanes == 16 ? 4 : 2, kTilePoints = kTileVectors * kLanes, kMostRun = 512;

#define MEDOID_EACH_SUM MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++) MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++)

// For each pair, which is pick * kTilePoints + lane, the number that a tile's registers hold in that lane.
MEDOID_INLINE Ints of_lanes(const Ints* numbers, Ints pairs) {
#if defined(MEDOID_VNNI)
  const auto of = [&](int v) MEDOID_LAMBDA { return (Ints)_mm512_permutex2var_epi32((__m512i)numbers[v], (__m512i)pairs, (__m512i)numbers[v + 1]); };
  return pairs & 2 * kLanes ? of(2) : of(0);
#elif defined(MEDOID_AVX2)
  const auto of = [&](int v) MEDOID_LAMBDA { return (Ints)_mm256_permutevar8x32_epi32((__m256i)numbers[v], (__m256i)pairs); };
  return pairs & kLanes ? of(1) : of(0);
#else
  for (int i = 0; i < kLanes; i++) pairs[i] = reinterpret_cast<const int32_t*>(numbers)[pairs[i] % kTilePoints];
  return pairs;
#endif
}

struct Tile {
  const Picks& picks;
  int32_t* words;  // a row of its points for each word, and then for each level's terms and errors
  float* reaches;  // in steps; negative for a point that no pick matters to
  int level;       // that all its pairs are taken to
  int8_t* rows;    // its points' codes side by side, if pairs go on from there

  static int64_t size(const Picks& picks) { return (picks.ends.back() + 2 * picks.levels) * kTilePoints; }

  // Takes the first of the `count` points at `places`. Past the end, the last repeats.
  void pack(const Rungs& points, const int32_t* places, int64_t count) {
    for (int first = 0; first < kTilePoints; first += kLanes) {
      const int32_t *codes[kLanes], *own_errors[kLanes];
      for (int i = 0; i < kLanes; i++) {
        const int64_t lane = first + i, place = places[std::min(lane, count - 1)], later = places[std::min(lane + kLanes, count - 1)];
        prefetch(points.code(later), points.width), __builtin_prefetch(points.error(later));
        codes[i] = reinterpret_cast<const int32_t*>(points.code(place));
        if (rows) std::memcpy(rows + lane * points.stride, codes[i], points.stride);
        own_errors[i] = reinterpret_cast<const int32_t*>(points.error(place));
        for (int64_t j = 0; kWordParts < 4 && j < points.width; j++)
          reinterpret_cast<Part*>(words + j / kWordParts * kTilePoints + lane)[j % kWordParts] = points.code(place)[j];
      }
      if (kWordParts == 4) to_lanes(codes, picks.ends.back(), words + first, kTilePoints);
      to_lanes(own_errors, picks.levels - picks.lowest, errors(picks.lowest) + first, kTilePoints);
      Ints term{}, pairs{};
      for (int level = 0, step = 0; level < picks.levels; level++) {
        for (; step < picks.ends[level]; step++) {
          int32_t* at = words + step * kTilePoints + first;
          const bool odd = picks.paired && first < kPairedVectors * kLanes && step % 2;
          term = add_half_square(term, load(at));
          store(at, (Ints)(in_parts(odd ? 0 : kOffset) - (Parts)load(at)));
          if (odd) pairs = multiply_add(pairs, load(at - kTilePoints), load(at));
        }
        store(terms(level) + first, term - pairs);
      }
    }
#if defined(MEDOID_AVX2)
    for (int32_t* at = words; picks.crossed && at < terms(0); at += kTilePoints) {
      const Ints a = load(at), b = load(at + kLanes);
      store(at, halves<0, 2>(a, b)), store(at + kLanes, halves<1, 2>(a, b));
    }
#endif
  }

  // For a register: half a squared distance that no pair within reach attains, however that and the other terms round.
  MEDOID_INLINE Ints bar(int lane, int level) const {
    const Floats reach = load(reaches + lane), steps = reach + (Floats)load(errors(level) + lane) + picks.errors[level];
    const Ints half = __builtin_convertvector(lesser(steps * steps * 0.500001f, splat(float(kHighest))), Ints);
    return reach < 0 ? splat(-kHighest) : half + (2 + 2 * level + kHalves * picks.ends[level]);
  }

  // Sets bit pick * kTilePoints + lane of the `marks` if that pair is below the bar, for `count` picks from `first` on.
  // If the picks' sums `go_on`, the same place of `kept` gets the pair's sum less the bar.
  MEDOID_INLINE void mark(int64_t first, int count, int32_t* marks, Ints* kept, const Amx& amx) const {
#if defined(MEDOID_VNNI)
    // Only the last level is followed by zeros.
    if (amx.is_on && count > kTilePicks && (level + 1 == picks.levels || picks.ends[level] % kAmxWords == 0))
      return advance_by_amx(first, count, marks);
#endif
#if defined(MEDOID_AVX2)
    if (picks.crossed) return advance_crossed(first, count, marks);
    for (int from = 0, to = 0; from < level; from = to) {
      while (to < level && (picks.codes.is_short || picks.ends[to + 1] <= picks.ends[from] + kSpanWords)) to++;
      const auto loop = from ? to < level ? &Tile::advance<0, false, false> : &Tile::advance<0, false, true>
                             : to < level ? &Tile::advance<0, true, false> : &Tile::advance<0, true, true>;
      (this->*loop)(from, to, first, count, kept, marks);
    }
#else
    const auto loop = picks.paired ? &Tile::advance<kPairedVectors, true, true> : &Tile::advance<0, true, true>;
    (this->*loop)(0, level, first, count, kept, marks);
#endif
  }

  MEDOID_INLINE int32_t* terms(int level) const { return words + (picks.ends.back() + level) * kTilePoints; }

 private:
  static constexpr int32_t kHighest = 1 << 29;  // beyond any sum, and still in range when doubled

  MEDOID_INLINE int32_t* errors(int level) const { return terms(picks.levels + level); }

  template <int Paired>
  static MEDOID_INLINE void multiply(Ints* sums, const int32_t* points, const int32_t* rows, int64_t stride,
                                     int64_t step, int64_t stop) {
#if defined(MEDOID_AVX2)
    const int32_t *lanes = points + step * kTilePoints, *words = rows + step, *const end = rows + stop;
    for (; words + 8 <= end; words += 8, lanes += 8 * kTilePoints) multiply_words<8, false>(sums, lanes, words, stride);
    if ((stop - step) & 4) multiply_words<4, false>(sums, lanes, words, stride), words += 4, lanes += 4 * kTilePoints;
    if (words < end) multiply_words<kStepsAtOnce, false>(sums, lanes, words, stride);
#else
    do {
      MEDOID_UNROLL for (int j = 0; j < kStepsAtOnce; j += Paired ? 2 : 1) {
        Ints even[kTileVectors], odd[kTileVectors];
        MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) {
          even[v] = load(points + (step + j) * kTilePoints + v * kLanes);
          if (Paired) odd[v] = load(points + (step + 1) * kTilePoints + v * kLanes);
        }
        MEDOID_EACH_SUM {
          const int32_t* word = rows + i * stride + step + j;
          Ints& sum = sums[i * kTileVectors + v];
          sum = v < Paired ? multiply_add_pair(sum, even[v], odd[v], splat(word[0]), splat(word[1]))
                           : multiply_add(sum, even[v], splat(word[0]));
          if (Paired && v >= Paired) sum = multiply_add(sum, odd[v], splat(word[1]));
        }
      }
    } while ((step += kStepsAtOnce) < stop);
#endif
  }

  // Takes the sums from one level to another. No branch depends on a pair. They are Fresh from level 0, and are
  // marked if this is the Last call.
  template <int Paired, bool Fresh, bool Last>
  __attribute__((noinline)) void advance(int from, int to, int64_t first, int count, Ints* kept, int32_t* marks) const {
    const int64_t stride = picks.stride, start = picks.ends[from], stop = picks.ends[to];
    const int64_t new_terms = to * picks.rows + first - picks.first, old_terms = (from - to) * picks.rows;
    const int32_t *const points = words, *rows = picks.words(first);
    const int32_t* const their_terms[2] = {&picks.terms[new_terms], Paired ? &picks.paired_terms[new_terms] : nullptr};
    [[maybe_unused]] const bool go_on = picks.go_on;
    Ints own[kTileVectors], bars[kTileVectors];
    MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) {
      own[v] = minus(load(terms(to) + v * kLanes), load(terms(from) + v * kLanes));
      bars[v] = Last ? bar(v * kLanes, to) : Ints{};
      if (kHalves) own[v] ^= int32_t(0x80008000), bars[v] -= 0x10000;  // gives the halves a sign
      else own[v] -= bars[v];
    }
    for (int64_t pick = 0; pick < count; pick += kTilePicks, rows += kTilePicks * stride) {
      Ints sums[kTilePicks * kTileVectors];
      // Long rows are read only in part, which the CPU's own prefetcher does not foresee.
      for (int64_t step = start; stride > 16 && step < stop; step += 16)
        MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++) __builtin_prefetch(rows + (i + 2 * kTilePicks) * stride + step);
      MEDOID_EACH_SUM {
        const int32_t* term = their_terms[v < Paired] + pick + i;
        sums[i * kTileVectors + v] = plus(own[v], Fresh ? splat(*term) : minus(splat(*term), splat(term[old_terms])));
      }
      multiply<Paired>(sums, points, rows, stride, start, stop);
#if defined(MEDOID_AVX2)
      MEDOID_EACH_SUM {
        Ints &sum = sums[i * kTileVectors + v], &so_far = kept[(pick + i) * kTileVectors + v];
        so_far = sum = join_halves(sum) - (Fresh ? bars[v] : bars[v] - so_far);
      }
#else
      if (go_on) MEDOID_EACH_SUM kept[(pick + i) * kTileVectors + v] = sums[i * kTileVectors + v];
#endif
      MEDOID_UNROLL for (int i = 0; i < Last * kTilePicks * kTileVectors; i += 4)
        store_signs(reinterpret_cast<uint8_t*>(marks) + pick * (kTilePoints / 8) + i * kLanes / 8, sums + i);
    }
  }

#if defined(MEDOID_VNNI)
  // Some picks' sums are compared while the next picks are multiplied.
  __attribute__((noinline)) void advance_by_amx(int64_t first, int count, int32_t* marks) const {
    const int64_t stride = picks.stride, stop = picks.ends[level];
    const int32_t *const points = words, *rows = picks.words(first), *term = &picks.terms[level * picks.rows + first - picks.first];
    volatile uint16_t* to = reinterpret_cast<uint16_t*>(marks);
    alignas(64) int32_t sums[kAmxRows * kTilePoints];
    Ints bars[kTileVectors];
    MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) bars[v] = bar(v * kLanes, level) - load(terms(level) + v * kLanes);
    Amx::start(rows, stride, points, stop);
    for (int pick = 0; pick < count; pick += kAmxRows) {
      Amx::take(sums);
      if (pick + kAmxRows < count) Amx::start(rows += kAmxRows * stride, stride, points, stop);
      MEDOID_UNROLL for (int i = 0; i < kAmxRows; i++)
        MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++)
          *to++ = _mm512_cmplt_epi32_mask((__m512i)(load(sums + i * kTilePoints + v * kLanes) + term[pick + i]), (__m512i)bars[v]);
    }
  }
#endif

#if defined(MEDOID_AVX2)
  // For each of the 16 lanes of two registers, or else for its Neighbour: the low Half, the high, or each in turn.
  template <int Neighbour, int Half, int... Lane>
  static MEDOID_INLINE Ints halves(Ints a, Ints b, std::integer_sequence<int, Lane...> = {}) {
    typedef int16_t Halves __attribute__((vector_size(32)));
    if constexpr (!sizeof...(Lane)) return halves<Neighbour, Half>(a, b, std::make_integer_sequence<int, 16>{});
    else return (Ints)MEDOID_SHUFFLE((Halves)a, (Halves)b, (2 * (Lane ^ Neighbour) + (Half < 2 ? Half : Lane % 2))...);
  }

  // A point has one half of each word in either register. So one swap and one addition give all 16 sums, in 16 bits.
  __attribute__((noinline)) void advance_crossed(int64_t first, int count, volatile int32_t* marks) const {
    const int64_t stride = picks.stride, stop = picks.ends[level];
    const int32_t *const points = words, *rows = picks.words(first), *term = &picks.terms[level * picks.rows + first - picks.first];
    const Ints a = load(terms(level)), b = load(terms(level) + kLanes), low = bar(0, level), high = bar(kLanes, level);
    const Ints own = plus(halves<0, 0>(a, b), halves<0, 1>(a, b)) ^ int32_t(0x80008000);
    const Ints bars = halves<0, 0>(low > 0xffff ? 0xffff : low, high > 0xffff ? 0xffff : high) ^ int32_t(0x80008000);
    const Ints swap = Ints{0, 1, 2, 3, 0, 1, 2, 3} * 0x04040404 + 0x01000302;
    const uint32_t done = (negative(low) | negative(high) << kLanes) * 0x10001;
    for (const int32_t* end = term + count; term < end; term += kTilePicks, rows += kTilePicks * stride) {
      Ints sums[kTilePicks * kTileVectors];
      MEDOID_EACH_SUM sums[2 * i + v] = v ? splat(term[i]) : own;
      multiply<0>(sums, points, rows, stride, 0, stop);
      __m256i far[kTilePicks];
      MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++) {
        const Ints whole = plus(sums[2 * i], (Ints)_mm256_shuffle_epi8((__m256i)sums[2 * i + 1], (__m256i)swap));
        far[i] = _mm256_cmpgt_epi16((__m256i)whole, (__m256i)bars);
      }
      // Unless the marks are volatile, GCC 12 takes these bits back into a vector to store them.
      MEDOID_UNROLL for (int i = 0; i < kTilePicks; i += 2)
        *marks++ = ~(_mm256_movemask_epi8(_mm256_permute4x64_epi64(_mm256_packs_epi16(far[i], far[i + 1]), 0xd8)) | done);
    }
  }
#endif
};

MEDOID_END
