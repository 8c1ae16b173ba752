// The one inner loop: squared distances between a strip of rows and a block of a panel's rows.
//
// A panel is transposed so that each SIMD lane holds one of its rows, and stays in cache while strips stream
// past it. No sum crosses lanes, so the lane count cannot change a bit of any result.
#pragma once
#include "simd.h"

namespace medoid {

// Int8 codes keep two bounds on every CPU, so that AVX2 can multiply them as bytes and sum in 16 bits, exactly:
// - No number passes kPeak. Then two products, with kPeak added to one side, fit.
// - In each span, the numbers of the words' lower halves have a length under the root of 2^15, as have those of the
//   upper halves. Then their dot products fit, by Cauchy and Schwarz, however the sums wrap on the way.
constexpr int kPeak = 90, kSpan = 64;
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
};

}  // namespace medoid

MEDOID_BEGIN

constexpr int kStrip = kLanes == 16 ? 8 : 4;  // rows in a strip: what the registers hold
constexpr int kBlock = 2 * kLanes;            // panel rows in a tile
constexpr int kPanel = 256;                   // most rows in a panel
constexpr int kShift = sizeof(Part) == 1 ? kPeak : 0;              // is added to a strip, which must have no sign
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

template <class Code>
struct Strip {
  const Codes<Code>& codes;
  const int64_t steps;  // words in a row
  std::vector<PartOf<Code>> parts;
  float twice_scale[kStrip], norm[kStrip];

  explicit Strip(const Codes<Code>& codes)
      : codes(codes), steps(codes.width * sizeof(PartOf<Code>) / 4), parts(kStrip * codes.width) {}

  MEDOID_INLINE void set(int slot, int64_t row) {
    const Code* __restrict from = codes.row(row);
    PartOf<Code>* __restrict to = parts.data() + slot * codes.width;
    const int64_t width = codes.width;
    int64_t i = 0;
    if constexpr (kQuantised<Code> && kShift) {
      typedef uint8_t Bytes __attribute__((vector_size(sizeof(Ints)), aligned(1)));
      for (; i + int64_t{sizeof(Bytes)} <= width; i += sizeof(Bytes))
        *reinterpret_cast<Bytes*>(to + i) = *reinterpret_cast<const Bytes*>(from + i) + kShift;
    }
    for (; i < width; i++) to[i] = kQuantised<Code> ? PartOf<Code>(from[i] + kShift) : from[i];
    twice_scale[slot] = 2 * codes.scale[row];
    norm[slot] = codes.norm[row];
  }

  // Takes the rows from `first` on. Past the `end`, the last row repeats.
  MEDOID_INLINE void fill(int64_t first, int64_t end) {
    for (int slot = 0; slot < kStrip; slot++) set(slot, std::min(first + slot, end - 1));
  }
  const int32_t* words(int slot) const { return reinterpret_cast<const int32_t*>(parts.data()) + slot * steps; }
};

template <class Code>
struct Panel {
  const Codes<Code>& codes;
  const int64_t steps;
  std::vector<int32_t> storage;
  int32_t* words;  // [block][step][kBlock], on a cache line
  int32_t* bias;   // [span][lane]: takes the strip's shift out again
  alignas(64) float scale[kPanel], norm[kPanel];
  int rows = 0;

  explicit Panel(const Codes<Code>& codes)
      : codes(codes), steps(codes.width * sizeof(PartOf<Code>) / 4),
        storage(kPanel * (steps + divide_up(steps, kSpanSteps)) + 16) {
    words = storage.data() + (-reinterpret_cast<uintptr_t>(storage.data()) % 64) / 4;
    bias = words + kPanel * steps;
  }

  // Takes `count` rows. The last of them repeats to the end of its block.
  template <class Rows>
  void fill(Rows from, int count) {
    constexpr int kParts = 4 / sizeof(PartOf<Code>);
    rows = count;
    for (int first = 0; first < divide_up(count, kBlock) * kBlock; first += kLanes) {
      const int32_t* sources[kLanes];
      int32_t* to = words + first / kBlock * steps * kBlock + first % kBlock;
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
          const int32_t* from = words + lane / kBlock * steps * kBlock + lane % kBlock;
          Ints sum = splat(-1);  // so that flipping the bits gives minus the sum, also in each half
          for (int64_t step = start; step < std::min(steps, start + kSpanSteps); step++)
            sum = multiply_add(sum, splat(kShift * 0x01010101), load(from + step * kBlock));
          store(bias + start / kSpanSteps * kPanel + lane, ~sum);
        }
  }

