// The screen: in rank order, every pick that may lie within a point's reach. It works in integers alone.
//
// With both sides on one grid, |x - s| <= reach implies  x.s - |s|^2 / 2 >= (|x|^2 - (reach + errors)^2) / 2.
// The sums start from the picks' term, so all that follows a dot product is one maximum.
#pragma once
#include "grid.h"

MEDOID_BEGIN

// A tile is kTilePicks picks against kTileVectors registers of points: what the registers hold.
constexpr int kTilePicks = kLanes == 16 ? 8 : 4;
constexpr int kTileVectors = kLanes == 16 ? 3 : 2;
constexpr int kTilePoints = kTileVectors * kLanes;
constexpr int kWordParts = 4 / sizeof(ScreenPart);

MEDOID_INLINE int32_t word_at(const int8_t* code, int64_t step, int shift) {
  ScreenPart parts[kWordParts];
  for (int i = 0; i < kWordParts; i++) parts[i] = code[step * kWordParts + i] + shift;
  int32_t word;
  std::memcpy(&word, parts, 4);
  return word;
}

MEDOID_INLINE unsigned above(Ints a, Ints b) {
#if defined(MEDOID_VNNI)
  return _mm512_cmpgt_epi32_mask((__m512i)a, (__m512i)b);
#elif defined(MEDOID_AVX2)
  return _mm256_movemask_ps((__m256)(a > b));
#else
  const Ints bits = (a > b) & Ints{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
#endif
}

// The picks, in strips of one tile: a word of bias for each pick, and then their codes, word by word.
struct Strips {
  const int64_t count, steps;
  Rows index;
  std::vector<int32_t> words;
  double error = 0;

  explicit Strips(const Gridded& picks)
      : count(divide_up(picks.rows.size(), kTilePicks)), steps(picks.width / kWordParts),
        words(count * (steps + 1) * kTilePicks) {
    for (int64_t place = 0; place < count * kTilePicks; place++) {
      int32_t* to = words.data() + place / kTilePicks * (steps + 1) * kTilePicks + place % kTilePicks;
      if (place >= int64_t(picks.rows.size())) {
        *to = INT32_MIN;  // above no bar
        continue;
      }
      const Gridded::Row& row = picks.rows[place];
      *to = -(row.square / 2) - kPointShift * row.sum;
      for (int64_t step = 0; step < steps; step++) to[(step + 1) * kTilePicks] = word_at(picks.code(place), step, 0);
      index.push_back(row.index);
      error = std::max<double>(error, row.error);
    }
  }
  const int32_t* strip(int64_t number) const { return words.data() + number * (steps + 1) * kTilePicks; }
};

// What a visitor of `Screen::run` may leave out.
struct Visitor {
  void expect(int32_t) const {}
  double measure(int32_t, int32_t) const { return 0; }
};

MEDOID_INLINE void prefetch(const void* start, int64_t bytes) {
  for (int64_t byte = 0; byte < std::min<int64_t>(bytes, 1024); byte += 64)
    __builtin_prefetch(static_cast<const char*>(start) + byte);
}

// Adds the products of kStepsAtOnce words of each point and pick.
MEDOID_INLINE void add_products(Ints (&sums)[kTileVectors][kTilePicks], const int32_t* points, const int32_t* strip) {
  Ints lanes[kStepsAtOnce][kTileVectors];
  MEDOID_UNROLL for (int step = 0; step < kStepsAtOnce; step++)
    MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) lanes[step][v] = load(points + step * kTilePoints + v * kLanes);
  MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++)
    MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) {
#if defined(MEDOID_AVX2)
      const __m256i first = _mm256_maddubs_epi16((__m256i)lanes[0][v], (__m256i)splat(strip[i]));
      const __m256i second = _mm256_maddubs_epi16((__m256i)lanes[1][v], (__m256i)splat(strip[kTilePicks + i]));
      static constexpr Ints kOnes = {0x10001, 0x10001, 0x10001, 0x10001, 0x10001, 0x10001, 0x10001, 0x10001};
      // No register is left for the ones.
      Ints both = (Ints)_mm256_add_epi16(first, second);
      __asm__("vpmaddwd %2, %1, %1; vpaddd %1, %0, %0" : "+x"(sums[v][i]), "+x"(both) : "m"(kOnes));
#else
      sums[v][i] = multiply_add(sums[v][i], lanes[0][v], splat(strip[i]));
#endif
    }
}

