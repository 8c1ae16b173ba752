// The screen: in rank order, every pick that may lie within a point's reach. It works in integers alone.
//
// With both sides on one grid, |x - s| <= reach implies  x.s - |s|^2 / 2 >= (|x|^2 - (reach + errors)^2) / 2.
// The sums start from the two squares' terms and subtract the dot product, so all that follows is to read a sign.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// A tile is kTilePicks picks against kTileVectors registers of points: what the registers hold.
constexpr int kTilePicks = kLanes == 16 ? 8 : 4;
constexpr int kTileVectors = kLanes == 16 ? 3 : 2;
constexpr int kTilePoints = kTileVectors * kLanes;
constexpr int64_t kHitsAtOnce = 1024;
constexpr int64_t kAhead = 6;  // pairs or points between a prefetch and its use
constexpr int kWordParts = 4 / sizeof(Part);

MEDOID_INLINE int32_t word_at(const int8_t* code, int64_t step, int shift) {
  int32_t word;
  if constexpr (kWordParts == 4) {
    std::memcpy(&word, code + 4 * step, 4);
    return shift == 128 ? word ^ 0x80808080 : shift == 64 ? (word ^ 0x40404040) & 0x7f7f7f7f : word;
  }
  Part parts[kWordParts];
  for (int i = 0; i < kWordParts; i++) parts[i] = code[step * kWordParts + i] + shift;
  std::memcpy(&word, parts, 4);
  return word;
}

// The sign bits of four registers. That of `lane` in register i is at 16 * (lane / 4) + 4 * i + lane % 4.
MEDOID_INLINE uint64_t signs(const Ints* four) {
#if defined(MEDOID_VNNI)
  const __m512i* v = reinterpret_cast<const __m512i*>(four);
  return _mm512_movepi8_mask(_mm512_packs_epi16(_mm512_packs_epi32(v[0], v[1]), _mm512_packs_epi32(v[2], v[3])));
#elif defined(MEDOID_AVX2)
  const __m256i* v = reinterpret_cast<const __m256i*>(four);
  const __m256i bytes = _mm256_packs_epi16(_mm256_packs_epi32(v[0], v[1]), _mm256_packs_epi32(v[2], v[3]));
  return uint32_t(_mm256_movemask_epi8(bytes));
#else
  Ints bits{};
  MEDOID_UNROLL for (int i = 0; i < 4; i++) bits |= (four[i] < 0) & (Ints{1, 2, 4, 8} << 4 * i);
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

#if defined(MEDOID_AVX2)
// Widening the products would cost as much as making them, so a block of words is summed in the 16-bit halves of each
// lane. A term of the point's and one of the pick's make each such sum half a squared distance, rounded up by at most
// 1. That is never negative, so wrapping can only lower it, and the bound holds. Few sums are large enough to wrap.
constexpr int64_t kBlock = 32, kPointTerms = 1;

// For each half of some words: half its square, `shift` times its sum, and `offset`.
MEDOID_INLINE int32_t block_term(const int8_t* code, int64_t words, int32_t shift, int32_t offset) {
  int32_t low = 1, high = 1;
  for (int64_t step = 0; step < words; step++) {
    const uint32_t word = word_at(code, step, 0);
    const auto part = [&](int i) {
      const int32_t value = int32_t(word << (24 - 8 * i)) >> 24;
      return value * (value + 2 * shift);
    };
    low += part(0) + part(1), high += part(2) + part(3);
  }
  return uint16_t((low >> 1) + offset) | uint32_t((high >> 1) + offset) << 16;
}
#else
constexpr int64_t kBlock = 4096, kPointTerms = 0;
#endif

// The picks from `first` up to `last`, in strips of one tile. For each block, a strip has a term for each pick, and
// then their negated codes, word by word.
struct Strips {
  const int64_t first, last, steps, blocks = divide_up(steps, kBlock);
  std::vector<int32_t> words;
  double error = 0;

  Strips(const Codes& picks, int64_t first, int64_t last)
      : first(first), last(last), steps(picks.width / kWordParts),
        words(divide_up(last - first, kTilePicks) * (steps + blocks) * kTilePicks) {
    std::vector<int8_t> negated(picks.width);
    for (int64_t place = first; place < last; place++) {
      int32_t* to = words.data() + offset(place) + (place - first) % kTilePicks;
      const int8_t* code = picks.code(place);
      int32_t sum = 0;
      for (int64_t i = 0, width = picks.width; i < width; i++) sum += code[i], negated[i] = -code[i];
#if defined(MEDOID_AVX2)
      for (int64_t step = 0; step < steps; step += kBlock)  // the offset gives the sums a sign
        to[(step + step / kBlock) * kTilePicks] =
            block_term(code + 4 * step, std::min(kBlock, steps - step), kPointShift, -0x8000);
#else
      *to = picks.sizes[place].square / 2 + kPointShift * sum;
#endif
      for (int64_t step = 0; step < steps; step++)
        to[(step + step / kBlock + 1) * kTilePicks] = word_at(negated.data(), step, 0);
      error = std::max<double>(error, picks.sizes[place].error);
    }
  }
  int64_t offset(int64_t place) const { return (place - first) / kTilePicks * (steps + blocks) * kTilePicks; }
};

struct Hit {
  int32_t lane, pick;
};

// What a visitor of `Screen::run` may leave out.
struct Visitor {
  void foresee(int32_t, int32_t) const {}
  Hit* sift(const int32_t*, Hit*, Hit* end) const { return end; }
  void expect(int32_t, int32_t) const {}
  double measure(int32_t, int32_t) const { return 0; }
};

MEDOID_INLINE void prefetch(const void* start, int64_t bytes) {
  for (int64_t byte = 0; byte < std::min<int64_t>(bytes, 2048); byte += 64)
    __builtin_prefetch(static_cast<const char*>(start) + byte);
}

#define MEDOID_EACH_SUM \
  MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++) MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++)

