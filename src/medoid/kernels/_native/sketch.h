// Narrower screens in front of the full one.
//
// Projecting on a few axes can only shorten a distance, and embeddings keep most of theirs on their main axes. The
// nearer a point is to its pick, the fewer axes rule out the others, so points of like reach are screened together.
// Where no width would pay, nothing is projected.
#pragma once
#include "axes.h"
#include "screen.h"

MEDOID_BEGIN

inline double hit_cost(int64_t width) { return slower_work() * (3000 + 15 * width); }

// Which widths would pay, judged by some points' distances to some picks on the first axes.
class Trial {
 public:
  static constexpr int64_t kPoints = 96, kPicks = 1024;

  Rows widths;           // rising; none if the full screen alone is better
  double longest_reach;  // that the widest serves, in steps
  double length;         // that most points stay within on the narrowest, in steps
  double whole_length;   // the same on the widest

  // Widths are multiples of `unit`, up to `full`. The pass has so many `points` and `picks` ahead.
  Trial(const Matrix& x, const Matrix& s, const std::vector<double>& reaches, int64_t unit, int64_t rungs, int64_t full,
        double points, double picks, int threads) {
    std::vector<std::vector<double>> costs(rungs, std::vector<double>(kPoints)), limits = costs;  // if the ladder ends there
    std::vector<double> firsts(kPoints);  // the rung that each point's tile would best start at
    parallel(kPoints, threads, [&](Tasks& tasks) {
      for (int64_t i; tasks.next(i);) {
        std::vector<double> squares(kPicks), passing;
        for (int64_t rung = 0; rung < rungs; rung++) {
          double passed = 0;
          for (int64_t j = 0; j < kPicks; j++) {
            const float *a = x.row(i) + rung * unit, *b = s.row(j) + rung * unit;
            float sums[8] = {};
            for (int64_t at = 0; at < unit; at += 8)
              MEDOID_PRAGMA(GCC unroll 1) for (int k = 0; k < 8; k++) sums[k] += (a[at + k] - b[at + k]) * (a[at + k] - b[at + k]);
            squares[j] += std::accumulate(sums, sums + 8, 0.f);
            passed += squares[j] < reaches[i] * reaches[i] ? 1.0 / kPicks : 0;
          }
          passing.push_back(passed);
          double spent = (rung + 1) * unit;
          firsts[i] = rung;
          for (int64_t first = 0; first < rung; first++)
            if (const double cost = (first + 1) * unit + passing[first] * check_cost((rung + 1) * unit); cost < spent)
              spent = cost, firsts[i] = first;
          // More will pass than that, early in the pass.
          costs[rung][i] = std::min<double>(spent + 3 * passed * hit_cost(full), full);
          limits[rung][i] = std::sqrt(quantile(squares, (full - spent) / hit_cost(full)));
        }
      }
    });

    const int64_t lowest = quantile(firsts, 0.125);
    int64_t highest = -1;
    double least = kMostCost * full;
    for (int64_t top = lowest; top < rungs; top++) {
      const double cost = overhead((top + 1) * unit, full, points, picks, threads) +
                          std::accumulate(costs[top].begin(), costs[top].end(), 0.0) / kPoints;
      if (cost < least) least = cost, highest = top;
    }
    if (highest < 0) return;
    // The first rung sets the step, and a very narrow one would leave the last with a coarse one.
    for (int64_t rung = std::max(lowest, highest / 9); rung <= highest; rung++) widths.push_back((rung + 1) * unit);
    const auto length_on = [&](int64_t width) {
      std::vector<double> lengths;
      for (int64_t i = 0; i < kPoints; i++) lengths.push_back(std::sqrt(accumulate<true>(x.row(i), x.row(i), width)));
      return quantile(lengths, 0.9);
    };
    length = length_on(widths[0]), whole_length = length_on(widths.back());
    longest_reach = quantile(limits[highest], 0.75);
  }

