// The one inner loop: squared distances between a strip of rows and a block of a panel's rows.
//
// A panel is transposed so that each SIMD lane holds one of its rows, and stays in cache while strips stream
// past it. No sum crosses lanes, so the lane count cannot change a bit of any result.
#pragma once
#include "amx.h"

namespace medoid {

// Int8 codes keep two bounds on every CPU, so that AVX2 can multiply them as bytes and sum in 16 bits, exactly:
// - No number passes kPeak. Then two products, with kPeak added to one side, fit.
// - In each span, the numbers of the words' lower halves have a length under the root of 2^15, as have those of the
//   upper halves. Then their dot products fit, by Cauchy and Schwarz, however the sums wrap on the way.
constexpr int kPeak = 90, kSpan = 64;
// Rows of several whole spans keep under kPairedPeak, so that the sum of two numbers fits a byte.
constexpr int kPairedPeak = 63;
constexpr bool can_pair(int64_t width) { return width > kSpan && width % kSpan == 0; }
constexpr float kHalfLength = 178;  // before rounding, which adds up to 2.83

// Encoded vectors. With int8, a row stands for values * scale, and `norm` is its squared length.
template <class Code>
struct Codes {
  const Code* values;
  const float *scale, *norm;
  int64_t rows, width;

  Codes(const In<Code, 2>& values, const In<float>& scale, const In<float>& norm)
      : values(values.data()), scale(scale.data()), norm(norm.data()), rows(values.shape(0)), width(values.shape(1)) {
    require(scale.size() == values.shape(0) && norm.size() == values.shape(0), "one scale and norm for each row");
    require(width > 0 && width * sizeof(Code) % 4 == 0, "rows must be whole words");
    require(rows <= std::numeric_limits<int32_t>::max(), "too many rows");
  }
  Codes(const Code* values, const float* scale, const float* norm, int64_t rows, int64_t width)
      : values(values), scale(scale), norm(norm), rows(rows), width(width) {}
  const Code* row(int64_t index) const { return values + index * width; }
  __attribute__((always_inline)) void prefetch(int64_t index) const {
    for (int64_t i = 0; i < width; i += 64 / sizeof(Code)) __builtin_prefetch(row(index) + i, 0, 2);
    __builtin_prefetch(row(index + 1) - 1, 0, 2), __builtin_prefetch(scale + index), __builtin_prefetch(norm + index);
  }
};

}  // namespace medoid

MEDOID_BEGIN

constexpr int kStrip = kLanes == 16 ? 8 : 4;  // rows in a strip: what the registers hold
constexpr int kBlock = 2 * kLanes;            // panel rows in a tile
constexpr int kPanel = 256;                   // most rows in a panel
constexpr int kPairedRows = kLanes == 16 ? 6 : 0;                  // of a strip, where pairing pays
constexpr int kShift = kLanes == 16 ? 128 : kPeak * (kLanes == 8);  // is added to a strip, which must have no sign
constexpr int64_t kSpanSteps = kLanes == 8 ? kSpan / 4 : 1 << 20;  // words that are summed before widening

template <class Code>
constexpr bool kQuantised = std::is_same_v<Code, int8_t>;
template <class Code>
using PartOf = std::conditional_t<kQuantised<Code>, Part, float>;

// Rows for each panel: full panels, unless that would leave threads idle.
inline int64_t panel_rows(int64_t rows, int threads) {
  return std::clamp<int64_t>(divide_up(rows, int64_t{kBlock} * std::max(threads, 1)) * kBlock, kBlock, kPanel);
}

// The rows from one on, where a list of rows would do too.
struct From {
  int64_t first;
  int64_t operator[](int64_t place) const { return first + place; }
};

// What a search needs of a strip's row but its code, on one cache line.
struct alignas(16) Facts {
  float twice_scale, norm, limit;
  int32_t bias = 0;  // takes a paired row's own term out again
};

// It has room for `count` strips, and is one of them at a time.
template <class Code>
struct Strip {
  const Codes<Code>& codes;
  const int64_t steps;  // words in a row
  const int count;
  const bool paired = kQuantised<Code> && can_pair(codes.width) && pairing_pays();
  const Amx amx{kQuantised<Code> && can_pair(codes.width) && !paired, kStrip};  // a single span gains nothing
  PartOf<Code>* parts;
  Facts* facts;

  explicit Strip(const Codes<Code>& codes, int count = 1)
      : codes(codes), steps(codes.width * sizeof(PartOf<Code>) / 4), count(count), all_parts_(count * kStrip * codes.width),
        all_facts_(count * kStrip) { turn_to(0); }

