// One pass of greedy over some offers, on the edges of tree/edge_wire.py as they travel.
#include "simd.h"

MEDOID_BEGIN

constexpr int kLevelBits = 12, kDroppedBits = 19, kSums = 8;
constexpr uint32_t kLevel = (1 << kLevelBits) - 1;
using Words = uint32_t __attribute__((vector_size(4 * kSums), aligned(4), may_alias));
using Sums = float __attribute__((vector_size(4 * kSums)));

// Writes each offer's gain in turn, and takes the offer if that is at least `bar`. `served` has each row's level so far.
void take_packed(In<int64_t> starts, In<uint32_t> words, In<int64_t> offers, float bar, Out<uint16_t> served, Out<float> gains) {
  const int64_t count = offers.size();
  require(served.size() && gains.size() == offers.size() && within(offers.data(), count, 0, int64_t(starts.size()) - 1), "wrong shape");
  std::vector<std::pair<const uint32_t*, int64_t>> runs;
  int64_t most = 0;
  for (int64_t place = 0; place < count; place++) {
    const int64_t begin = starts(offers(place)), end = starts(offers(place) + 1);
    require(0 <= begin && begin <= end && end <= int64_t(words.size()), "wrong edges");
    runs.push_back({words.data() + begin, end - begin}), most = std::max(most, end - begin + kSums);
  }
  std::vector<uint32_t> room(3 * most);
  uint32_t *const rows = room.data(), *const offered = rows + most, *const had = offered + most;
  uint16_t* const best = served.data();
  const uint32_t last_row = served.size() - 1;

  for (int64_t place = 0; place < count; place++) {
    const auto [later, later_size] = runs[std::min(place + 2, count - 1)];
    for (int64_t i = 0; i < std::min<int64_t>(later_size, 512); i += 16) __builtin_prefetch(later + i, 0, 2);
    // This loop is kept short, so that many of its loads are under way at once.
    const auto [own, size] = runs[place];
    uint32_t row = 0;
    for (int64_t i = 0; i < size; i++) {
      row += __builtin_expect(own[i] & kLevel, 1) ? own[i] >> kLevelBits : own[i];
      had[i] = best[rows[i] = std::min(row, last_row)];
    }
    std::fill_n(std::copy_n(own, size, offered), kSums, 0);
    Sums sums = {};
    for (int64_t i = 0; i < size; i += kSums) {
      Words &level = *reinterpret_cast<Words*>(offered + i), before = *reinterpret_cast<Words*>(had + i);
      level &= kLevel, level = level > before ? level : before;
      sums += Sums(level << kDroppedBits) - Sums(before << kDroppedBits);
    }
    float gain = 0;
    for (int lane = 0; lane < kSums; lane++) gain += sums[lane];
    if ((gains(place) = gain) >= bar)
      for (int64_t i = 0; i < size; i++) best[rows[i]] = std::max<uint32_t>(best[rows[i]], offered[i]);
  }
}

MEDOID_END

MEDOID_BIND(module) { module.def("take_packed", take_packed, ReleaseGil()); }
