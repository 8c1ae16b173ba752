// The screen: in rank order, every pick that may lie within a point's reach. It works in integers alone.
//
// All pairs are taken to a first level. From there a pick goes on only with the registers of points in which some sum
// is still negative.
#pragma once
#include "levels.h"

MEDOID_BEGIN

// A tile is kTilePicks picks against kTileVectors registers of points: what the registers hold.
constexpr int kTilePicks = 4, kTileVectors = kLanes == 16 ? 4 : 2;
constexpr int kTilePoints = kTileVectors * kLanes;
constexpr int64_t kHitsAtOnce = 1024;
constexpr int64_t kAhead = 6;  // pairs or points between a prefetch and its use

// The sign bits of four registers, a Mark for each.
using Mark = std::conditional_t<kLanes == 16, uint16_t, uint8_t>;
MEDOID_INLINE void store_signs(Mark* to, const Ints* four) {
#if defined(MEDOID_VNNI)
  const __m512i* v = reinterpret_cast<const __m512i*>(four);
  const __m512i bytes = _mm512_packs_epi16(_mm512_packs_epi32(v[0], v[1]), _mm512_packs_epi32(v[2], v[3]));
  const Ints order{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15};
  const uint64_t bits = _mm512_movepi8_mask(_mm512_permutexvar_epi32((__m512i)order, bytes));
#elif defined(MEDOID_AVX2)
  const __m256i* v = reinterpret_cast<const __m256i*>(four);
  const __m256i bytes = _mm256_packs_epi16(_mm256_packs_epi32(v[0], v[1]), _mm256_packs_epi32(v[2], v[3]));
  const uint32_t bits = _mm256_movemask_epi8(_mm256_permutevar8x32_epi32(bytes, (__m256i)Ints{0, 4, 1, 5, 2, 6, 3, 7}));
#else
  Mark bits[4];
  MEDOID_UNROLL for (int i = 0; i < 4; i++) bits[i] = below(__builtin_convertvector(four[i], Floats), Floats{});
#endif
  std::memcpy(to, &bits, sizeof(bits));
}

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

// One thread's working set: a batch of points that stays in cache while the picks stream past.
class Screen {
 public:
  Screen(const Codes& points, const Picks& picks, int64_t batch)
      : points_(points), picks_(picks), tile_size_((picks.steps + 3 * picks.levels) * kTilePoints),
        longest_run_(std::clamp<int64_t>(kRunBytes / (4 * kListedPicks * picks.steps), 1, kMostRun / kListedPicks) * kListedPicks),
        tiles_(batch / kTilePoints * tile_size_), reaches_(batch), firsts_(batch / kTilePoints, (picks.lowest + picks.levels) / 2),
        hits_(new Hit[kHitsAtOnce + std::min(longest_run_, picks.last - picks.first) * kTilePoints]) {}

  // Points in a batch: enough to pay for streaming the picks, unless that would leave threads idle.
  static int64_t batch_size(int64_t points, const Picks& picks, int threads) {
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
    const int64_t lanes = divide_up(count, kTilePoints) * kTilePoints;
    if (picks_.lowest + 1 < picks_.levels) places = by_reach(places, count, visitor);
    for (int64_t lane = 0; lane < lanes; lane += kLanes) pack(places, lane, count);
    for (int64_t lane = 0; lane < lanes; lane++) reaches_[lane] = lane < count ? in_steps(visitor.reach(places[lane])) : -1;

    // Reaches shrink only between runs. A run adds a quarter to the picks seen, so stale ones let few more through.
    // The first runs are short, so that a visitor can give up early.
    for (int64_t first = picks_.first, stop; first < picks_.last; first = stop) {
      const int64_t run = first < kListedPicks ? std::max<int64_t>(first, 1) : (first / 4 / kListedPicks + 1) * kListedPicks;
      stop = std::min(picks_.last, first + std::min({run, longest_run_, kFirstRun + 2 * (first - picks_.first)}));
      Hit* end = hits_.get();
      for (int lane = 0; lane < lanes; lane += kTilePoints) {
        const Hit* hit = end;
        end = screen_tile(lane, first - picks_.first, stop - first, end);
        for (; hit < end; hit++) visitor.foresee(places[hit->lane], hit->pick);
        if (end - hits_.get() < kHitsAtOnce / 2 && lane + kTilePoints < lanes) continue;
        for (Hit* some = hits_.get(); some < end; some += kHitsAtOnce)
          decide(places, some, visitor.sift(places, some, std::min(end, some + kHitsAtOnce)), visitor);
        end = hits_.get();
      }
    }
  }

