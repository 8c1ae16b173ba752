// The screen: in rank order, every pick that may lie within a point's reach. It works in integers alone.
//
// A tile of points takes all its pairs to one level. The few that pass there go on to the last level, one by one.
#pragma once
#include "products.h"

MEDOID_BEGIN

constexpr int64_t kHitsAtOnce = 1024;

struct Hit {
  int32_t lane, pick;
};

// What a visitor of `Screen::run` may leave out.
struct Visitor {
  void foresee(int32_t, int32_t) const {}
  Hit* sift(const int32_t*, Hit*, Hit* end) const { return end; }
};

// Costs are in dimensions of one screened pair, which take longer without VNNI, and less with AMX.
inline double slower_work() { return has_amx() ? 2.5 : kLanes == 16 ? 1 : 0.4; }
inline double check_cost(int64_t width) { return slower_work() * (goes_on(width) ? 2100 : 300 + 20 * width); }

// One thread's working set: a batch of points that stays in cache while the picks stream past.
class Screen {
 public:
  Screen(const Rungs& points, const Picks& picks, int64_t batch)
      : points_(points), picks_(picks), has_rungs_(picks.lowest + 1 < picks.levels),
        longest_run_(std::clamp<int64_t>(kRunBytes / (4 * kAmxRows * picks.ends.back()), 1, kMostRun / kAmxRows) * kAmxRows),
        words_(batch / kTilePoints * Tile::size(picks) + kAmxWords * kTilePoints), reaches_(batch),
        rows_(has_rungs_ * batch * points.stride),
        hits_(new Hit[kHitsAtOnce + std::min(longest_run_, picks.last - picks.first) * kTilePoints]),
        sums_(picks.go_on ? std::size(listed_) : 0) {
    for (int64_t i = 0; i < batch / kTilePoints; i++)
      tiles_.push_back({picks, &words_[i * Tile::size(picks)], &reaches_[i * kTilePoints], (picks.lowest + picks.levels) / 2,
                        has_rungs_ ? &rows_[i * kTilePoints * points.stride] : nullptr});
  }

  // Points in a batch: enough to pay for streaming the picks, unless that would leave threads idle.
  static int64_t batch_size(int64_t points, const Picks& picks, int threads) {
    const int64_t most = std::clamp<int64_t>(kBatchBytes / (4 * kTilePoints * picks.ends.back()), 2, kMostTiles);
    return std::clamp<int64_t>(divide_up(points, int64_t{kTilePoints} * threads), 1, most) * kTilePoints;
  }

  // Screens the points at `places` against the picks. The visitor has:
  //   reach(place)                         the distance within which a pick matters; negative if none does
  //   foresee(place, pick)                 a chance to prefetch for
  //   sift(places, begin, end)             a chance to drop hits; returns their new end
  //   visit(places, hits, count, changed)  gets each point's hits in rank order; lists the lanes whose reach may have
  //                                        changed, and returns how many
  template <class AnyVisitor>
  void run(const int32_t* places, int64_t count, AnyVisitor& visitor) {
    const int64_t lanes = divide_up(count, kTilePoints) * kTilePoints;
    if (has_rungs_) places = by_reach(places, count, visitor);
    for (int64_t lane = 0; lane < lanes; lane += kTilePoints)
      tiles_[lane / kTilePoints].pack(points_, places + lane, count - lane);
    for (int64_t lane = 0; lane < lanes; lane++) reaches_[lane] = lane < count ? in_steps(visitor.reach(places[lane])) : -1;

    // Reaches shrink only between runs. A run adds a quarter to the picks seen, so stale ones let few more through.
    // The first runs are short, so that a visitor can give up early.
    for (int64_t first = picks_.first, stop; first < picks_.last; first = stop) {
      const int64_t run = first < 8 ? std::max<int64_t>(first, 1) : (first / 32 + 1) * 8;
      stop = std::min(picks_.last, first + std::min({run, longest_run_, kFirstRun + 2 * (first - picks_.first)}));
      Hit* end = hits_.get();
      for (int lane = 0; lane < lanes; lane += kTilePoints) {
        const Hit* hit = end;
        end = screen_tile(lane, first, stop - first, end);
        for (; hit < end; hit++) visitor.foresee(places[hit->lane], hit->pick);
        if (end - hits_.get() < kHitsAtOnce / 2 && lane + kTilePoints < lanes) continue;
        decide(places, hits_.get(), visitor.sift(places, hits_.get(), end), visitor);
        end = hits_.get();
      }
    }
  }

