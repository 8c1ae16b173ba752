// AVX2's tile for codes of up to 64 numbers. It multiplies the first words, and looks the others up.
//
// For any q, (x - s)^2 / 2  >=  x^2 / 3  -  q x  +  (s^2 - 3 (s - q)^2) / 2. A pick's number s is given one of four q,
// so each of its words is a byte, and names a row of a table that holds -q.x for the tile's 64 points. Adding that row
// takes 2 instructions where multiplying takes 16, and rules out two thirds as much. journal/tables.md has the trials.
#pragma once
#include "products.h"

MEDOID_BEGIN

#if !defined(MEDOID_AVX2)
constexpr int64_t kMostTabled = 0, kLeastTabled = 0;
#else
constexpr int64_t kMostTabled = 64;  // numbers in a code
static const int64_t kLeastTabled = getenv("LT") ? atoi(getenv("LT")) : 16;
static const double kLookupCost = getenv("LC") ? atof(getenv("LC")) : 1;

typedef uint16_t Shorts __attribute__((vector_size(32)));

// The picks from `first` up to `last`. A level is a rung, and how many of its words are multiplied.
struct TabledPicks {
  struct Level {
    int rung, multiplied, words;
  };
  struct Facts {
    int32_t term;  // twice, in 16 bits
    int32_t ends;  // the last two numbers that are multiplied, and the first two
    int32_t tame;  // all bits, unless the term is too low to be held. Such a pick passes for every point
  };
  static constexpr int kWords = kMostTabled / 4, kLowestTerm = -4096;

  const Codes& codes;
  const int64_t first, last, rows = last - first + 1;
  const int lowest = 0;
  int levels, unit;  // of the tables' bytes
  std::vector<Level> plans;
  std::vector<float> errors;  // the largest, on each rung
  std::vector<Facts> facts;   // [level][pick]
  std::vector<uint16_t> keys;  // [pick][word]: where its row lies, in steps of 8 bytes
  int8_t small[kMostTabled] = {}, large[kMostTabled] = {};  // each number's q is one of these, with its sign

  TabledPicks(const Codes& codes, int64_t first, int64_t last, int threads)
      : codes(codes), first(first), last(last), errors(codes.widths.size()), keys(rows * kWords) {
    const int rungs = codes.widths.size(), least = std::max<int>(kLeastTabled, codes.widths[0]) / 4;
    for (int rung = 0; rung < rungs; rung++) plans.push_back({rung, std::min(least, codes.widths[rung] / 4), codes.widths[rung] / 4});
    for (Level next = plans.back(); ++next.multiplied <= next.words;) plans.push_back(next);
    facts.resize((levels = plans.size()) * rows);

    const int64_t count = last - first, sampled = std::min<int64_t>(count, 512);
    double typical = 0;  // sum of rows
    for (int i = 4 * least; i < codes.width; i++) {
      double size = 0;
      for (int64_t pick = 0; pick < sampled; pick++) size += std::abs(codes.code(first + pick * count / sampled)[i]) / double(sampled);
      small[i] = 0.5 * size + 0.5, large[i] = 1.65 * size + 0.5, typical += size * large[i];
    }
    unit = std::min(typical / 210 + 1, 127.0);
    parallel(divide_up(count, 1024), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        for (int64_t pick = task * 1024; pick < std::min(count, (task + 1) * 1024); pick++) add(pick, codes.code(first + pick));
    });
    for (int64_t place = first; place < last; place++)
      for (int rung = 0; rung < rungs; rung++) errors[rung] = std::max(errors[rung], codes.error(place)[rung]);
  }

  // As so many multiplied numbers: what a level costs, and what it rules out.
  double cost(int level) const { return 4 * plans[level].multiplied + kLookupCost * (plans[level].words - plans[level].multiplied); }
  double strength(int level) const { return 4 * plans[level].multiplied + 2 * (plans[level].words - plans[level].multiplied); }

 private:
  void add(int64_t pick, const int8_t* code) {
    int32_t multiplied[kWords + 1] = {}, tabled[kWords + 1] = {};  // twice the terms of the words before
    for (int word = 0, exact = 0, rough = 0; word < codes.width / 4; word++) {
      int key = 0;
      for (int i = 4 * word; i < 4 * word + 4; i++) {
        exact += code[i] * (code[i] - 2 * kShift);
        if (word < plans[0].multiplied) continue;
        const int size = std::abs(code[i]), is_large = 7 * size > 4 * (small[i] + large[i]);
        const int off = size - small[i] - is_large * (large[i] - small[i]);
        rough += size * size - 3 * off * off, key |= (is_large + 2 * (code[i] < 0)) << i % 4 * 2;
      }
      multiplied[word + 1] = exact, tabled[word + 1] = rough, keys[pick * kWords + word] = (256 * word + key) * 8;
    }
    for (int level = 0; level < levels; level++) {
      const auto [rung, split, words] = plans[level];
      const int32_t rest = split < words ? ((tabled[words] - tabled[split]) >> 1) - kLowestTerm : 0;
      const uint16_t* pairs = reinterpret_cast<const uint16_t*>(code);
      facts[level * rows + pick] = {int32_t(uint16_t(((multiplied[split] + 1) >> 1) + rest) * 0x10001u),
                                    int32_t(pairs[2 * split - 1] | uint32_t(pairs[0]) << 16), -(rest >= 0)};
    }
  }
};