// Adds the products of a word of each point and pick, `words` times.
MEDOID_INLINE void add_products(Ints (&sums)[kTileVectors][kTilePicks], const int32_t* points, const int32_t* strip,
                                int64_t words) {
  const int32_t* end = points + words * kTilePoints;
  do {
    MEDOID_UNROLL for (int step = 0; step < kStepsAtOnce; step++, points += kTilePoints, strip += kTilePicks) {
      Ints lanes[kTileVectors];
      MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) lanes[v] = load(points + v * kLanes);
      MEDOID_EACH_SUM sums[v][i] = multiply_add(sums[v][i], lanes[v], splat(strip[i]));
    }
  } while (points < end);
}

// The pairs that passed in a run of strips. Each strip has a word of `signs` for each register and four picks.
struct Marks {
  static constexpr int kStrips = 128, kFours = kTilePicks / 4, kWords = kTileVectors * kFours;
  alignas(64) uint64_t words[kWords * kStrips] = {};

  // A bit for each of 64 words that is not 0.
  MEDOID_INLINE uint64_t used(int first) const {
    uint64_t bits = 0;
#if defined(MEDOID_VNNI)
    MEDOID_UNROLL for (int i = 0; i < 64; i += 8) {
      const __m512i eight = _mm512_load_si512(words + first + i);
      bits |= uint64_t(_mm512_test_epi64_mask(eight, eight)) << i;
    }
#elif defined(MEDOID_AVX2)
    MEDOID_UNROLL for (int i = 0; i < 64; i += 4)
      bits |= uint64_t(_mm256_movemask_pd((__m256d)(*(const __m256i*)(words + first + i) > 0))) << i;
#else
    for (int i = 0; i < 64; i++) bits |= uint64_t(words[first + i] != 0) << i;
#endif
    return bits;
  }
};

// Marks the pairs of one tile's points and `count` strips that reach their bars. No branch and no address depends on
// a pair: a narrow screen would mispredict in every other tile, and loads wait for the addresses of earlier stores.
__attribute__((noinline)) void screen_tile(const int32_t* points, const int32_t* bars, const int32_t* strip,
                                           int64_t steps, int64_t count, Marks& marks) {
#if defined(MEDOID_AVX2)
  Ints starts[kTileVectors * kTilePicks], carried[kTileVectors * kTilePicks];
  MEDOID_EACH_SUM starts[v * kTilePicks + i] = load(bars + v * kLanes);
#endif
  for (int64_t number = 0; number < count; number++) {
    Ints sums[kTileVectors][kTilePicks];
    const int32_t* from = points;
#if defined(MEDOID_AVX2)
    const Ints* before = starts;
    for (int64_t left = steps;; left -= kBlock, before = carried) {
      const int64_t words = std::min(left, kBlock);
      MEDOID_EACH_SUM sums[v][i] = add_halves(splat(strip[i]), load(from + v * kLanes));
      add_products(sums, from + kTilePoints, strip + kTilePicks, words);
      from += (words + 1) * kTilePoints, strip += (words + 1) * kTilePicks;
      MEDOID_EACH_SUM sums[v][i] = join_halves(sums[v][i]) + before[v * kTilePicks + i];
      if (left <= kBlock) break;
      MEDOID_EACH_SUM carried[v * kTilePicks + i] = sums[v][i];
    }
#else
    MEDOID_EACH_SUM sums[v][i] = splat(strip[i]) + load(bars + v * kLanes);
    add_products(sums, from, strip + kTilePicks, steps);
    strip += (steps + 1) * kTilePicks;
#endif
    MEDOID_UNROLL for (int word = 0; word < kTileVectors * Marks::kFours; word++)
      marks.words[Marks::kWords * number + word] = signs(sums[word / Marks::kFours] + word % Marks::kFours * 4);
  }
}