  MEDOID_INLINE void turn_to(int strip) { parts = &all_parts_[strip * kStrip * codes.width], facts = &all_facts_[strip * kStrip]; }

  // All the rows in one loop. A loop for each would cost more than a short row's copy.
  MEDOID_INLINE void set(const Code* const (&from)[kStrip]) {
    PartOf<Code>* __restrict const to = parts;
    const int64_t width = codes.width;
    int64_t i = 0;
#if defined(MEDOID_VNNI)
    if (paired) {
      Ints own[kPairedRows] = {};
      for (; i < width; i += kSpan)
        MEDOID_UNROLL for (int slot = 0; slot < kStrip; slot++) {
          const Ints plain = load(reinterpret_cast<const int32_t*>(from[slot] + i));
          const Ints shifted = slot < kPairedRows ? plain ^ (Ints)_mm512_set1_epi64(0x80808080) : (Ints)((Parts)plain + kShift);
          store(reinterpret_cast<int32_t*>(to + slot * width + i), shifted);
          if (slot < kPairedRows) own[slot] = multiply_add(own[slot], shifted, (Ints)_mm512_srli_epi64((__m512i)plain, 32));
        }
      MEDOID_UNROLL for (int slot = 0; slot < kPairedRows; slot++) facts[slot].bias = -_mm512_reduce_add_epi32((__m512i)own[slot]);
    }
#endif
    if constexpr (kQuantised<Code> && kShift)
      for (; i + 4 * kLanes <= width; i += 4 * kLanes)
        MEDOID_UNROLL for (int slot = 0; slot < kStrip; slot++)
          *reinterpret_cast<Parts*>(to + slot * width + i) = *reinterpret_cast<const Parts*>(from[slot] + i) + kShift;
    if (i < width) set_rest(from, i);
  }
  __attribute__((noinline)) void set_rest(const Code* const* from, int64_t first) {
    for (int64_t slot = 0, width = codes.width; slot < kStrip; slot++) {
      PartOf<Code>* __restrict const to = parts + slot * width;
      const Code* __restrict const row = from[slot];
      for (int64_t i = first; i < width; i++) to[i] = kQuantised<Code> ? PartOf<Code>(row[i] + kShift) : row[i];
    }
  }

  // Takes the rows from `first` on. Past the `end`, the last row repeats.
  MEDOID_INLINE void fill(int64_t first, int64_t end) {
    const Code* from[kStrip];
    MEDOID_UNROLL for (int slot = 0; slot < kStrip; slot++) {
      const int64_t row = std::min(first + slot, end - 1);
      from[slot] = codes.row(row), facts[slot].twice_scale = 2 * codes.scale[row], facts[slot].norm = codes.norm[row];
    }
    set(from);
  }
  const int32_t* words(int slot) const { return reinterpret_cast<const int32_t*>(parts) + slot * steps; }

 private:
  Aligned<PartOf<Code>> all_parts_;
  Aligned<Facts> all_facts_;
};

template <class Code>
struct Panel {
  const Codes<Code>& codes;
  const int64_t steps;
  Aligned<int32_t> words;  // [block][step][kBlock]
  Aligned<int32_t> bias;   // [span][lane]: takes the strip's shift out again
  alignas(64) int32_t paired_bias[kPanel];
  alignas(64) float scale[kPanel], norm[kPanel];
  int rows = 0;

  explicit Panel(const Codes<Code>& codes)
      : codes(codes), steps(codes.width * sizeof(PartOf<Code>) / 4), words(kPanel * steps),
        bias(kPanel * divide_up(steps, kSpanSteps)) {}