// Each point has 16 bits of a register. Its sum is never negative, so wrapping can only lower it, and the bound holds.
struct TabledTile {
  using Picks = TabledPicks;
  static constexpr int kPoints = 64, kWords = Picks::kWords;

  // The tables, of one tile at a time. They are made as they are needed.
  struct Scratch {
    const std::shared_ptr<int8_t> rows;  // [word][key][point]
    int words = 0;                       // a bit for each that has its table
    explicit Scratch(const Picks& picks) : rows(allocate(picks.levels > 1 ? kLargeBytes : 0)) {}
    void clear() { words = 0; }
  };

  const Picks& picks;
  int32_t* words;  // rows of its points for each word: see below
  float* reaches;
  int level;
  const int8_t* codes[kPoints];

  static int64_t size(const Picks& picks) { return (4 * kWords + 2 + picks.errors.size()) * kPoints; }
  static int64_t least_run(const Picks& picks) { return picks.levels > 1 ? 8192 : 1; }  // that pays for the tables

  void pack(const Codes& points, const int32_t* places, int64_t count) {
    const int width = points.width / 4;
    for (int first = 0; first < kPoints; first += kLanes) {
      gather(points, places, count, first, codes, plain(0), errors(0), kPoints);
      Ints square{}, range{};
      for (int word = 0; word < width; word++) {
        const Ints size = (Ints)_mm256_abs_epi8((__m256i)load(plain(word) + first));
        store(squares(word + 1) + first, square += join_halves(multiply_add(Ints{}, size, size)));
        store(ranges(word + 1) + first, range += join_halves(multiply_add(Ints{}, size, word_at(picks.large + 4 * word))));
      }
    }
    for (int word = 0; word < width; word++)
      MEDOID_UNROLL for (int v = 0; v < 4; v++) {
        pairs(2 * word)[v] = (Shorts)(in_parts(kShift) - (Parts)shorts<0>(plain(word), v));
        pairs(2 * word + 1)[v] = (Shorts)(in_parts(kShift) - (Parts)shorts<1>(plain(word), v));
      }
  }

  MEDOID_INLINE Ints bar(int lane, int level) const {
    const int rung = picks.plans[level].rung;
    return bar_for(load(reaches + lane), (Floats)load(errors(rung) + lane) + picks.errors[rung], 4);
  }