// One thread's working set: a batch of points that stays in cache while the picks stream past.
class Screen {
 public:
  Screen(const Codes& points, const Strips& picks, int64_t batch)
      : points_(points), picks_(picks),
        longest_run_(std::clamp<int64_t>(kRunBytes / (4 * kTilePicks * picks.steps), 1, Marks::kStrips) * kTilePicks),
        storage_(batch * (picks.steps + kPointTerms * picks.blocks) + 16), bars_(batch),
        hits_(new Hit[kHitsAtOnce + std::min(longest_run_, picks.last - picks.first) * kTilePoints]) {}

  // Points in a batch: enough to pay for streaming the picks, unless that would leave threads idle.
  static int64_t batch_size(int64_t points, const Strips& picks, int threads) {
    const int64_t most = std::clamp<int64_t>(kBatchBytes / (4 * kTilePoints * picks.steps), 2, kMostTiles);
    return std::clamp<int64_t>(divide_up(points, int64_t{kTilePoints} * threads), 1, most) * kTilePoints;
  }

  // Screens the points at `places` against the picks. The visitor has:
  //   reach(place)                   the distance within which a pick matters; negative if none does
  //   foresee(place, pick)           a chance to prefetch for
  //   sift(places, begin, end)       a chance to drop hits; returns their new end
  //   expect(place, pick)            a chance to prefetch for
  //   measure(place, pick)           a number, which may be taken some pairs ahead of
  //   visit(place, pick, measured)   called in rank order for each point; true if its reach has changed
  template <class AnyVisitor>
  void run(const int32_t* places, int64_t count, AnyVisitor& visitor) {
    const int64_t steps = picks_.steps, size = steps + kPointTerms * picks_.blocks;
    const int64_t lanes = divide_up(count, kTilePoints) * kTilePoints;
    int32_t* words = storage_.data() + (-reinterpret_cast<uintptr_t>(storage_.data()) % 64) / 4;
    for (int64_t lane = 0; lane < count; lane++) {
      if (lane + kAhead < count) prefetch(points_.code(places[lane + kAhead]), points_.width);
      int32_t* to = words + lane / kTilePoints * size * kTilePoints + lane % kTilePoints;
      const int8_t* code = points_.code(places[lane]);
      for (int64_t step = 0; step < steps;) {
        const int64_t end = std::min(step + kBlock, steps);
#if defined(MEDOID_AVX2)
        *to = block_term(code + 4 * step, end - step, 0, 0), to += kTilePoints;
#endif
        for (; step < end; step++, to += kTilePoints) *to = word_at(code, step, kPointShift);
      }
    }
    for (int64_t lane = 0; lane < count; lane++) bars_[lane] = bar(places[lane], visitor.reach(places[lane]));
    std::fill(bars_.begin() + count, bars_.end(), kHighest);

    // Bars rise only between runs. A run adds a quarter to the picks seen, so stale bars let few more through.
    // The first runs are short, so that a visitor can give up early.
    for (int64_t first = picks_.first, stop; first < picks_.last; first = stop) {
      const int64_t run = first < kTilePicks ? std::max<int64_t>(first, 1) : (first / 4 / kTilePicks + 1) * kTilePicks;
      stop = std::min(picks_.last, first + std::min({run, longest_run_, kFirstRun + 2 * (first - picks_.first)}));
      const int64_t start = first - (first - picks_.first) % kTilePicks, strips = divide_up(stop - start, kTilePicks);
      Hit* end = hits_.get();
      for (int lane = 0; lane < lanes; lane += kTilePoints) {
        screen_tile(words + lane * size, &bars_[lane], &picks_.words[picks_.offset(first)], steps, strips, marks_);
        const Hit* hit = end;
        end = list_marks(lane, start, first, stop, end);
        for (; hit < end; hit++) visitor.foresee(places[hit->lane], hit->pick);
        if (end - hits_.get() < kHitsAtOnce / 2 && lane + kTilePoints < lanes) continue;
        for (Hit* some = hits_.get(); some < end; some += kHitsAtOnce)
          decide(places, some, visitor.sift(places, some, std::min(end, some + kHitsAtOnce)), visitor);
        end = hits_.get();
      }
    }
  }

