// The first picks, in one pass: a panel of points is read, encoded, screened and measured while it is in the cache.
//
// Most of a point's records are among these picks, too close together to wait for float64 after each. So the screen
// hopes that a pick is about as near as its code says, and rules out later ones by that. Float64 then measures all that
// passed, from one widened copy of the row. If a hope was wrong, or too many passed, the point is left as it was.
#pragma once
#include "grid.h"
#include "rounding.h"
#include "scan.h"
#include "widened.h"

MEDOID_BEGIN

// Rows of a grid as codes for tile.h, each at its own scale. All is in the grid's steps.
class Scaled {
 public:
  Scaled(const Grid& grid, int64_t count)
      : grid_(grid), values_(count * grid.width()), scale_(count), norm_(count), error_(count + kStrip),
        row_(divide_up(grid.width(), kSpan) * kSpan) {}

  const Codes<int8_t>& codes() const { return codes_; }
  const float* errors() const { return error_.data(); }

  template <class Stored>
  MEDOID_INLINE void set(int64_t place, const Vectors<Stored>& vectors, int32_t index) {
    float* const row = row_.data();
    const int64_t width = codes_.width;
    grid_.read_mixed(vectors, index, row);
    const float factor = factor_for(row), step = scale_[place] = 1 / factor;
    const auto [square, moved] = round_spans(row, factor, values_.data() + place * width, width);
    norm_[place] = square * step * step * (1 - kRounding);
    const float error = std::sqrt(moved) * step * 1.001f;
    error_[place] = error + (std::sqrt(float(square)) * step + error) * Mixer::kError + Grid::kReadError;
  }

 private:
  static constexpr float kRounding = 2e-5f;  // of the norms: more than float32 adds to them and to a squared distance

  // Only AVX2 and pairing need the bounds of tile.h.
  MEDOID_INLINE float factor_for(const float* row) const {
    const float factor = peak_ / std::max(peak_of(row, row_.size()), 1e-3f);
    return kLanes == 8 ? within_spans(row, row_.size(), factor).first : factor;
  }

  const Grid& grid_;
  Aligned<int8_t> values_;
  Aligned<float> scale_, norm_, error_, row_;
  const Codes<int8_t> codes_{values_.data(), scale_.data(), norm_.data(), int64_t(scale_.size()), grid_.width()};
  const float peak_ = can_pair(grid_.width()) && pairing_pays() ? kPairedPeak : kLanes == 8 ? kPeak : 127;
};

// For each point of a panel, the picks that may be records, in rank order.
class Hopes {
 public:
  static constexpr int kPoints = 128, kMost = 64;
  struct Hope {
    int32_t pick;
    float distance;
  };

  // Rounding moves a distance by about its bound over the root of the width. Without `in_turn` no pick rules out another.
  Hopes(const Scaled& points, const Scaled& picks, bool in_turn)
      : points_(points), picks_(picks), margin_(in_turn ? std::min(4 / std::sqrt(float(picks.codes().width)), 1.f) : 1e20f) {}

  void start(int lane, double reach) { reach_[lane] = std::clamp(reach * 1.000001, 0.0, 1e18), count_[lane] = 0; }
  int count(int lane) const { return count_[lane]; }  // over kMost if some are missing
  const Hope* of(int lane) const { return hopes_[lane]; }

  MEDOID_INLINE void see(int first, int32_t pick, const Floats (&distance)[kStrip][2]) {
    const float* const theirs = picks_.errors() + pick;
    MEDOID_UNROLL for (int half = 0; half < 2; half++) {
      const int lane = first + half * kLanes;
      const Floats own = load(points_.errors() + lane);
      Floats reach = load(reach_ + lane), most = splat(-1.f);
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
        const Floats bar = (reach + own) + theirs[i];
        most = greater(most, fused(-distance[i][half], bar, bar));
      }
      if (!below(Floats{}, most)) continue;
      alignas(64) float hoped[kStrip * kLanes];
      uint64_t passed[divide_up(kStrip * kLanes, 64)] = {};
      MEDOID_UNROLL for (int i = 0; i < kStrip; i++) {
        const Floats error = own + theirs[i], bar = reach + error;
        const Floats hope = fused(root_or_more(distance[i][half]), error, splat(margin_));
        passed[i * kLanes / 64] |= uint64_t{below(distance[i][half], bar * bar)} << i * kLanes % 64;
        store(hoped + i * kLanes, hope), reach = lesser(reach, hope);
      }
      store(reach_ + lane, reach);
      for (size_t word = 0; word < std::size(passed); word++)
        for (uint64_t bits = passed[word]; bits; bits &= bits - 1) {
          const unsigned at = 64 * word + __builtin_ctzll(bits), point = lane + at % kLanes;
          hopes_[point][std::min(count_[point], kMost)] = {int32_t(pick + at / kLanes), hoped[at]};
          count_[point] += pick + at / kLanes < picks_.codes().rows;
        }
    }
  }

 private:
  const Scaled &points_, &picks_;
  const float margin_;
  alignas(64) float reach_[kPoints] = {};
  int count_[kPoints] = {};
  Hope hopes_[kPoints][kMost + 1];
};

