// The exact pass: each point's nearest pick, and each pick's marginal gain in rank order.
//
// A point adds to the gain of every pick that is nearer than all before it: about ln k of them. The screen finds
// those picks, with a few more, and float64 decides. Grids, groups and threads change only the time.
#include <numeric>
#include <string_view>
#include <unordered_set>

#include "sketch.h"

MEDOID_BEGIN

enum class Score { kCosine, kRbf, kCoverage };

Rows all_rows(int64_t count) {
  Rows rows(count);
  std::iota(rows.begin(), rows.end(), 0);
  return rows;
}

template <class Stored>
struct Pass {
  const Vectors<Stored> points, picks;
  const Score kind;
  const double parameter;
  const double* weights;
  const bool in_turn;  // whether each pick raises the cover that the later ones must beat
  double* closeness;
  int32_t* nearest;
  std::vector<double> scores = std::vector<double>(points.count);
  std::vector<Sum> gains = std::vector<Sum>(picks.count);
  std::mutex gains_mutex{};

  static constexpr int64_t kFirstStop = 64;     // picks before points are first regrouped; then 4 times as many
  static constexpr double kTight = 0.4;         // of the grid's radius: a reach that a finer grid would serve better
  static constexpr double kBlurred = 0.08;      // of the grid's radius: a reach that the screen cannot see into
  static constexpr double kFar = 1.5;           // of the grid's radius: a place that a coarser grid would serve better
  static constexpr int64_t kSmallestGroup = 24;
  static constexpr int64_t kLargestGroup = 8192;
  static constexpr int64_t kEncodingCost = 1500;  // in screened pairs for each pick, with a margin

  MEDOID_INLINE double score(double close) const {
    if (kind == Score::kRbf) return exponential(parameter * close);
    return kind == Score::kCosine ? std::max(close, 0.0) : double(close >= parameter);
  }

  MEDOID_INLINE double reach(int32_t point) const {
    return closeness[point] >= (points.unit ? 1 : 0) ? -1 : points.distance_within(closeness[point]);
  }

  // Decides in float64 about each pair that passed the screen.
  struct Judge {
    Pass& pass;
    const Gridded& gridded;
    struct Step {
      int32_t pick;
      double gain;
    } steps[512];
    int waiting = 0;

    Judge(Pass& pass, const Gridded& gridded) : pass(pass), gridded(gridded) {}
    ~Judge() { flush(); }

    MEDOID_INLINE double reach(int32_t place) const { return pass.reach(gridded.rows[place].index); }

    MEDOID_INLINE void expect(int32_t pick) const { prefetch(pass.picks.row(pick), pass.picks.dim * sizeof(Stored)); }
    MEDOID_INLINE double measure(int32_t place, int32_t pick) const {
      return pass.points.closeness(gridded.rows[place].index, pass.picks, pick);
    }

    MEDOID_INLINE bool visit(int32_t place, int32_t pick, double close) {
      const int32_t point = gridded.rows[place].index;
      if (!(close > pass.closeness[point])) return false;
      const double rise = pass.score(close), before = pass.scores[point];
      if (rise > before) {
        if (waiting == std::size(steps)) flush();
        steps[waiting++] = {pick, (rise - before) * (pass.weights ? pass.weights[point] : 1)};
      }
      if (!pass.in_turn) return false;
      pass.closeness[point] = close;
      pass.nearest[point] = pick;
      pass.scores[point] = std::max(rise, before);
      return true;
    }

    void flush() {
      const std::lock_guard<std::mutex> lock(pass.gains_mutex);
      for (int i = 0; i < waiting; i++) pass.gains[steps[i].pick].add(steps[i].gain);
      waiting = 0;
    }
  };

  // Points that are all close to one pick, and the later picks that could be closer.
  struct Group {
    Rows places, picks;
    double reach;  // from that pick; negative once it has more picks than pays
    size_t most_picks;
  };

  struct Collector : Visitor {
    std::vector<Group>& groups;
    double reach(int32_t place) const { return groups[place].reach; }
    bool visit(int32_t place, int32_t pick, double) {
      Group& group = groups[place];
      group.picks.push_back(pick);
      if (group.picks.size() <= group.most_picks) return false;
      group.reach = -1;
      return true;
    }
  };

  void scan(const Rows& point_rows, const Rows& pick_rows, int threads) {
    if (point_rows.empty() || pick_rows.empty()) return;
    Rows nearby(pick_rows.begin(), pick_rows.begin() + std::min<size_t>(pick_rows.size(), 16));
    if (nearest[point_rows[0]] >= 0) nearby.push_back(nearest[point_rows[0]]);
    const Grid grid(points, point_rows, picks, nearby);
    const Gridded gridded = grid.encode(points, point_rows, threads);

    Rows open, far;
    for (size_t place = 0; place < point_rows.size(); place++)
      (gridded.rows[place].length * gridded.step > kFar * grid.radius() ? far : open).push_back(place);
    if (int64_t(far.size()) < kSmallestGroup || open.size() < far.size() / 4)
      open = all_rows(point_rows.size());
    else
      scan(rows_at(gridded, far), pick_rows, threads);

    const Gridded gridded_picks = grid.encode(picks, pick_rows, threads);
    const Strips strips(gridded_picks);
    const auto judge = [&] { return Judge(*this, gridded); };
    std::unique_ptr<Sketch> sketch;
    for (int64_t first = 0, last = kFirstStop / kTilePicks; first < strips.count; first = last, last *= 4) {
      if (2 * last > strips.count) last = strips.count;
      // Once, when reaches are near their final size but most of the work is still ahead.
      if (16 * first >= strips.count && 4 * first < strips.count)
        sketch = Sketch::if_worthwhile(gridded, open, gridded_picks, first * kTilePicks, judge(), threads);
      const Rows unsketched = sketch ? sketch->screen_some(open, first, last, threads, judge) : open;
      screen(gridded, unsketched, strips, first, last, threads, judge);
      if (last < strips.count) open = split_off(grid, gridded, open, strips, last, threads);
    }
  }