  // For each pair: projecting, and setting up each stage, during which other threads wait.
  static double overhead(int64_t width, int64_t full, double points, double picks, int threads) {
    const double projecting = std::max(slower_work(), 1.0) * kProjectionCost * width * full;  // its products are slower too
    return (slower_work() * kRowCost * threads + projecting) * (1 / points + 1 / picks);
  }

 private:
  static constexpr double kProjectionCost = 2.5, kRowCost = 2e5, kMostCost = 0.9;
};

class Sketch {
 public:
  // A sketch for the picks from `first` on, if a trial says that it will pay. The trial finishes some `open` points.
  template <class Stored, class MakeJudge>
  static std::unique_ptr<Sketch> if_worthwhile(const In<float, 2>& columns, const Source<Stored>& points, Rows& open,
                                               const Source<Stored>& picks, int64_t first, int threads,
                                               MakeJudge make_judge) {
    const int64_t last = picks.gridded.count(), ahead = last - first, full = points.gridded.width;
    const int64_t unit = has_amx() ? 4 * kAmxWords : std::max<int64_t>(full / 192, 1) * 8, rungs = columns.shape(1) / unit;
    if (!rungs || unit >= full || std::min<int64_t>(ahead, open.size()) < Trial::kPicks) return nullptr;
    if (double(open.size()) * ahead < kTrialPairs * rungs * unit) return nullptr;
    if (Trial::overhead(unit, full, open.size(), ahead, threads) > 0.8 * full) return nullptr;

    const Rows tried = spread(open, Trial::kPoints), later = rows_between(first, last);
    std::vector<double> reaches;  // early on, when far points cost most, and with about the errors of two narrow codes
    screen(points.gridded, tried, picks.gridded, first, first + ahead / 6, threads, make_judge);
    for (int32_t place : tried)
      reaches.push_back(make_judge().reach(place) / points.gridded.step + 3. * kBox / 127 * points.gridded.errors[place]);
    screen(points.gridded, tried, picks.gridded, first + ahead / 6, last, threads, make_judge);
    Rows others;
    std::set_difference(open.begin(), open.end(), tried.begin(), tried.end(), std::back_inserter(others));
    open = std::move(others);

    const Axes all_axes(columns, rungs * unit, 1);
    const Trial trial(points.project(all_axes, tried), picks.project(all_axes, spread(later, Trial::kPicks)), reaches,
                      unit, rungs, full, open.size(), ahead, threads);
    if (trial.widths.empty()) return nullptr;
    const Axes axes(columns, trial.widths.back(), trial.widths[0]);
    const int box = pairing_pays() ? kSmallBox : kBox;
    const float coarser = std::max(step_for(trial.length, trial.widths[0], box, 2.4), 0.1);
    Rungs narrow_picks = picks.ladder(axes, later, trial.widths, coarser, box, threads);
    narrow_picks.is_short = trial.whole_length / coarser < kShortLength;
    return std::make_unique<Sketch>(points.gridded, points.ladder(axes, open, trial.widths, coarser, box, threads),
                                    picks.gridded, std::move(narrow_picks), trial.longest_reach);
  }

  Sketch(const Rungs& points, Rungs narrow_points, const Rungs& picks, Rungs narrow_picks, double longest_reach)
      : points_(points), picks_(picks), narrow_points_(std::move(narrow_points)), narrow_picks_(std::move(narrow_picks)),
        pick_error_(*std::max_element(picks.errors.begin(), picks.errors.end())),
        states_(points.count(), {0, 0, int32_t(std::min(longest_reach * longest_reach, 0x1p30))}) {}