// With short rows the work after each product outweighs what is saved on float64. The stages use AMX better.
inline bool opening_pays(int64_t points, int64_t picks, int64_t dim) {
  return points >= Hopes::kPoints && dim >= 128 && picks <= (has_amx() ? 1 : 4) * dim;
}

// Takes the points through all these picks, and marks those that it has finished. Each thread has its own `make_judge()`:
//   reach(place)                              the distance within which a pick matters; negative if none does
//   decide(place, picks, closeness, count)    gets the places of the picks that were measured, in rank order
template <class Stored, class MakeJudge>
void open_with(const Grid& grid, const Vectors<Stored>& points, const Rows& point_rows, const Vectors<Stored>& picks,
               const Rows& pick_rows, bool in_turn, uint8_t* finished, int threads, MakeJudge make_judge) {
  const int64_t count = point_rows.size(), sites = pick_rows.size();
  const int64_t bytes = points.dim * sizeof(Stored), tiles = divide_up(sites, kStrip) * (Hopes::kPoints / kBlock);
  Scaled coded(grid, sites);
  for (int64_t site = 0; site < sites; site++) coded.set(site, picks, pick_rows[site]);
  const Widened<Stored> widened(picks, pick_rows);
  static_assert(Hopes::kMost <= Measurer<Stored>::kMost);

  constexpr int64_t kTask = 8 * Hopes::kPoints;
  const int64_t size = std::min(kTask, divide_up(count, int64_t{Hopes::kPoints} * threads) * Hopes::kPoints);
  parallel(divide_up(count, size), threads, [&](Tasks& tasks) {
    Scaled own(grid, Hopes::kPoints);
    Panel<int8_t> panel(own.codes());
    Strip<int8_t> strip(coded.codes(), strips_at_once(coded.codes()));
    Measurer<Stored> measurer(points, widened);
    const auto hopes = std::make_unique<Hopes>(own, coded, in_turn);
    auto judge = make_judge();

    const auto finish = [&](int lane, int32_t place) {
      const int listed = hopes->count(lane);
      if (listed > Hopes::kMost) return false;
      if (!listed) return true;
      const Hopes::Hope* const hoped = hopes->of(lane);
      int32_t places[Hopes::kMost + kDoubleLanes];
      for (int i = 0; i < listed; i++) places[i] = hoped[i].pick;
      prefetch(points.row(point_rows[std::min<int64_t>(place + 1, count - 1)]), bytes);
      const double* const close = measurer.measure(point_rows[place], places, listed);
      bool is_right = true;
      for (int i = 0; i < listed; i++) is_right &= points.distance_within(close[i]) <= hoped[i].distance * grid.step();
      if (is_right) judge.decide(place, places, close, listed);
      return is_right;
    };

    int64_t balance = 4 * Hopes::kPoints;  // where most points are left, as in tight clusters, trying is a waste
    for (int64_t task; balance > 0 && tasks.next(task);)
      for (int64_t first = task * size, end = std::min(count, first + size); first < end; first += Hopes::kPoints) {
        const int rows = std::min<int64_t>(Hopes::kPoints, end - first);
        for (int lane = 0; lane < Hopes::kPoints; lane++) {
          if (lane + 1 < rows) points.factor(point_rows[first + lane + 1]);  // whose chain of sums overlaps with this row's work
          if (lane < rows) own.set(lane, points, point_rows[first + lane]);
          hopes->start(lane, lane < rows ? judge.reach(first + lane) / grid.step() : 0);
        }
        panel.fill(From{0}, rows);
        // The next panel's rows are fetched during the products.
        const int64_t lines = divide_up(bytes, 64), each = divide_up(Hopes::kPoints * lines, tiles * divide_up(grid.width(), 64));
        int64_t coming = first + rows, byte = 0;
        const int64_t stop = std::min(count, coming + Hopes::kPoints);
        const auto fetch = [&](int64_t) MEDOID_LAMBDA {
          if (coming == stop) return;
          const char* const row = reinterpret_cast<const char*>(points.row(point_rows[coming]));
          for (const int64_t last = std::min(bytes, byte + 64 * each); byte < last; byte += 64) __builtin_prefetch(row + byte, 0, 2);
          if (byte >= bytes) byte = 0, coming++;
        };
        each_tile(panel, strip, 0, sites, *hopes, [] {}, fetch);
        for (int lane = 0; lane < rows; lane++)
          balance += (finished[point_rows[first + lane]] = finish(lane, first + lane)) ? 1 : -1;
      }
  });
}

MEDOID_END