struct Hit {
  int32_t lane, place;
};

// Appends the pairs of one tile's points and the strips from `first` up to `last` that are above their bars.
__attribute__((noinline)) Hit* screen_tile(const int32_t* points, const int32_t* bars, int first_lane,
                                           const Strips& picks, int64_t first, int64_t last, Hit* hits) {
  const int64_t steps = picks.steps;
  const int32_t* strip = picks.strip(first);
  for (int64_t number = first; number < last; number++) {
    Ints sums[kTileVectors][kTilePicks];
    MEDOID_UNROLL for (int i = 0; i < kTilePicks; i++)
      MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) sums[v][i] = splat(strip[i]);
    strip += kTilePicks;
    const int32_t *from = points, *end = points + steps * kTilePoints;
    do {
      add_products(sums, from, strip);
      strip += kStepsAtOnce * kTilePicks;
    } while ((from += kStepsAtOnce * kTilePoints) < end);

    MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) {
      const Ints bar = load(bars + v * kLanes);
      Ints most = sums[v][0];
      MEDOID_UNROLL for (int i = 1; i < kTilePicks; i++) most = most > sums[v][i] ? most : sums[v][i];
      if (__builtin_expect(!above(most, bar), 1)) continue;
      // Four picks to a word of bits, because a branch for each would mostly be mispredicted.
      MEDOID_UNROLL for (int four = 0; four < kTilePicks; four += 4) {
        uint64_t bits = 0;
        MEDOID_UNROLL for (int i = 0; i < 4; i++) bits |= uint64_t(above(sums[v][four + i], bar)) << (16 * i);
        for (; bits; bits &= bits - 1) {
          const int bit = __builtin_ctzll(bits);
          *hits++ = {first_lane + v * kLanes + bit % 16, int32_t(number * kTilePicks + four + bit / 16)};
        }
      }
    }
  }
  return hits;
}

// One thread's working set: a batch of points that stays in cache while the picks stream past.
class Screen {
 public:
  Screen(const Gridded& points, const Strips& picks, int64_t batch)
      : points_(points), picks_(picks),
        longest_run_(std::clamp<int64_t>(kRunBytes / (4 * kTilePicks * picks.steps), 1, 256)),
        storage_(batch * picks.steps + 16), bars_(batch),
        hits_(new Hit[kHitsAtOnce + std::min(longest_run_, picks.count) * kTilePicks * kTilePoints]) {}

  // Points in a batch: enough to pay for streaming the picks, unless that would leave threads idle.
  static int64_t batch_size(int64_t points, const Strips& picks, int threads) {
    const int64_t most = std::clamp<int64_t>(kBatchBytes / (4 * kTilePoints * picks.steps), 2, 16);
    return std::clamp<int64_t>(divide_up(points, int64_t{kTilePoints} * threads), 1, most) * kTilePoints;
  }