  // Screens the `open` points against the picks from `first` up to `last`. A judge may see a pair twice.
  template <class MakeJudge>
  void screen_all(const Rows& open, int64_t first, int64_t last, int threads, MakeJudge make_judge) {
    using Judge = decltype(make_judge());
    const auto judge = make_judge();
    for (int64_t stop; first < last; first = stop) {
      stop = 9 * first > 4 * last ? last : 2 * first;
      Rows narrow, full;
      for (int32_t place : open) {
        State& state = states_[place];
        state.limit = limit_for(place, judge.reach(place));
        state.misses = 0;
        if (state.limit >= 0) (state.limit < state.too_far ? narrow : full).push_back(place);
      }
      const int32_t most = kSlack + (stop - first) * points_.width / hit_cost(points_.width);
      screen(narrow_points_, narrow, narrow_picks_, first, stop, threads,
             [&] { return Filter<Judge>{*this, most, make_judge()}; });
      // A point with too many misses starts its stage again, and comes back only once it is nearer to a pick.
      for (int32_t place : narrow)
        if (State& state = states_[place]; state.misses > most) state.too_far = state.limit, full.push_back(place);
      screen(points_, full, picks_, first, stop, threads, make_judge);
    }
  }

 private:
  static constexpr double kTrialPairs = 1e6;  // for each axis: the least work that is worth a trial
  static constexpr double kShortLength = 300;  // in steps: two such codes at right angles fill two thirds of 16 bits
  static constexpr int64_t kSlack = 8;        // misses that are put down to chance

  struct State {
    int32_t limit;    // the largest squared distance between full codes that may be within reach
    int32_t misses;   // picks that passed the narrow screen and not the full one
    int32_t too_far;  // the limit from which only the full screen serves
  };

  MEDOID_INLINE int32_t limit_for(int32_t place, double reach) const {
    const double steps = reach * per_step_ + points_.errors[place] + pick_error_;
    return reach < 0 ? -1 : int32_t(std::min(steps * steps, 0x1p30)) + 1;
  }

  // Passes a pair on to the judge only if the full codes allow it too, and gives up on a point with many misses.
  template <class Judge>
  struct Filter {
    Sketch& sketch;
    const int32_t most_misses;
    Judge judge;

    MEDOID_INLINE double reach(int32_t place) const {
      State& state = sketch.states_[place];
      if (state.misses > most_misses) return -1;
      const double reach = judge.reach(place);
      state.limit = sketch.limit_for(place, reach);
      return reach;
    }

    MEDOID_INLINE void foresee(int32_t place, int32_t pick) const {
      __builtin_prefetch(sketch.points_.code(place));
      __builtin_prefetch(sketch.picks_.code(pick));
    }

    __attribute__((noinline)) Hit* sift(const int32_t* places, Hit* hits, Hit* end) const {
      const Rungs &points = sketch.points_, &picks = sketch.picks_;
      State* states = sketch.states_.data();
      const int64_t count = end - hits;
      const int8_t *point_codes = points.code(0), *pick_codes = picks.code(0);
      const int64_t stride = points.stride;
      Hit* kept = hits;
      for (int64_t next = 0; next < count; next += kLanes) {
        const unsigned near = near_pairs<kBox == kSmallBox ? Form::kSmallGaps : Form::kGaps>(stride, [&](int i) MEDOID_LAMBDA {
          const Hit hit = hits[std::min(next + i, count - 1)];
          const int32_t place = places[hit.lane];
          return Pair{point_codes + place * stride, pick_codes + hit.pick * stride, ~states[place].limit};
        });
        for (int64_t i = next; i < std::min(next + kLanes, count); i++) {
          const bool is_near = near >> (i - next) & 1;
          int32_t& misses = states[places[hits[i].lane]].misses;
          *kept = hits[i];
          // The miss that is one too many goes on too, so that the point's bar is looked at.
          kept += is_near | (misses == most_misses);
          misses += !is_near;
        }
      }
      return kept;
    }

    MEDOID_INLINE int visit(const int32_t* places, const Hit* hits, int count, int32_t* changed) {
      judge.visit(places, hits, count, changed);
      for (int i = 0; i < count; i++) changed[i] = hits[i].lane;
      return count;
    }
  };

  const Rungs &points_, &picks_;
  const Rungs narrow_points_, narrow_picks_;
  const double pick_error_, per_step_ = 1 / points_.step;
  std::vector<State> states_;
};

MEDOID_END