 private:
  static constexpr int64_t kBatchBytes = 256 << 10, kRunBytes = 64 << 10, kMostTiles = 1152 / kTilePoints;
  static constexpr int64_t kFirstRun = 64;
  static constexpr int32_t kHighest = 1 << 30;  // beyond any sum, and still in range with one added

  // Appends the marked pairs with the picks from `first` up to `last`. The strips begin at `start`.
  MEDOID_INLINE Hit* list_marks(int32_t lane, int32_t start, int32_t first, int32_t last, Hit* hits) const {
    const int32_t words = divide_up(last - start, kTilePicks) * Marks::kWords;
    for (int32_t from = 0; from < words; from += 64) {
      for (uint64_t used = marks_.used(from) & ~0ull >> std::max(from + 64 - words, 0); used; used &= used - 1) {
        const unsigned word = from + __builtin_ctzll(used);
        const int32_t lanes = lane + word % Marks::kWords / Marks::kFours * kLanes;
        const int32_t picks = start + word / Marks::kWords * kTilePicks + word % Marks::kFours * 4;
        uint64_t bits = marks_.words[word];
        if (picks < first || picks + 4 > last)
          for (int i = 0; i < 4; i++)
            if (picks + i < first || picks + i >= last) bits &= ~(0x000f000f000f000full << 4 * i);
        for (; bits; bits &= bits - 1) {
          const int bit = __builtin_ctzll(bits);
          *hits++ = {lanes + (bit >> 4 << 2 | (bit & 3)), picks + (bit >> 2 & 3)};
        }
      }
    }
    return hits;
  }

  // In three loops, so that a mispredicted branch never waits for a long chain of arithmetic.
  template <class AnyVisitor>
  MEDOID_INLINE void decide(const int32_t* places, const Hit* hits, const Hit* end, AnyVisitor& visitor) {
    const int64_t size = end - hits;
    double measured[kHitsAtOnce];
    int32_t changed[kHitsAtOnce], changes = 0;
    for (int64_t i = 0; i < std::min(size, kAhead); i++) visitor.expect(places[hits[i].lane], hits[i].pick);
    for (int64_t i = 0; i < size; i++) {
      if (i + kAhead < size) visitor.expect(places[hits[i + kAhead].lane], hits[i + kAhead].pick);
      measured[i] = visitor.measure(places[hits[i].lane], hits[i].pick);
    }
    for (int64_t i = 0; i < size; i++) {
      changed[changes] = hits[i].lane;
      changes += visitor.visit(places[hits[i].lane], hits[i].pick, measured[i]);
    }
    for (int i = 0; i < changes; i++) bars_[changed[i]] = bar(places[changed[i]], visitor.reach(places[changed[i]]));
  }

  MEDOID_INLINE int32_t bar(int32_t place, double reach) const {
    if (reach < 0) return kHighest;
    const Codes::Size& size = points_.sizes[place];
    const double steps = reach * per_step_ + size.error + picks_.error;
    const double square = kPointTerms ? 4 * (0x8000 - 1) * picks_.blocks : size.square;  // undoes offsets and rounding
    return int32_t(std::max<double>((square - steps * steps) / 2, -kHighest)) - 2;  // below, however it rounds
  }

  const Codes& points_;
  const Strips& picks_;
  const double per_step_ = 1 / points_.step;
  const int64_t longest_run_;
  std::vector<int32_t> storage_, bars_;
  std::unique_ptr<Hit[]> hits_;
  Marks marks_;
};

// Screens the points at `places`, in batches over threads. Each thread has its own `make_visitor()`.
template <class MakeVisitor>
void screen(const Codes& points, const Rows& places, const Codes& picks, int64_t first, int64_t last, int threads,
            MakeVisitor make_visitor) {
  if (places.empty()) return;
  const Strips strips(picks, first, last);
  const int64_t count = places.size(), batch = Screen::batch_size(count, strips, threads);
  parallel(divide_up(count, batch), threads, [&](Tasks& tasks) {
    Screen screen(points, strips, batch);
    auto visitor = make_visitor();
    for (int64_t task; tasks.next(task);)
      screen.run(&places[task * batch], std::min(batch, count - task * batch), visitor);
  });
}

MEDOID_END