 private:
  static constexpr int64_t kBatchBytes = 384 << 10, kRunBytes = 192 << 10, kMostTiles = 1152 / kTilePoints;
  static constexpr int64_t kFirstRun = 64, kMostRun = 512;
  static constexpr int32_t kHighest = 1 << 30;  // beyond any sum, and still in range with one added
  static constexpr int32_t kFewWords = 12;      // that cost about as much as taking up a listed pick's sums again
  static constexpr double kGoingOn = 0.25;      // the best share of picks to be listed; a quarter of it if they start anew

  // A tile has a row of its points for each word, and then for each level's terms, errors and paired terms.
  MEDOID_INLINE int32_t* words_of(int64_t lane) { return &tiles_[lane / kTilePoints * tile_size_ + lane % kTilePoints]; }

  // One register of points. Past the end, the last repeats.
  void pack(const int32_t* places, int64_t first, int64_t count) {
    int32_t *words = words_of(first), *terms = words + picks_.steps * kTilePoints;
    const int32_t *codes[kLanes], *errors[kLanes];
    for (int lane = 0; lane < kLanes; lane++) {
      const int32_t place = places[std::min(first + lane, count - 1)], later = places[std::min(first + kLanes + lane, count - 1)];
      prefetch(points_.code(later), points_.width), __builtin_prefetch(points_.error(later));
      codes[lane] = reinterpret_cast<const int32_t*>(points_.code(place));
      errors[lane] = reinterpret_cast<const int32_t*>(points_.error(place));
      for (int64_t i = 0; kWordParts < 4 && i < points_.width; i++)
        reinterpret_cast<Part*>(words + i / kWordParts * kTilePoints + lane)[i % kWordParts] = points_.code(place)[i];
    }
    if (kWordParts == 4) to_lanes(codes, picks_.steps, words, kTilePoints);
    to_lanes(errors, picks_.levels - picks_.lowest, terms + (picks_.levels + picks_.lowest) * kTilePoints, kTilePoints);
    Ints term{}, shifts{}, both{};
    for (int level = 0, step = 0; level < picks_.levels; level++) {
      for (; step < picks_.ends[level]; step++) {
        int32_t* at = words + step * kTilePoints;
        term = add_half_square(term, load(at));
        store(at, (Ints)(in_parts(picks_.point_shift) - (Parts)load(at)));
        if (!kPairedVectors || !picks_.paired) continue;
        shifts = multiply_add(shifts, load(at), (Ints)in_parts(step & 1 ? picks_.pick_shift : -picks_.pick_shift));
        if (step & 1) both = multiply_add(both, load(at), load(at - kTilePoints));
      }
      store(terms + level * kTilePoints, term - shifts);
      store(terms + (2 * picks_.levels + level) * kTilePoints, term - shifts - both);
    }
  }

  // The places by rising reach, roughly: a counting sort. A register's farthest point decides how far it goes.
  template <class AnyVisitor>
  const int32_t* by_reach(const int32_t* places, int64_t count, const AnyVisitor& visitor) {
    constexpr int kBands = 128;
    float most = 1;
    for (int64_t i = 0; i < count; i++) most = std::max(most, reaches_[i] = in_steps(visitor.reach(places[i])));
    const auto band = [&](int64_t i) { return int(reaches_[i] * reaches_[i] * ((kBands - 1) / (most * most))); };
    int32_t next[kBands] = {};
    for (int64_t i = 0; i < count; i++) next[band(i)]++;
    std::exclusive_scan(next, next + kBands, next, 0);
    sorted_.resize(count);
    for (int64_t i = 0; i < count; i++) sorted_[next[band(i)]++] = places[i];
    return sorted_.data();
  }

  MEDOID_INLINE float in_steps(double reach) const { return reach < 0 ? -1 : std::min(reach * per_step_, 1e6); }

  // The last term of a register's sums at a level: below the true one, however that and the other terms round.
  MEDOID_INLINE Ints bar(int lane, int level) {
    if (level < picks_.lowest) return Ints{};
    const float* errors = reinterpret_cast<float*>(words_of(lane)) + (picks_.steps + picks_.levels + level) * kTilePoints;
    const Floats reach = load(&reaches_[lane]), steps = reach + load(errors) + picks_.errors[level];
    const Ints half = __builtin_convertvector(lesser(steps * steps * 0.500001f, splat(float(kHighest))), Ints);
    return reach < 0 ? splat(kHighest) : -half - (2 + 2 * level + kHalves * picks_.ends[level]);
  }

#define MEDOID_EACH_SUM MEDOID_UNROLL for (int i = 0; i < Height; i++) MEDOID_UNROLL for (int v = 0; v < Width; v++)