  // Puts a lane infinitely far from everything.
  void hide(int lane) {
    norm[lane] = kInfinity;
    if constexpr (!kQuantised<Code>) std::memcpy(words + lane / kBlock * steps * kBlock + lane % kBlock, &kInfinity, 4);
  }
};

#define MEDOID_EACH_DOT MEDOID_UNROLL for (int i = 0; i < kStrip; i++) MEDOID_UNROLL for (int half = 0; half < 2; half++)

// The products of one span, which begins at `step`.
MEDOID_INLINE void dot_span(const Panel<int8_t>& panel, int first, const Strip<int8_t>& strip, int64_t step,
                            Ints (&dot)[kStrip][2]) {
  const int64_t steps = panel.steps, stop = std::min(steps, step + kSpanSteps);
  const int32_t *block = panel.words + first * steps, *rows = strip.words(0);
  const int32_t* bias = panel.bias + uint64_t(step) / kSpanSteps * kPanel + first;
  MEDOID_EACH_DOT dot[i][half] = load(bias + half * kLanes);
  do {
    const Ints lanes[2] = {load(block + step * kBlock), load(block + step * kBlock + kLanes)};
    MEDOID_EACH_DOT dot[i][half] = multiply_add(dot[i][half], splat(rows[i * steps + step]), lanes[half]);
  } while (++step < stop);
#if defined(MEDOID_AVX2)
  MEDOID_EACH_DOT dot[i][half] = join_halves(dot[i][half]);
#endif
}

// dot[i][half]: integer dot products of strip row i with the panel rows from `first + half * kLanes` on.
MEDOID_INLINE void dot_tile(const Panel<int8_t>& panel, int first, const Strip<int8_t>& strip, Ints (&dot)[kStrip][2]) {
  dot_span(panel, first, strip, 0, dot);
#if defined(MEDOID_AVX2)
  for (int64_t step = kSpanSteps; step < panel.steps; step += kSpanSteps) {
    volatile Ints before[kStrip][2];  // the registers do not hold both
    MEDOID_EACH_DOT before[i][half] = dot[i][half];
    dot_span(panel, first, strip, step, dot);
    MEDOID_EACH_DOT dot[i][half] += before[i][half];
  }
#endif
}

// The same layout, as squared distances. They are symmetric to the bit, and rounding can take one below 0.
MEDOID_INLINE void distance_tile(const Panel<int8_t>& panel, int first, const Strip<int8_t>& strip,
                                 Floats (&distance)[kStrip][2]) {
  Ints dot[kStrip][2];
  dot_tile(panel, first, strip, dot);
  MEDOID_UNROLL for (int half = 0; half < 2; half++) {
    const Floats scale = load(panel.scale + first + half * kLanes), norm = load(panel.norm + first + half * kLanes);
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++)
      distance[i][half] = (norm + strip.norm[i]) - __builtin_convertvector(dot[i][half], Floats) * (scale * strip.twice_scale[i]);
  }
}

// Floats are subtracted before they are squared, so near neighbours far from the origin lose nothing.
MEDOID_INLINE void distance_tile(const Panel<float>& panel, int first, const Strip<float>& strip,
                                 Floats (&distance)[kStrip][2]) {
  const int64_t steps = panel.steps;
  const float *block = reinterpret_cast<const float*>(panel.words + first * steps), *rows = strip.parts.data();
  MEDOID_UNROLL for (int i = 0; i < kStrip; i++) distance[i][0] = distance[i][1] = Floats{};
  for (int64_t step = 0; step < steps; step++) {
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const Floats values = load(block + step * kBlock + half * kLanes);
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
        const Floats difference = values - rows[i * steps + step];
        distance[i][half] += difference * difference;
      }
    }
  }
}

MEDOID_END