 private:
  static constexpr int64_t kBatchBytes = 384 << 10, kRunBytes = 192 << 10, kMostTiles = 1152 / kTilePoints, kFirstRun = 64;
  static constexpr int64_t kFirstRound = kLanes == 8 ? 64 : 96;  // bytes at most, after which about a pair in ten is left
  static constexpr double kFall = 5;  // each 1% more dimensions lets about so many per cent fewer pairs pass in vain

  // The places by rising reach, roughly: a counting sort. A tile's farthest point decides how far it goes.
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

  // Appends the pairs of a tile and a run that pass the last level. If the codes have rungs, they are in no order.
  __attribute__((noinline)) Hit* screen_tile(int lane, int64_t first, int count, Hit* hits) {
    Tile& tile = tiles_[lane / kTilePoints];
    const int last = picks_.levels - 1, pairs = count * kTilePoints;
    const auto add = [&](uint32_t pair) { *hits++ = {int32_t(lane + pair % kTilePoints), int32_t(first + pair / kTilePoints)}; };
    tile.mark(first, count, marks_.words, kept_, amx_);
    if (!has_rungs_) return marks_.each_set(pairs, add), hits;
    const int listed = marks_.list(pairs, listed_);
    const int kept = picks_.go_on               ? go_on(tile, first, listed)
                     : points_.box == kSmallBox ? check<Form::kSmallGaps>(tile, first, listed)
                                                : check<kLanes == 16 ? Form::kProducts : Form::kGaps>(tile, first, listed);
    std::for_each(listed_, listed_ + kept, add);

    // The next run goes a level further, or less far, if that would be cheaper. Both costs are in dimensions.
    const double misses = (listed - kept) * check_cost(points_.stride) / pairs;
    const int words = picks_.ends[last] - picks_.ends[last - 1], rung = words * kWordParts;
    const double fall = kFall * words / picks_.ends[tile.level], factor = 1 + fall + fall * fall / 2;
    const int move = (misses - misses / factor > rung) - (misses * factor - misses < rung);
    tile.level = std::clamp(tile.level + move, picks_.lowest, last);
    return hits;
  }

  // Takes the listed pairs on from their tile's sums, in rounds that grow, each with the bars of the level that it reaches.
  // Keeps those that pass to the end, and returns how many.
  __attribute__((noinline)) int go_on(const Tile& tile, int64_t first, int listed) {
    const int32_t* const sums = reinterpret_cast<const int32_t*>(kept_);
    volatile int32_t* const to = sums_.data();  // or GCC builds vectors of single loads, at more cost
    MEDOID_PRAGMA(GCC unroll 8) for (int i = 0; i < listed; i++) to[i] = sums[listed_[i]];
    int level = tile.level, doubled = 1;  // a tile's sums are half squares
    for (int64_t at = picks_.ends[level] * kWordParts, stop; listed && at < points_.width; at = stop, doubled = 0) {
      stop = std::min<int64_t>((at + (doubled ? kFirstRound : 2 * kLine)) / sizeof(Ints) * sizeof(Ints), points_.stride);
      const int before = level;
      while (level + 1 < picks_.levels && picks_.ends[level] * kWordParts < stop) level++;
      alignas(64) Ints raised[kTileVectors];
      MEDOID_UNROLL for (int v = 0; v < kTileVectors; v++) raised[v] = 2 * (tile.bar(v * kLanes, level) - tile.bar(v * kLanes, before));
      listed = add_gaps<2 * kLine / sizeof(Ints)>(tile, first, listed, at, stop, doubled, raised);
    }
    return listed;
  }