  // Takes `count` rows. The last of them repeats to the end of its block.
  template <class Rows>
  void fill(Rows from, int count) {
    constexpr int kParts = 4 / sizeof(PartOf<Code>);
    rows = count;
    for (int first = 0; first < divide_up(count, kBlock) * kBlock; first += kLanes) {
      const int32_t* sources[kLanes];
      int32_t* to = words.data() + first / kBlock * steps * kBlock + first % kBlock;
      for (int lane = 0; lane < kLanes; lane++) {
        const int64_t row = from[std::min(first + lane, count - 1)];
        sources[lane] = reinterpret_cast<const int32_t*>(codes.row(row));
        scale[first + lane] = codes.scale[row], norm[first + lane] = codes.norm[row];
        if constexpr (sizeof(PartOf<Code>) != sizeof(Code))
          for (int64_t i = 0; i < codes.width; i++)
            reinterpret_cast<PartOf<Code>*>(to + i / kParts * kBlock + lane)[i % kParts] = codes.row(row)[i];
      }
      if constexpr (sizeof(PartOf<Code>) == sizeof(Code)) to_lanes(sources, steps, to, kBlock);
    }
    if constexpr (kQuantised<Code> && kShift)
      for (int lane = 0; lane < divide_up(count, kBlock) * kBlock; lane += kLanes)
        for (int64_t start = 0; start < steps; start += kSpanSteps) {
          const int32_t* from = words.data() + lane / kBlock * steps * kBlock + lane % kBlock;
          Ints sum = splat(-1);  // so that flipping the bits gives minus the sum, also in each half
          for (int64_t step = start; step < std::min(steps, start + kSpanSteps); step++)
            sum = multiply_add(sum, (Ints)in_parts(kShift), load(from + step * kBlock));
          store(bias.data() + start / kSpanSteps * kPanel + lane, ~sum);
          if (!kPairedRows || !can_pair(codes.width)) continue;
          sum = Ints{};
          for (int64_t step = 0; step < steps; step += 2)
            sum = multiply_add(sum, load(from + (step + 1) * kBlock) ^ int32_t(0x80808080), load(from + step * kBlock));
          store(paired_bias + lane, -sum);
        }
  }

  // Puts a lane infinitely far from everything.
  void hide(int lane) {
    norm[lane] = kInfinity;
    if constexpr (!kQuantised<Code>) std::memcpy(words.data() + lane / kBlock * steps * kBlock + lane % kBlock, &kInfinity, 4);
  }
};

// One pair alone, with the bits that a tile gives it, but not below 0.
template <class Code>
MEDOID_INLINE float pair_distance(const Codes<Code>& a, int64_t row, const Codes<Code>& b, int64_t other) {
  const Code *x = a.row(row), *y = b.row(other);
  std::conditional_t<kQuantised<Code>, int32_t, float> sum = 0;
  int64_t i = 0;
  if constexpr (kQuantised<Code> && kShift) {
    Ints sums{}, shifts{};
    for (; i + 4 * kLanes <= a.width; i += 4 * kLanes) {
      const Ints u = load(reinterpret_cast<const int32_t*>(x + i)), v = load(reinterpret_cast<const int32_t*>(y + i));
#if defined(MEDOID_AVX2)
      sums += join_halves((Ints)_mm256_maddubs_epi16(_mm256_abs_epi8((__m256i)u), _mm256_sign_epi8((__m256i)v, (__m256i)u)));
#else
      sums = multiply_add(sums, u ^ (Ints)in_parts(128), v), shifts = multiply_add(shifts, (Ints)in_parts(128), v);
#endif
    }
    sum = fold<kLanes / 2>(sums - shifts, std::make_integer_sequence<int, kLanes>{});
  }
  for (; i < a.width; i++) sum += kQuantised<Code> ? x[i] * y[i] : (x[i] - y[i]) * (x[i] - y[i]);
  if constexpr (kQuantised<Code>)
    return std::max(0.0f, (a.norm[row] + b.norm[other]) - float(sum) * (a.scale[row] * (2 * b.scale[other])));
  else
    return sum;
}

#define MEDOID_EACH_DOT MEDOID_UNROLL for (int i = 0; i < kStrip; i++) MEDOID_UNROLL for (int half = 0; half < Halves; half++)

