// The exact pass: each point's nearest pick, and each pick's marginal gain in rank order.
//
// A point adds to the gain of every pick that is nearer than all before it: about ln k of them. The screen finds
// those picks, with a few more, and float64 decides. Grids, groups and threads change only the time.
#include <string_view>
#include <tuple>
#include <unordered_set>

#include "opening.h"
#include "sketch.h"

MEDOID_BEGIN

template <class Stored>
struct Pass {
  const Vectors<Stored> points, picks;
  const In<float, 2>& axes;
  const Score kind;
  const double parameter;
  const double* weights;
  const bool in_turn;  // whether each pick raises the cover that the later ones must beat
  double* closeness;
  int32_t* nearest;
  double* scores;
  int64_t* log;  // of the records: see `cover`
  const int64_t log_size;
  int64_t records = 0;
  std::vector<Sum> gains = std::vector<Sum>(picks.count);
  std::vector<uint8_t> opened = std::vector<uint8_t>(points.count);  // past kSketchFrom picks, and in no stage yet
  std::mutex gains_mutex{};

  static constexpr size_t kFewPicks = 8;        // that float64 decides faster than the points are put on a grid
  static constexpr size_t kFewPairs = 512;      // the same, than a grid is fitted
  static constexpr size_t kMostOpened = 2048;   // picks. If there are more, the opening takes kSketchFrom
  static constexpr int64_t kFirstStop = 64;     // picks before points are first regrouped; then 4 times as many
  static constexpr int64_t kSketchFrom = 256;   // picks after which reaches are short enough for fewer axes
  static constexpr double kTight = 0.4;         // of the grid's radius: a reach that a finer grid would serve better
  static constexpr double kBlurred = 0.08;      // of the grid's radius: a reach that the screen cannot see into
  static constexpr double kFar = 1.5;           // of the grid's radius: a place that a coarser grid would serve better
  static constexpr int64_t kSmallestGroup = 24;
  static constexpr int64_t kLargestGroup = 8192;
  static constexpr size_t kSharedPairs = 1 << 22;  // from which the threads share one group's points
  static constexpr int64_t kEncodingCost = 1500;  // in screened pairs for each pick, with a margin

  MEDOID_INLINE double score(double close) const { return score_of(close, kind, parameter); }

  MEDOID_INLINE double reach(int32_t point) const {
    return closeness[point] >= (points.unit ? 1 : 0) ? -1 : points.distance_within(closeness[point]);
  }

  // Decides in float64 about each pair that passed the screen.
  struct Judge : Visitor {
    Pass& pass;
    const int32_t *points, *picks;  // the row at each place
    struct Step {
      int32_t pick, point;
      double gain;
    } steps[2 * kHitsAtOnce];
    int waiting = 0;

    Judge(Pass& pass, const Rows& points, const Rows& picks) : pass(pass), points(points.data()), picks(picks.data()) {}
    ~Judge() { flush(); }

    MEDOID_INLINE double reach(int32_t place) const { return pass.reach(points[place]); }

    MEDOID_INLINE void expect(int32_t place, int32_t pick) const {
      prefetch(pass.points.row(points[place]), pass.points.dim * sizeof(Stored));
      prefetch(pass.picks.row(picks[pick]), pass.picks.dim * sizeof(Stored));
    }

    // In two loops, so that no decision waits for a long chain of arithmetic.
    __attribute__((noinline)) int visit(const int32_t* places, const Hit* hits, int count, int32_t* changed) {
      Doubles measured[kHitsAtOnce / kDoubleLanes];
      for (int i = 0; i < std::min(count, kDoubleLanes); i++) expect(places[hits[i].lane], hits[i].pick);
      for (int first = 0; first < count; first += kDoubleLanes)
        measured[first / kDoubleLanes] = pass.points.closeness(pass.picks, [&](int i) MEDOID_LAMBDA {
          const Hit hit = hits[std::min(first + i, count - 1)], later = hits[std::min(first + i + kDoubleLanes, count - 1)];
          expect(places[later.lane], later.pick);
          return std::pair(points[places[hit.lane]], picks[hit.pick]);
        });
      int changes = 0;
      settle(
          reinterpret_cast<const double*>(measured), count,
          [&](int i) MEDOID_LAMBDA { return std::pair(points[places[hits[i].lane]], picks[hits[i].pick]); },
          [&](int i, bool nearer) MEDOID_LAMBDA { changed[changes] = hits[i].lane, changes += nearer; });
      return changes;
    }

