// A narrower screen in front of the full one, for long vectors.
//
// Projecting on a few axes can only shorten a distance. Real embeddings keep most of theirs on a third of their
// axes, which is enough to rule out nearly every pick. Where it is not, nothing is projected.
#pragma once
#include "axes.h"
#include "screen.h"

MEDOID_BEGIN

class Sketch {
 public:
  // A sketch if a trial on some of the `open` points says that it will pay for the picks after the first `done`.
  template <class Judge>
  static std::unique_ptr<Sketch> if_worthwhile(const Gridded& points, const Rows& open, const Gridded& picks,
                                               int64_t done, const Judge& judge, int threads) {
    const int64_t ahead = picks.rows.size() - done, most_axes = std::min<int64_t>(points.width / 64 * 32, 512);
    const double pairs = double(open.size()) * ahead;
    if (points.width < kShortest || pairs < kTrialCost * most_axes || ahead < kTrialPicks) return nullptr;

    const auto some_points = [&](int64_t count) {
      return matrix_of(points, count, [&](int64_t i) { return open[i * open.size() / count]; });
    };
    const Matrix all_axes = main_axes(some_points(6 * most_axes), most_axes), columns = all_axes.transposed();
    const Matrix some_picks = matrix_of(picks, kTrialPicks, [&](int64_t i) { return done + i * ahead / kTrialPicks; });
    const Matrix x = multiply(some_points(kTrialPoints), columns), s = multiply(some_picks, columns);

    // The cost of each width, where that of the full screen is 1.
    const int64_t unit = Matrix::kPadding;
    std::vector<double> costs(most_axes / unit);
    for (int64_t i = 0; i < kTrialPoints; i++) {
      const int32_t place = open[i * open.size() / kTrialPoints];
      // Three errors: the point's, a pick's, and about one more from rounding both again.
      const double reach = judge.reach(place) / points.step + 3 * points.rows[place].error;
      std::vector<double> squares(kTrialPicks);
      for (size_t part = 0; part < costs.size(); part++) {
        int64_t hits = 0;
        for (int64_t j = 0; j < kTrialPicks; j++) {
          squares[j] += accumulate<false>(x.row(i) + part * unit, s.row(j) + part * unit, unit);
          hits += squares[j] < reach * reach;
        }
        const double share = double(part + 1) * unit / points.width;
        costs[part] += (std::min(share + kHitCost * hits / kTrialPicks, 1.0) +
                        kProjectionCost * share * points.width * (points.rows.size() + picks.rows.size()) / pairs) /
                       kTrialPoints;
      }
    }
    const auto best = std::min_element(costs.begin(), costs.end());
    if (*best > 0.9) return nullptr;
    Matrix axes((best - costs.begin() + 1) * unit, points.width);
    std::copy_n(all_axes.row(0), axes.values.size(), axes.row(0));
    return std::make_unique<Sketch>(points, picks, axes, stretch(axes), threads);
  }

  Sketch(const Gridded& points, const Gridded& picks, const Matrix& axes, double stretch, int threads)
      : wide_points_(points), wide_picks_(picks), points_(project(points, axes, stretch, threads)),
        strips_(project(picks, axes, stretch, threads)) {}

  // Screens those of the `open` points that few picks get past the sketch for, and returns the others.
  template <class MakeJudge>
  Rows screen_some(const Rows& open, int64_t first, int64_t last, int threads, MakeJudge make_judge) const {
    using Judge = decltype(make_judge());
    const int64_t tried = std::min(last - first, kCountedPicks / kTilePicks);
    Rows hits(points_.rows.size()), few, many;
    const auto counter = [&] { return Counter<Judge>{{}, make_judge(), hits}; };
    screen(points_, open, strips_, first, first + tried, threads, counter);
    const double saved = (1 - double(points_.width) / wide_points_.width) * tried * kTilePicks;
    for (int32_t place : open) (hits[place] * kHitCost < saved ? few : many).push_back(place);
    screen(points_, few, strips_, first, last, threads, [&] { return Filter<Judge>{*this, make_judge()}; });
    return many;
  }

 private:
  // Costs are in pairs of the full screen.
  static constexpr double kHitCost = 12, kProjectionCost = 5, kTrialCost = 1e6;
  static constexpr int64_t kShortest = 128, kTrialPoints = 64, kTrialPicks = 512, kCountedPicks = 256;

  template <class Judge>
  struct Counter : Visitor {
    Judge judge;
    Rows& hits;
    double reach(int32_t place) const { return judge.reach(place); }
    bool visit(int32_t place, int32_t, double) {
      hits[place]++;
      return false;
    }
  };

  // Passes a pair on to the judge only if the full codes allow it too.
  template <class Judge>
  struct Filter {
    const Sketch& sketch;
    Judge judge;
    MEDOID_INLINE double reach(int32_t place) const { return judge.reach(place); }
    MEDOID_INLINE void expect(int32_t pick) const { prefetch(sketch.wide_picks_.code(pick), sketch.wide_picks_.width); }

    MEDOID_INLINE double measure(int32_t place, int32_t pick) const {
      const Gridded &points = sketch.wide_points_, &picks = sketch.wide_picks_;
      const int8_t *x = points.code(place), *s = picks.code(pick);
      int32_t square = 0;
      for (int64_t i = 0; i < points.width; i++) {
        const int16_t difference = x[i] - s[i];
        square += difference * difference;
      }
      const double steps = reach(place) / points.step + points.rows[place].error + picks.rows[pick].error;
      return square <= steps * steps ? judge.measure(place, picks.rows[pick].index) : -kInfinity;
    }

    MEDOID_INLINE bool visit(int32_t place, int32_t pick, double close) {
      return close > -kInfinity && judge.visit(place, sketch.wide_picks_.rows[pick].index, close);
    }
  };

  const Gridded &wide_points_, &wide_picks_;
  const Gridded points_;
  const Strips strips_;
};

MEDOID_END