  // Screens the points at `places` against the strips from `first` up to `last`. The visitor has:
  //   reach(place)                   the distance within which a pick matters; negative if none does
  //   expect(pick)                   a chance to prefetch
  //   measure(place, pick)           a number, which may be taken some pairs ahead of
  //   visit(place, pick, measured)   called in rank order for each point; true if its reach has changed
  template <class AnyVisitor>
  void run(const int32_t* places, int64_t count, int64_t first, int64_t last, AnyVisitor& visitor) {
    const int64_t steps = picks_.steps, lanes = divide_up(count, kTilePoints) * kTilePoints;
    int32_t* words = storage_.data() + (-reinterpret_cast<uintptr_t>(storage_.data()) % 64) / 4;
    for (int64_t lane = 0; lane < count; lane++) {
      int32_t* to = words + lane / kTilePoints * steps * kTilePoints + lane % kTilePoints;
      for (int64_t step = 0; step < steps; step++)
        to[step * kTilePoints] = word_at(points_.code(places[lane]), step, kPointShift);
      bars_[lane] = bar(places[lane], visitor.reach(places[lane]));
    }
    std::fill(bars_.begin() + count, bars_.end(), INT32_MAX);

    // Bars rise only between runs. A run adds an eighth to the picks seen, so stale bars let few more through.
    for (int64_t stop; first < last; first = stop) {
      stop = std::min(last, first + std::min(1 + first / 8, longest_run_));
      Hit* end = hits_.get();
      for (int lane = 0; lane < lanes; lane += kTilePoints) {
        end = screen_tile(words + lane * steps, &bars_[lane], lane, picks_, first, stop, end);
        if (end - hits_.get() < kHitsAtOnce && lane + kTilePoints < lanes) continue;
        decide(places, end - hits_.get(), visitor);
        end = hits_.get();
      }
    }
  }

 private:
  static constexpr int64_t kBatchBytes = 384 << 10, kRunBytes = 128 << 10, kHitsAtOnce = 1024, kAhead = 6;

  // In three loops, so that a mispredicted branch never waits for a long chain of arithmetic.
  template <class AnyVisitor>
  MEDOID_INLINE void decide(const int32_t* places, int64_t count, AnyVisitor& visitor) {
    const int32_t* picks = picks_.index.data();
    for (int64_t first = 0; first < count; first += kHitsAtOnce) {
      const Hit* hits = hits_.get() + first;
      const int64_t size = std::min(kHitsAtOnce, count - first);
      double measured[kHitsAtOnce];
      int32_t changed[kHitsAtOnce], changes = 0;
      for (int64_t i = 0; i < std::min(size, kAhead); i++) visitor.expect(picks[hits[i].place]);
      for (int64_t i = 0; i < size; i++) {
        if (i + kAhead < size) visitor.expect(picks[hits[i + kAhead].place]);
        measured[i] = visitor.measure(places[hits[i].lane], picks[hits[i].place]);
      }
      for (int64_t i = 0; i < size; i++) {
        changed[changes] = hits[i].lane;
        changes += visitor.visit(places[hits[i].lane], picks[hits[i].place], measured[i]);
      }
      for (int i = 0; i < changes; i++) bars_[changed[i]] = bar(places[changed[i]], visitor.reach(places[changed[i]]));
    }
  }

  MEDOID_INLINE int32_t bar(int32_t place, double reach) const {
    if (reach < 0) return INT32_MAX;
    const Gridded::Row& row = points_.rows[place];
    const double steps = reach * per_step_ + row.error + picks_.error;
    return int32_t(std::max((row.square - steps * steps) / 2, -0x1p30)) - 2;  // strictly below, however it rounds
  }

  const Gridded& points_;
  const Strips& picks_;
  const double per_step_ = 1 / points_.step;
  const int64_t longest_run_;
  std::vector<int32_t> storage_, bars_;
  std::unique_ptr<Hit[]> hits_;
};

// Screens the points at `places`, in batches over threads. Each thread has its own `make_visitor()`.
template <class MakeVisitor>
void screen(const Gridded& points, const Rows& places, const Strips& picks, int64_t first, int64_t last, int threads,
            MakeVisitor make_visitor) {
  const int64_t count = places.size(), batch = Screen::batch_size(count, picks, threads);
  parallel(divide_up(count, batch), threads, [&](Tasks& tasks) {
    Screen screen(points, picks, batch);
    auto visitor = make_visitor();
    for (int64_t task; tasks.next(task);)
      screen.run(&places[task * batch], std::min(batch, count - task * batch), first, last, visitor);
  });
}

MEDOID_END