  // Adds the bytes from `at` up to `stop`, which ends a register.
  template <int Registers>
  MEDOID_INLINE int add_gaps(const Tile& tile, int64_t first, int listed, int64_t at, int64_t stop, int doubled, const Ints* raised) {
    const int64_t start = stop - Registers * int64_t{sizeof(Ints)};
    if constexpr (Registers > 1)
      if (at - start >= int64_t{sizeof(Ints)}) return add_gaps<Registers - 1>(tile, first, listed, at, stop, doubled, raised);
    Ints lanes;
    for (int lane = 0; lane < kLanes; lane++) lanes[lane] = lane;
    const Ints counted = lanes >= int32_t(at - start) / 4;
    const int8_t *points = tile.rows + start, *picks = picks_.codes.code(first) + start;
    __asm__("" : "+r"(points), "+r"(picks));  // or GCC adds the start again for each pair
    const int32_t stride = points_.stride;
    int32_t *const list = listed_, *const so_far = sums_.data();
    store(list + listed, Ints{});
    int kept = 0;
    for (int next = 0; next < listed; next += kLanes) {
      const Ints pairs = load(list + next);
      alignas(64) volatile uint32_t own[kLanes], theirs[kLanes];  // or GCC takes each out of its register, at more cost
      *reinterpret_cast<volatile Words*>(own) = (Words)pairs % kTilePoints * stride;
      *reinterpret_cast<volatile Words*>(theirs) = (Words)pairs / kTilePoints * stride;
      alignas(64) Ints sums[kLanes];
      MEDOID_UNROLL for (int i = 0; i < kLanes; i++) sums[i] = gaps<Registers>(points + own[i], picks + theirs[i], counted);
      const Ints sum = at_most_sums(sums) + (Ints)((Words)load(so_far + next) << doubled) - of_lanes(raised, pairs);
      kept += store_nonzero(sum & (sum < 0) & (lanes < listed - next), pairs, so_far + kept, list + kept);
    }
    return kept;
  }

  // Keeps the listed pairs that pass the last level too, and returns how many.
  template <Form Sum>
  __attribute__((noinline)) int check(const Tile& tile, int64_t first, int listed) {
    const int8_t* const picks = picks_.codes.code(first);
    const int64_t stride = points_.stride;
    int32_t terms[kTilePoints], kept = 0;
    const int last = picks_.levels - 1;
    const int32_t* their_terms = &picks_.terms[last * picks_.rows + first - picks_.first];
    for (int lane = 0; lane < kTilePoints; lane += kLanes)
      store(terms + lane, Sum == Form::kProducts ? load(tile.terms(last) + lane) - tile.bar(lane, last) : -2 * tile.bar(lane, last));
    store(listed_ + listed, Ints{});
    for (int next = 0; next < listed; next += kLanes) {
      const int32_t* pairs = listed_ + next;
      unsigned near = near_pairs<Sum>(stride, [&](int i) MEDOID_LAMBDA {
        const uint64_t pair = uint32_t(pairs[i]), lane = pair % kTilePoints, pick = pair / kTilePoints;
        return Pair{tile.rows + lane * stride, picks + pick * stride, terms[lane] + (Sum == Form::kProducts ? their_terms[pick] : 0)};
      });
      for (near &= (1u << std::min(listed - next, kLanes)) - 1; near; near &= near - 1)
        listed_[kept++] = pairs[__builtin_ctz(near)];
    }
    return kept;
  }

  template <class AnyVisitor>
  MEDOID_INLINE void decide(const int32_t* places, Hit* hits, Hit* end, AnyVisitor& visitor) {
    for (Hit *tile = hits, *next; has_rungs_ && tile < end; tile = next) {
      next = std::find_if(tile, end, [&](Hit hit) { return hit.lane / kTilePoints != tile->lane / kTilePoints; });
      std::sort(tile, next, [](Hit a, Hit b) { return a.pick < b.pick; });
    }
    for (int64_t count; (count = std::min(end - hits, kHitsAtOnce)); hits += count) {
      int32_t changed[kHitsAtOnce];
      const int changes = visitor.visit(places, hits, count, changed);
      for (int i = 0; i < changes; i++) reaches_[changed[i]] = in_steps(visitor.reach(places[changed[i]]));
    }
  }

  const Rungs& points_;
  const Picks& picks_;
  const bool has_rungs_;
  const Amx amx_{!picks_.paired && !picks_.go_on, kAmxRows};
  const double per_step_ = 1 / points_.step;
  const int64_t longest_run_;
  Aligned<int32_t> words_;
  Aligned<float> reaches_;
  Aligned<int8_t> rows_;
  std::vector<Tile> tiles_;
  Rows sorted_;
  std::unique_ptr<Hit[]> hits_;
  Marks<kMostRun * kTilePoints> marks_;
  int32_t listed_[kMostRun * kTilePoints + kLanes];
  Aligned<int32_t> sums_;  // of the listed pairs, less their bars
  alignas(64) Ints kept_[kMostRun * kTileVectors];
};

// Screens the points at `places`, in batches over threads. Each thread has its own `make_visitor()`.
template <class MakeVisitor>
void screen(const Rungs& points, const Rows& places, const Rungs& picks, int64_t first, int64_t last, int threads,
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