  __attribute__((noinline)) void mark(int64_t first, int count, int32_t* marks, Scratch& tables) const {
    const auto [rung, split, width] = picks.plans[level];
    for (int word = split; word < width; tables.words |= 1 << word++)
      if (!(tables.words >> word & 1)) tabulate(word, reinterpret_cast<__m256i*>(tables.rows.get()) + 512 * word);

    int32_t halves[kPoints], limits[kPoints];
    uint64_t open = 0;
    for (int lane = 0; lane < kPoints; lane += kLanes) {
      const Ints square = load(squares(split) + lane), own = bar(lane, level);
      const Ints rest = (load(squares(width) + lane) - square) / 3 - load(ranges(width) + lane) + load(ranges(split) + lane);
      const Ints limit = own - rest - (split < width) * Picks::kLowestTerm;
      store(halves + lane, (square + 1) >> 1), store(limits + lane, limit < 0 ? 0 : limit > 0xffff ? 0xffff : limit);
      open |= uint64_t(negative(own) ^ 255) << lane;
    }
    // No load repeats two bytes. But one of four serves, if every other point is a pair of numbers ahead.
    Shorts starts[4], bars[4], points[2 * kWords][4];
    for (int v = 0; v < 4; v++) starts[v] = shorts<0>(halves, v) ^ 0x8000, bars[v] = shorts<0>(limits, v) ^ 0x8000;
    for (int pair = 0; pair < 2 * split; pair++)
      for (int v = 0; v < 4; v++)
        points[pair][v] = (Shorts)_mm256_blend_epi16((__m256i)pairs((pair ? pair : 2 * split) - 1)[v], (__m256i)pairs(pair)[v], 0xaa);

    const int64_t stride = picks.codes.stride, tabled = width - split;
    const int8_t* code = picks.codes.code(first);
    const uint16_t* keys = &picks.keys[(first - picks.first) * kWords] + split;
    const Picks::Facts* facts = &picks.facts[level * picks.rows + first - picks.first];
    const int64_t* const rows = reinterpret_cast<const int64_t*>(tables.rows.get());
    const Ints units[2] = {splat(picks.unit * 0x10001), splat(picks.unit * 0x1000100)};
    volatile uint64_t* to = reinterpret_cast<uint64_t*>(marks);  // or GCC 12 takes the bits back into a vector to store them
#define MEDOID_EACH MEDOID_UNROLL for (int v = 0; v < 4; v++) MEDOID_UNROLL for (int i = 0; i < 2; i++)
    for (const Picks::Facts* end = facts + count; facts < end; facts += 2, code += 2 * stride, keys += 2 * kWords) {
      __builtin_prefetch(code + 16 * stride), __builtin_prefetch(code + 17 * stride);
      Ints sums[2][4];
      const int8_t* other = code + stride;
      __asm__("" : "+r"(other));
      MEDOID_EACH sums[i][v] = multiply_add(add_halves((Ints)starts[v], splat(facts[i].term)), (Ints)points[0][v], splat(facts[i].ends));
      MEDOID_PRAGMA(GCC unroll 32) for (int pair = 1; pair < 2 * kWords; pair++) {
        if (pair % 2 == 0 && pair / 2 == split) break;
        MEDOID_EACH sums[i][v] = multiply_add(sums[i][v], (Ints)points[pair][v], word_at((i ? other : code) + 2 * pair - 2));
        MEDOID_EACH __asm__ volatile("" : "+x"(sums[i][v]) : "m"(points), "m"(starts), "m"(bars) : "memory");
      }
      if (tabled) {
        Ints bytes[2][2];
        MEDOID_UNROLL for (int word = 0; word < kWords; word++) {
          if (word == tabled) break;
          MEDOID_UNROLL for (int i = 0; i < 2; i++) {
            const __m256i* row = reinterpret_cast<const __m256i*>(rows + keys[i * kWords + word]);
            __asm__("" : "+r"(row));
            MEDOID_UNROLL for (int v = 0; v < 2; v++)
              if (word) __asm__("vpaddusb %1, %0, %0" : "+x"(bytes[i][v]) : "m"(row[v]));
              else bytes[i][v] = (Ints)row[v];
          }
        }
        MEDOID_EACH sums[i][v] = multiply_add(sums[i][v], bytes[i][v / 2], units[v % 2]);
      }
      MEDOID_EACH sums[i][v] = (Ints)_mm256_cmpgt_epi16((__m256i)sums[i][v], (__m256i)bars[v]);
      MEDOID_UNROLL for (int i = 0; i < 2; i++) {
        const auto far = [&](int v) MEDOID_LAMBDA -> uint64_t {
          return uint32_t(_mm256_movemask_epi8(_mm256_packs_epi16((__m256i)sums[i][v], (__m256i)sums[i][v + 1])));
        };
        *to++ = ~((far(0) | far(2) << 32) & int64_t{facts[i].tame}) & open;
      }
    }
#undef MEDOID_EACH
  }

