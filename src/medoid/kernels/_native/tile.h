// The one inner loop: squared distances between a strip of rows and a block of a panel's rows.
//
// A panel is transposed so that each SIMD lane holds one of its rows, and stays in cache while strips stream
// past it. No sum crosses lanes, so the lane count cannot change a bit of any result.
#pragma once
#include "simd.h"

namespace medoid {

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

template <class Code>
constexpr bool kQuantised = std::is_same_v<Code, int8_t>;
template <class Code>
using PartOf = std::conditional_t<kQuantised<Code>, Part, float>;

// Rows for each panel: full panels, unless that would leave threads idle.
inline int64_t panel_rows(int64_t rows, int threads) {
  return std::clamp<int64_t>(divide_up(rows, int64_t{kBlock} * std::max(threads, 1)) * kBlock, kBlock, kPanel);
}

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
#if defined(MEDOID_VNNI)
    if constexpr (kQuantised<Code>)
      for (; i + 64 <= width; i += 64)
        store(reinterpret_cast<int32_t*>(to + i), load(reinterpret_cast<const int32_t*>(from + i)) ^ int32_t(0x80808080));
#endif
    for (; i < width; i++) to[i] = kQuantised<Code> && kShift ? PartOf<Code>(int(from[i]) ^ kShift) : from[i];
    twice_scale[slot] = 2 * codes.scale[row];
    norm[slot] = codes.norm[row];
  }

  // Takes the rows from `first` on. Past the end, the last row repeats.
  MEDOID_INLINE void fill(int64_t first) {
    for (int slot = 0; slot < kStrip; slot++) set(slot, std::min(first + slot, codes.rows - 1));
  }
  const int32_t* words(int slot) const { return reinterpret_cast<const int32_t*>(parts.data()) + slot * steps; }
};

template <class Code>
struct Panel {
  const Codes<Code>& codes;
  const int64_t steps;
  std::vector<int32_t> storage;
  int32_t* words;  // [block][step][kBlock], on a cache line
  alignas(64) float scale[kPanel], norm[kPanel];
  alignas(64) int32_t bias[kPanel];  // takes the strip's shift out again
  int rows = 0;

  explicit Panel(const Codes<Code>& codes)
      : codes(codes), steps(codes.width * sizeof(PartOf<Code>) / 4), storage(kPanel * steps + 16) {
    words = storage.data() + (-reinterpret_cast<uintptr_t>(storage.data()) % 64) / 4;
  }

  // Takes `count` rows from `first` on. The last of them repeats to the end of its block.
  void fill(int64_t first, int count) {
    constexpr int kParts = 4 / sizeof(PartOf<Code>);
    rows = count;
    for (int lane = 0; lane < divide_up(count, kBlock) * kBlock; lane++) {
      const int64_t row = first + std::min(lane, count - 1), length = steps;
      const Code* from = codes.row(row);
      int32_t* to = words + lane / kBlock * length * kBlock + lane % kBlock;
      for (int64_t step = 0; step < length; step++) {
        PartOf<Code> parts[kParts];
        for (int i = 0; i < kParts; i++) parts[i] = from[step * kParts + i];
        std::memcpy(to + step * kBlock, parts, 4);
      }
      scale[lane] = codes.scale[row];
      norm[lane] = codes.norm[row];
    }
    if constexpr (kQuantised<Code>)
      for (int lane = 0; lane < divide_up(count, kBlock) * kBlock; lane += kLanes) {
        const int32_t* from = words + lane / kBlock * steps * kBlock + lane % kBlock;
        Ints sum{};
        for (int64_t step = 0; kShift && step < steps; step++)
          sum = multiply_add(sum, splat(int32_t(kShift * 0x01010101u)), load(from + step * kBlock));
        store(bias + lane, -sum);
      }
  }

  // Puts a lane infinitely far from everything.
  void hide(int lane) {
    norm[lane] = kInfinity;
    if constexpr (!kQuantised<Code>) std::memcpy(words + lane / kBlock * steps * kBlock + lane % kBlock, &kInfinity, 4);
  }
};

// dot[i][half]: integer dot products of strip row i with the panel rows from `first + half * kLanes` on.
MEDOID_INLINE void dot_tile(const Panel<int8_t>& panel, int first, const Strip<int8_t>& strip, Ints (&dot)[kStrip][2]) {
  const int64_t steps = panel.steps;
  const int32_t *block = panel.words + first * steps, *rows = strip.words(0);
  MEDOID_UNROLL for (int i = 0; i < kStrip; i++)
    MEDOID_UNROLL for (int half = 0; half < 2; half++) dot[i][half] = load(panel.bias + first + half * kLanes);
  int64_t step = 0;
  do {
    const Ints low = load(block + step * kBlock), high = load(block + step * kBlock + kLanes);
    MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
      const Ints word = splat(rows[i * steps + step]);
      dot[i][0] = multiply_add(dot[i][0], word, low);
      dot[i][1] = multiply_add(dot[i][1], word, high);
    }
  } while (++step < steps);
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