  // Takes the sums of Width registers from one level to another, for `count` picks of the run that begins at `first`:
  // for one register the listed ones, else the first. Marks the negative sums, by the picks' places in the list. No
  // branch depends on a pair. The sums are Fresh from level 0; otherwise the last call must have been one that `keeps`.
  template <int Width, int Height, bool Fresh, int Paired>
  __attribute__((noinline)) void advance(int lane, int from, int to, int64_t first, const int32_t* list, int64_t count,
                                         bool keeps) {
    const int64_t steps = picks_.steps, start = picks_.ends[from], stop = picks_.ends[to];
    const int32_t *points = words_of(lane), *words = &picks_.words[first * steps];
    const int32_t* const terms[2] = {&picks_.terms[first], Paired ? &picks_.paired_terms[first] : nullptr};
    const int64_t old_terms = from * picks_.rows, new_terms = to * picks_.rows;
    auto* const kept = sums_ + lane % kTilePoints / kLanes;
    auto* const marks = marks_ + lane % kTilePoints / kLanes;
    Ints own[Width], bars[Width];
    MEDOID_UNROLL for (int v = 0; v < Width; v++) {
      const int32_t* own_terms = points + (steps + (v < Paired) * 2 * picks_.levels) * kTilePoints + v * kLanes;
      own[v] = minus(load(own_terms + to * kTilePoints), load(own_terms + from * kTilePoints));
      bars[v] = bar(lane + v * kLanes, to) - bar(lane + v * kLanes, from);
      if (kHalves) own[v] ^= int32_t(0x80008000), bars[v] += 0x10000;  // gives the halves a sign
      else own[v] += bars[v];
    }
    for (int64_t place = 0; place < count; place += Height) {
      const auto pick = [&](int i) -> int64_t { return Width == 1 ? list[place + i] : place + i; };
      const int32_t* rows[Height];
      Ints sums[Width][Height];
      MEDOID_UNROLL for (int i = 0; i < Height; i++) rows[i] = words + pick(i) * steps;
      // Long rows are read only in part, which the CPU's own prefetcher does not foresee.
      for (int64_t step = start; steps > 16 && step < stop + 15; step += 16)
        MEDOID_UNROLL for (int i = 0; i < Height; i++) __builtin_prefetch(words + pick(i + kListedPicks) * steps + step);
      MEDOID_EACH_SUM {
        const int32_t* term = terms[v < Paired] + pick(i);
        sums[v][i] = plus(own[v], Fresh ? splat(term[new_terms]) : minus(splat(term[new_terms]), splat(term[old_terms])));
        if (!Fresh && !kHalves) sums[v][i] += kept[v][pick(i)];
      }
      int64_t step = start;
      do {
        Ints lanes[kStepsAtOnce][Width];
        MEDOID_UNROLL for (int j = 0; j < kStepsAtOnce; j++)
          MEDOID_UNROLL for (int v = 0; v < Width; v++) lanes[j][v] = load(points + (step + j) * kTilePoints + v * kLanes);
        MEDOID_EACH_SUM {
          constexpr int kOdd = kStepsAtOnce - 1;
          const Ints even = splat(rows[i][step]), odd = splat(rows[i][step + kOdd]);
          Ints& sum = sums[v][i];
          sum = v < Paired ? multiply_add_pair(sum, lanes[0][v], lanes[kOdd][v], even, odd) : multiply_add(sum, lanes[0][v], even);
          if (kOdd && v >= Paired) sum = multiply_add(sum, lanes[kOdd][v], odd);
        }
        step += kStepsAtOnce;
      } while (step < stop);
#if defined(MEDOID_AVX2)
      MEDOID_EACH_SUM sums[v][i] = join_halves(sums[v][i]) + (Fresh ? bars[v] : bars[v] + kept[v][pick(i)]);
#endif
      MEDOID_EACH_SUM if (i % 4 == 0) store_signs(marks[v] + place + i, sums[v] + i);
      if (keeps) MEDOID_EACH_SUM kept[v][pick(i)] = sums[v][i];
    }
  }

  template <int Width, int Height, int Paired>
  static auto advancing(int from) {
    return from ? &Screen::advance<Width, Height, false, Paired> : &Screen::advance<Width, Height, true, Paired>;
  }

  // Calls `each` with the places of the first `count` marks that are not 0.
  template <class Each>
  static MEDOID_INLINE void each_marked(const Mark* marks, int count, Each each) {
    for (int first = 0; first < count; first += 64) {
      uint64_t bits = 0;
#if defined(MEDOID_VNNI)
      for (int i = 0; i < 64; i += 32)
        bits |= uint64_t(_mm512_cmpneq_epi16_mask(*(const __m512i*)(marks + first + i), __m512i{})) << i;
#elif defined(MEDOID_AVX2)
      for (int i = 0; i < 64; i += 32)
        bits |= uint64_t(~uint32_t(_mm256_movemask_epi8(_mm256_cmpeq_epi8(*(const __m256i*)(marks + first + i), __m256i{})))) << i;
#else
      for (int i = 0; i < 64; i++) bits |= uint64_t(marks[first + i] != 0) << i;
#endif
      for (bits &= ~0ull >> std::max(first + 64 - count, 0); bits; bits &= bits - 1) each(first + __builtin_ctzll(bits));
    }
  }