    MEDOID_INLINE void decide(int32_t place, const int32_t* pick_places, const double* measured, int count) {
      const int32_t point = points[place];
      settle(measured, count, [&](int i) MEDOID_LAMBDA { return std::pair(point, picks[pick_places[i]]); }, [](int, bool) {});
    }

    template <class Pair, class Note>
    MEDOID_INLINE void settle(const double* measured, int count, Pair pair, Note note) {
      if (waiting + count > int(std::size(steps))) flush();
      int waits = waiting;
      // Copies, since the compiler cannot tell that no store changes them.
      const auto [closeness, scores, nearest, weights, in_turn] =
          std::tuple(pass.closeness, pass.scores, pass.nearest, pass.weights, pass.in_turn);
      const bool logs = pass.log_size > 0;
      for (int i = 0; i < count; i++) {
        const auto [point, pick] = pair(i);
        const double close = measured[i], best = closeness[point];
        const bool nearer = close > best;
        if (pass.kind == Score::kRbf && !nearer) continue;  // only its score costs more than a branch
        const double rise = pass.score(close), before = scores[point];
        steps[waits] = {pick, point, std::max(rise - before, 0.0) * (weights ? weights[point] : 1)};
        waits += nearer & ((rise > before) | logs);
        if (!in_turn) continue;
        closeness[point] = std::max(best, close);
        nearest[point] ^= (nearest[point] ^ pick) & -int32_t(nearer);
        scores[point] = std::max(rise * nearer, before);
        note(i, nearer);
      }
      waiting = waits;
    }

    void flush() {
      const std::lock_guard<std::mutex> lock(pass.gains_mutex);
      for (int i = 0; i < waiting; i++) pass.gains[steps[i].pick].add(steps[i].gain);
      if ((pass.records += waiting) <= pass.log_size)
        for (int i = 0; i < waiting; i++) pass.log[pass.records - waiting + i] = int64_t{steps[i].point} << 32 | steps[i].pick;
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
    const Rows& picks;
    double reach(int32_t place) const { return groups[place].reach; }
    int visit(const int32_t* places, const Hit* hits, int count, int32_t* changed) {
      int changes = 0;
      for (const Hit* hit = hits; hit < hits + count; hit++) {
        Group& group = groups[places[hit->lane]];
        group.picks.push_back(picks[hit->pick]);
        if (group.picks.size() > group.most_picks) group.reach = -1, changed[changes++] = hit->lane;
      }
      return changes;
    }
  };

  void judge_all(const Rows& point_rows, const Rows& pick_rows, int threads) {
    constexpr int32_t kRows = kFewPairs / kFewPicks;
    parallel(divide_up(point_rows.size(), kRows), threads, [&](Tasks& tasks) {
      Judge judge(*this, point_rows, pick_rows);
      for (int64_t task; tasks.next(task);) {
        const int32_t first = task * kRows, count = std::min<int64_t>(kRows, point_rows.size() - first);
        int32_t places[kRows], changed[kFewPairs], pairs = 0;
        Hit hits[kFewPairs];
        std::iota(places, places + count, first);
        for (int32_t lane = 0; lane < count; lane++) points.factor(point_rows[first + lane]);
        for (int32_t pick = 0; pick < int32_t(pick_rows.size()); pick++)
          for (int32_t lane = 0; lane < count; lane++) hits[pairs++] = {lane, pick};
        judge.visit(places, hits, pairs, changed);
      }
    });
  }

  Grid grid_for(const Rows& point_rows, const Rows& pick_rows) const {
    Rows nearby(pick_rows.begin(), pick_rows.begin() + std::min<size_t>(pick_rows.size(), 16));
    if (nearest[point_rows[0]] >= 0) nearby.push_back(nearest[point_rows[0]]);
    return Grid(points, point_rows, picks, nearby);
  }

  void scan(Rows point_rows, const Rows& pick_rows, int threads) {
    if (measuring_all_pays(point_rows.size(), pick_rows.size(), points.dim))
      return measure_all(points, point_rows, Widened(picks, pick_rows), threads, [&] { return Judge(*this, point_rows, pick_rows); });
    const Rows first(pick_rows.begin(), pick_rows.size() <= kMostOpened ? pick_rows.end() : pick_rows.begin() + kSketchFrom);
    if (first.size() > kFewPicks && opening_pays(point_rows.size(), first.size(), points.dim)) {
      open_with(grid_for(point_rows, first), points, point_rows, picks, first, in_turn, opened.data(), threads,
                [&] { return Judge(*this, point_rows, first); });
      if (first.size() == pick_rows.size())
        point_rows.erase(std::remove_if(point_rows.begin(), point_rows.end(), [&](int32_t point) { return opened[point]; }), point_rows.end());
    }
    scan_in_stages(point_rows, pick_rows, threads);
  }