  // Finishes the points that crowd around one pick, each crowd on a grid of its own, and returns the others.
  // Without this, every pair inside a tight cluster would pass the screen.
  Rows split_off(const Grid& grid, const Gridded& gridded, const Rows& open, const Strips& strips, int64_t first,
                 int threads) {
    Rows rest, centres;
    std::vector<std::pair<std::pair<int32_t, bool>, int32_t>> tight;  // nearest pick, whether blurred; place
    for (int32_t place : open) {
      const int32_t point = gridded.rows[place].index;
      const double distance = reach(point);
      if (distance < 0) continue;
      if (nearest[point] >= 0 && distance < kTight * grid.radius())
        tight.push_back({{nearest[point], distance < kBlurred * grid.radius()}, place});
      else
        rest.push_back(place);
    }
    std::sort(tight.begin(), tight.end());
    const size_t loose = rest.size();

    std::vector<Group> groups;
    for (size_t i = 0; i < tight.size();) {
      Group group{};
      const auto key = tight[i].first;
      const auto [centre, blurred] = key;
      for (; i < tight.size() && tight[i].first == key && group.places.size() < kLargestGroup; i++) {
        group.places.push_back(tight[i].second);
        // A pick nearer to the point than the centre is lies within twice that distance of the centre.
        group.reach = std::max(group.reach, 2 * reach(gridded.rows[tight[i].second].index));
      }
      // Moving costs an encoding of each pick. Staying costs the screen or, in a blur, float64 for every pair.
      group.most_picks = blurred ? SIZE_MAX : group.places.size() * (strips.count - first) * kTilePicks / kEncodingCost;
      if (group.places.size() < kSmallestGroup || group.most_picks < kSmallestGroup) {
        rest.insert(rest.end(), group.places.begin(), group.places.end());
        continue;
      }
      centres.push_back(centre);
      groups.push_back(std::move(group));
    }
    screen(grid.encode(picks, centres, threads), all_rows(centres.size()), strips, first, strips.count, threads,
           [&] { return Collector{{}, groups}; });

    parallel(groups.size(), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        if (groups[task].reach >= 0) scan(rows_at(gridded, groups[task].places), distinct(groups[task].picks), 1);
    });
    for (const Group& group : groups)
      if (group.reach < 0) rest.insert(rest.end(), group.places.begin(), group.places.end());
    std::sort(rest.begin() + loose, rest.end());
    std::inplace_merge(rest.begin(), rest.begin() + loose, rest.end());
    return rest;
  }

  // A copy of an earlier pick ties with it, so it would pass every screen and never win.
  Rows distinct(const Rows& pick_rows) const {
    std::unordered_set<std::string_view> seen(pick_rows.size());
    Rows firsts;
    for (int32_t pick : pick_rows)
      if (seen.emplace(reinterpret_cast<const char*>(picks.row(pick)), picks.dim * sizeof(Stored)).second)
        firsts.push_back(pick);
    return firsts;
  }

  static Rows rows_at(const Gridded& gridded, Rows places) {
    for (int32_t& place : places) place = gridded.rows[place].index;
    return places;
  }
};

// `closeness` is each point's cover so far: a cosine, minus a squared distance, or minus infinity for none.
// If `in_turn`, it and `nearest` follow the picks; if not, every pick's gain is over that same cover.
// `weights` may be empty. `scores` gets each point's final score.
template <class Stored>
void cover(In<Stored, 2> points, In<Stored, 2> picks, In<double> weights, int kind, double parameter, bool in_turn,
           Out<double> closeness, Out<int32_t> nearest, Out<double> scores, Out<double> gains, int threads) {
  const size_t count = points.shape(0);
  require(points.shape(1) == picks.shape(1) && points.shape(1) >= 1 && points.shape(1) <= 4096, "wrong dimension");
  require(std::max(count, picks.shape(0)) < INT32_MAX - kTilePicks, "too many rows");
  require(weights.size() == 0 || weights.size() == count, "one weight for each point");
  require(closeness.size() == count && nearest.size() == count && scores.size() == count, "wrong output shape");
  require(gains.size() == picks.shape(0) && kind >= 0 && kind <= 2 && threads >= 1, "wrong arguments");
  const bool unit = Score(kind) != Score::kRbf;
  Pass<Stored> pass{{points, unit, threads}, {picks, unit, threads}, Score(kind), parameter,
                    weights.size() ? weights.data() : nullptr, in_turn, closeness.data(), nearest.data()};
  for (size_t point = 0; point < count; point++) {
    nearest(point) = -1;
    pass.scores[point] = pass.score(closeness(point));
  }
  pass.scan(all_rows(count), all_rows(picks.shape(0)), threads);
  std::copy(pass.scores.begin(), pass.scores.end(), scores.data());
  for (size_t pick = 0; pick < gains.size(); pick++) gains(pick) = pass.gains[pick].value();
}

MEDOID_END

MEDOID_BIND(module) { module.def("cover", cover<float>, ReleaseGil()).def("cover", cover<uint16_t>, ReleaseGil()); }