// distance[i][half]: of strip row i to the panel rows from `first + half * kLanes` on. They are symmetric to the bit,
// and rounding can take one below 0. `at_line(byte)` is called for every 64 bytes of a row, to spread out prefetches.
template <int Halves, class AtLine>
MEDOID_INLINE void distance_tile(const Panel<int8_t>& panel, int first, const Strip<int8_t>& strip,
                                 Floats (&distance)[kStrip][Halves], AtLine at_line) {
  constexpr int64_t kLineSteps = kSpan * sizeof(Part) / 4;
  const int64_t steps = panel.steps;
  const int32_t *block = panel.words.data() + first * steps, *rows = strip.words(0), *bias = panel.bias.data() + first;
  Ints dot[kStrip][Halves];
  int64_t step = 0;
  const auto add_words = [&](Ints (&sums)[kStrip][Halves]) MEDOID_LAMBDA {
    const int64_t stop = std::min(steps, step + kLineSteps);
    do {
      Ints lanes[Halves];
      MEDOID_UNROLL for (int half = 0; half < Halves; half++) lanes[half] = load(block + step * kBlock + half * kLanes);
      MEDOID_EACH_DOT sums[i][half] = multiply_add(sums[i][half], splat(rows[i * steps + step]), lanes[half]);
    } while (++step < stop);
  };
#if defined(MEDOID_AVX2)
  // Each kind of span has sums of its own, or GCC 12 takes them through memory.
  const auto span = [&](auto is_whole, auto take) MEDOID_LAMBDA {
    Ints sums[kStrip][Halves];
    at_line(step * 4);
    MEDOID_EACH_DOT sums[i][half] = load(bias + half * kLanes);
    if constexpr (is_whole() && Halves == 2)
      multiply_words<kLineSteps, true>(&sums[0][0], block + step * kBlock, rows + step, steps), step += kLineSteps;
    else
      add_words(sums);
    MEDOID_EACH_DOT take(i, half, join_halves(sums[i][half]));
    bias += kPanel;
  };
  const auto keep = [&](int i, int half, Ints sum) MEDOID_LAMBDA { dot[i][half] = sum; };
  if (steps == kLineSteps) {
    span(std::true_type{}, keep);
  } else if (steps < kLineSteps) {
    span(std::false_type{}, keep);
  } else {
    volatile Ints totals[kStrip][Halves];  // the registers do not hold both
    const auto add = [&](int i, int half, Ints sum) MEDOID_LAMBDA { totals[i][half] = totals[i][half] + sum; };
    MEDOID_EACH_DOT totals[i][half] = Ints{};
    do span(std::true_type{}, add);
    while (step + kLineSteps <= steps);
    if (step < steps) span(std::false_type{}, add);
    MEDOID_EACH_DOT dot[i][half] = totals[i][half];
  }
#else
  MEDOID_EACH_DOT dot[i][half] = load(bias + half * kLanes);
  if (kPairedRows && strip.paired) {
    MEDOID_EACH_DOT if (i < kPairedRows) dot[i][half] = load(panel.paired_bias + first + half * kLanes) + strip.facts[i].bias;
    do {
      if (step % kLineSteps == 0) at_line(step * 4);
      Ints even[Halves], odd[Halves];
      MEDOID_UNROLL for (int half = 0; half < Halves; half++)
        even[half] = load(block + step * kBlock + half * kLanes), odd[half] = load(block + (step + 1) * kBlock + half * kLanes);
      MEDOID_EACH_DOT {
        const Ints one = splat(rows[i * steps + step]), other = splat(rows[i * steps + step + 1]);
        dot[i][half] = i < kPairedRows ? multiply_add_pair(dot[i][half], one, other, even[half], odd[half])
                                       : multiply_add(multiply_add(dot[i][half], one, even[half]), other, odd[half]);
      }
    } while ((step += 2) < steps);
#if defined(MEDOID_VNNI)
  } else if (strip.amx.is_on) {
    alignas(64) int32_t sums[kStrip * kBlock];
    Amx::multiply_strip(rows, block, steps, sums);
    for (; step < steps; step += kLineSteps) at_line(step * 4);
    MEDOID_EACH_DOT dot[i][half] += load(sums + i * kBlock + half * kLanes);
#endif
  } else {
    do at_line(step * 4 / sizeof(Part)), add_words(dot);
    while (step < steps);
  }
#endif
  MEDOID_UNROLL for (int half = 0; half < Halves; half++) {
    const Floats scale = load(panel.scale + first + half * kLanes), norm = load(panel.norm + first + half * kLanes);
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++)
      distance[i][half] = (norm + strip.facts[i].norm) - __builtin_convertvector(dot[i][half], Floats) * (scale * strip.facts[i].twice_scale);
  }
}

// Floats are subtracted before they are squared, so near neighbours far from the origin lose nothing.
template <int Halves, class AtLine>
MEDOID_INLINE void distance_tile(const Panel<float>& panel, int first, const Strip<float>& strip,
                                 Floats (&distance)[kStrip][Halves], AtLine at_line) {
  const int64_t steps = panel.steps;
  const float *block = reinterpret_cast<const float*>(panel.words.data() + first * steps), *rows = strip.parts;
  MEDOID_EACH_DOT distance[i][half] = Floats{};
  for (int64_t step = 0; step < steps; step++) {
    if (step % 16 == 0) at_line(4 * step);
    MEDOID_EACH_DOT {
      const Floats difference = load(block + step * kBlock + half * kLanes) - rows[i * steps + step];
      distance[i][half] += difference * difference;
    }
  }
}

MEDOID_END