  void scan_in_stages(Rows point_rows, const Rows& pick_rows, int threads) {
    if (pick_rows.size() <= kFewPicks || point_rows.size() * pick_rows.size() <= kFewPairs)
      return judge_all(point_rows, pick_rows, threads);
    while (!point_rows.empty()) point_rows = scan_on_one_grid(point_rows, pick_rows, threads);
  }

  // Returns the points that it leaves for another grid.
  Rows scan_on_one_grid(const Rows& point_rows, const Rows& pick_rows, int threads) {
    const Grid grid = grid_for(point_rows, pick_rows);
    const Gridded gridded = grid.encode(points, point_rows, threads);

    Rows open, far;
    for (size_t place = 0; place < point_rows.size(); place++)
      (gridded.lengths[place] * gridded.step > kFar * grid.radius() ? far : open).push_back(place);
    if (int64_t(far.size()) < kSmallestGroup || open.size() < far.size() / 16)
      open = rows_between(0, point_rows.size()), far.clear();
    const auto first_waiting = std::stable_partition(open.begin(), open.end(), [&](int32_t place) { return !opened[point_rows[place]]; });
    Rows waiting(first_waiting, open.end());
    open.erase(first_waiting, open.end());
    for (int32_t place : waiting) opened[point_rows[place]] = false;

    const Gridded gridded_picks = grid.encode(picks, pick_rows, threads);
    const int64_t count = pick_rows.size();
    const auto judge = [&] { return Judge(*this, point_rows, pick_rows); };
    std::unique_ptr<Sketch> sketch;
    for (int64_t first = 0, last = kFirstStop; first < count && open.size() + waiting.size(); first = last, last *= 4) {
      if (2 * last > count) last = count;
      if (first == kSketchFrom && in_turn)
        sketch = Sketch::if_worthwhile<Stored>(axes, {grid, points, gridded}, open, {grid, picks, gridded_picks}, first,
                                               threads, judge);
      if (sketch)
        sketch->screen_all(open, first, last, threads, judge);
      else
        screen(gridded, open, gridded_picks, first, last, threads, judge);
      if (last == kSketchFrom) {
        const auto joined = open.insert(open.end(), waiting.begin(), waiting.end());
        std::inplace_merge(open.begin(), joined, open.end());
        waiting.clear();
      }
      if (last < count) open = split_off(grid, gridded, open, gridded_picks, last, threads);
    }
    return rows_at(gridded, far);
  }

  // A point meets only the picks that have its number. No group's number reaches the count of picks.
  void scan_groups(const int32_t* point_group, const int32_t* pick_group, int threads) {
    std::vector<Rows> point_rows(picks.count), pick_rows(picks.count);
    for (int32_t pick = 0; pick < picks.count; pick++) pick_rows.at(pick_group[pick]).push_back(pick);
    for (int32_t point = 0; point < points.count; point++)
      if (size_t(point_group[point]) < point_rows.size()) point_rows[point_group[point]].push_back(point);
    Rows small;
    for (int32_t group = 0; group < picks.count; group++)
      if (point_rows[group].size() * pick_rows[group].size() > kSharedPairs)
        scan(point_rows[group], pick_rows[group], threads);
      else if (!point_rows[group].empty() && !pick_rows[group].empty())
        small.push_back(group);
    parallel(small.size(), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);) scan(point_rows[small[task]], pick_rows[small[task]], 1);
    });
  }

  // Finishes the points that crowd around one pick, each crowd on a grid of its own, and returns the others.
  // Without this, every pair inside a tight cluster would pass the screen.
  Rows split_off(const Grid& grid, const Gridded& gridded, const Rows& open, const Gridded& later,
                 int64_t first, int threads) {
    Rows rest, centres;
    std::vector<std::pair<std::pair<int32_t, bool>, int32_t>> tight;  // nearest pick, whether blurred; place
    for (int32_t place : open) {
      const int32_t point = gridded.index[place];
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
        group.reach = std::max(group.reach, 2 * reach(gridded.index[tight[i].second]));
      }
      // Moving costs an encoding of each pick. Staying costs the screen or, in a blur, float64 for every pair.
      group.most_picks = blurred ? SIZE_MAX : group.places.size() * (later.count() - first) / kEncodingCost;
      if (group.places.size() < kSmallestGroup || group.most_picks < kSmallestGroup) {
        rest.insert(rest.end(), group.places.begin(), group.places.end());
        continue;
      }
      centres.push_back(centre);
      groups.push_back(std::move(group));
    }
    screen(grid.encode(picks, centres, threads), rows_between(0, centres.size()), later, first, later.count(), threads,
           [&] { return Collector{{}, groups, later.index}; });

    parallel(groups.size(), threads, [&](Tasks& tasks) {
      for (int64_t task; tasks.next(task);)
        if (groups[task].reach >= 0) scan_in_stages(rows_at(gridded, groups[task].places), distinct(groups[task].picks), 1);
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
    for (int32_t& place : places) place = gridded.index[place];
    return places;
  }
};