 private:
  MEDOID_INLINE int32_t* plain(int word) const { return words + word * kPoints; }
  MEDOID_INLINE Shorts* pairs(int pair) const { return reinterpret_cast<Shorts*>(plain(kWords)) + 4 * pair; }  // kShift - x
  MEDOID_INLINE int32_t* squares(int word) const { return plain(2 * kWords + word); }     // of the words before
  MEDOID_INLINE int32_t* ranges(int word) const { return plain(3 * kWords + 1 + word); }  // their largest q.x
  MEDOID_INLINE int32_t* errors(int rung) const { return plain(4 * kWords + 2 + rung); }

  static MEDOID_INLINE Ints word_at(const int8_t* bytes) {
    int32_t word;
    return std::memcpy(&word, bytes, 4), splat(word);
  }

  // Register v of one Half of each point's word. Packing two such registers into bytes puts the points in order.
  template <int Half, int... Lane>
  static MEDOID_INLINE Shorts shorts(const int32_t* row, int v, std::integer_sequence<int, Lane...> = {}) {
    const int32_t* from = row + v / 2 * 32 + v % 2 * 8;
    if constexpr (!sizeof...(Lane)) return shorts<Half>(row, v, std::make_integer_sequence<int, 16>{});
    else return MEDOID_SHUFFLE((Shorts)load(from), (Shorts)load(from + 16), (2 * Lane + Half)...);
  }

  // A byte is the word's range less q.x, in units and rounded down. Saturating lowers it too.
  void tabulate(int word, __m256i* table) const {
    __m256i halves[2][16][2];
    for (int pair = 2 * word; pair < 2 * word + 2; pair++) {
      const auto both = [&](int key) MEDOID_LAMBDA {
        const auto q = [&](int i, int bits) MEDOID_LAMBDA { return uint8_t((bits & 1 ? picks.large : picks.small)[i] * (1 - (bits & 2))); };
        return _mm256_set1_epi16(q(2 * pair, key) | q(2 * pair + 1, key >> 2) << 8);
      };
      const __m256i shift = (__m256i)in_parts(kShift), per_unit = _mm256_set1_epi16(0xffff / picks.unit);
      Shorts range[4], bytes[4];
      for (int v = 0; v < 4; v++) range[v] = (Shorts)_mm256_maddubs_epi16(_mm256_abs_epi8(_mm256_sub_epi8(shift, (__m256i)pairs(pair)[v])), both(5));
      for (int key = 0; key < 16; key++) {
        const __m256i q = both(key);
        MEDOID_UNROLL for (int v = 0; v < 4; v++) {
          const Shorts exact = range[v] + (Shorts)_mm256_maddubs_epi16((__m256i)pairs(pair)[v], q) - (Shorts)_mm256_maddubs_epi16(shift, q);
          bytes[v] = (Shorts)_mm256_min_epu16(_mm256_mulhi_epu16((__m256i)exact, per_unit), _mm256_set1_epi16(255));
        }
        for (int v = 0; v < 2; v++) halves[pair % 2][key][v] = (__m256i)(bytes[2 * v] | bytes[2 * v + 1] << 8);
      }
    }
    for (const auto& high : halves[1])
      MEDOID_UNROLL for (int low = 0; low < 16; low++)
        for (int v = 0; v < 2; v++) *table++ = _mm256_adds_epu8(high[v], halves[0][low][v]);
  }
};
#endif

MEDOID_END