  // Appends the pairs of a tile and a run that pass every level.
  __attribute__((noinline)) Hit* screen_tile(int lane, int64_t first, int count, Hit* hits) {
    const Rows& ends = picks_.ends;
    const int last = picks_.levels - 1;
    // The next level, or a later one up to so many words.
    const auto after = [&](int level, int64_t words) {
      words = std::min(words, ends[level] + kSpan);
      while (++level < last && ends[level + 1] <= words) {}
      return level;
    };
    int32_t& level_for_all = firsts_[lane / kTilePoints];
    // A short way is gone again by the few that go on, for less than it costs to keep every sum.
    const bool keeps = level_for_all < last && ends[level_for_all] > kFewWords;
    for (int level = 0, to; level < level_for_all; level = to) {
      to = after(level, ends[level_for_all]);
      const auto all = picks_.paired ? advancing<kTileVectors, kTilePicks, kPairedVectors> : advancing<kTileVectors, kTilePicks, 0>;
      (this->*all(level))(lane, level, to, first, nullptr, count, keeps || to < level_for_all);
    }

    int went_on = 0;
    for (int v = 0; v < kTileVectors; v++, lane += kLanes) {
      int32_t list[kMostRun + 2 * kListedPicks];
      const Mark* marks = marks_[v];
      const auto add_hits = [&](int place, int32_t pick) {
        for (unsigned bits = marks[place]; bits; bits &= bits - 1)
          *hits++ = {lane + __builtin_ctz(bits), int32_t(picks_.first + first) + pick};
      };
      if (level_for_all == last) {
        each_marked(marks, count, [&](int place) { add_hits(place, place), went_on++; });
        continue;
      }
      int listed = 0;
      each_marked(marks, count, [&](int place) { list[listed++] = place; });
      went_on += listed;
      for (int level = keeps ? level_for_all : 0, to; listed; level = to) {
        std::fill_n(list + listed, 2 * kListedPicks, list[listed - 1]);
        const int32_t checked = ends[std::max(level, level_for_all)];
        to = after(level, checked + std::max(kFewWords, checked / 3));
        (this->*advancing<1, kListedPicks, 0>(level))(lane, level, to, first, list, listed, to < last);
        const int before = std::exchange(listed, 0);
        if (to < last) each_marked(marks, before, [&](int place) { list[listed++] = list[place]; });
        else each_marked(marks, before, [&](int place) { add_hits(place, list[place]); });
      }
    }
    // The next run takes all pairs a level further, or less far, if the share that went on was far from the best.
    const double balance = went_on * (keeps ? 1 : 4) / (kGoingOn * count * kTileVectors);
    level_for_all = std::clamp(level_for_all + (balance > 1.4) - (balance < 0.6), picks_.lowest, last);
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
    for (int i = 0; i < changes; i++) reaches_[changed[i]] = in_steps(visitor.reach(places[changed[i]]));
  }

  const Codes& points_;
  const Picks& picks_;
  const double per_step_ = 1 / points_.step;
  const int64_t tile_size_, longest_run_;
  Aligned<int32_t> tiles_;
  Aligned<float> reaches_;  // in steps
  Rows firsts_;                 // for each tile, the level that all its pairs are taken to
  Rows sorted_;
  std::unique_ptr<Hit[]> hits_;
  alignas(64) Ints sums_[kTileVectors][kMostRun + kListedPicks];
  alignas(64) Mark marks_[kTileVectors][kMostRun + 64] = {};
};

// Screens the points at `places`, in batches over threads. Each thread has its own `make_visitor()`.
template <class MakeVisitor>
void screen(const Codes& points, const Rows& places, const Codes& picks, int64_t first, int64_t last, int threads,
            MakeVisitor make_visitor) {
  if (places.empty()) return;
  const Picks packed(picks, first, last, threads);
  const int64_t count = places.size(), batch = Screen::batch_size(count, packed, threads);
  parallel(divide_up(count, batch), threads, [&](Tasks& tasks) {
    const auto screen = std::make_unique<Screen>(points, packed, batch);
    auto visitor = make_visitor();
    for (int64_t task; tasks.next(task);)
      screen->run(&places[task * batch], std::min(batch, count - task * batch), visitor);
  });
}

MEDOID_END