// `closeness` is each point's cover so far: a cosine, minus a squared distance, or minus infinity for none.
// If `in_turn`, it and `nearest` follow the picks; if not, every pick's gain is over that same cover.
// The columns of `axes` are finite, and best the data's main axes. They and `weights` may be empty.
// So may both lists of groups. If not, a point meets only the picks of its group.
// `scores` gets each point's final score.
// Unless `log` is empty, it gets every record in any order, as a point times 2^32 plus a pick, and their number is
// returned. If that is more than fit, it lacks some.
template <class Stored>
int64_t cover(In<Stored, 2> points, In<Stored, 2> picks, In<float, 2> axes, In<double> weights,
           In<int32_t> point_group, In<int32_t> pick_group, int kind, double parameter, bool in_turn,
           Out<double> closeness, Out<int32_t> nearest, Out<double> scores, Out<uint64_t, 2> gains, Out<int64_t> log,
           int threads) {
  const size_t count = points.shape(0);
  require(points.shape(1) == picks.shape(1) && points.shape(1) >= 1 && points.shape(1) <= 4096, "wrong dimension");
  require(std::max(count, picks.shape(0)) < INT32_MAX - kTilePicks, "too many rows");
  require(axes.shape(0) == points.shape(1), "one row of the axes for each dimension");
  require(weights.size() == 0 || weights.size() == count, "one weight for each point");
  require(closeness.size() == count && nearest.size() == count && scores.size() == count, "wrong output shape");
  require(gains.shape(0) == picks.shape(0) && gains.shape(1) == 1 + Sum::kDigits, "wrong room for gains");
  require(kind >= 0 && kind <= 2 && threads >= 1, "wrong arguments");
  require(!pick_group.size() || (pick_group.size() == picks.shape(0) && point_group.size() == count), "wrong groups");
  const bool unit = Score(kind) != Score::kRbf;
  Pass<Stored> pass{{points, unit}, {picks, unit, threads}, axes, Score(kind), parameter,
                    weights.size() ? weights.data() : nullptr, in_turn, closeness.data(), nearest.data(), scores.data(),
                    log.data(), int64_t(log.size())};
  for (size_t point = 0; point < count; point++) {
    nearest(point) = -1;
    pass.scores[point] = pass.score(closeness(point));
  }
  if (pick_group.size())
    pass.scan_groups(point_group.data(), pick_group.data(), threads);
  else
    pass.scan(rows_between(0, count), rows_between(0, picks.shape(0)), threads);
  for (size_t pick = 0; pick < picks.shape(0); pick++) pass.gains[pick].write(&gains(pick, 0));
  return pass.records;
}

template <class Stored>
void cosines(In<Stored, 2> first, In<Stored, 2> second, In<int64_t> first_rows, In<int64_t> second_rows, Out<double> out,
             int threads) {
  constexpr int64_t kPairs = 4096;
  const int64_t count = out.size();
  require(first.shape(1) == second.shape(1) && first_rows.size() == out.size() && second_rows.size() == out.size(), "wrong shape");
  require(within(first_rows.data(), count, 0, first.shape(0)) && within(second_rows.data(), count, 0, second.shape(0)), "no such row");
  const Vectors<Stored> a(first, true, threads), b(second, true, threads);
  parallel(divide_up(count, kPairs), threads, [&](Tasks& tasks) {
    for (int64_t task; tasks.next(task);)
      for (int64_t next = task * kPairs; next < std::min(count, (task + 1) * kPairs); next += kDoubleLanes) {
        const Doubles found = a.closeness(b, [&](int i) MEDOID_LAMBDA {
          const int64_t pair = std::min(next + i, count - 1);
          return std::pair(first_rows(pair), second_rows(pair));
        });
        for (int i = 0; i < std::min<int64_t>(kDoubleLanes, count - next); i++) out(next + i) = found[i];
      }
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("cover", cover<float>, ReleaseGil()).def("cover", cover<uint16_t>, ReleaseGil());
  module.def("cosines", cosines<float>, ReleaseGil()).def("cosines", cosines<uint16_t>, ReleaseGil());
}
