// A few picks for each of many groups, in one call. A group's rows are its demand, and the first of them, or all,
// its sites: those that can be picked.
//
// A tiny group gets plain greedy. In a larger one, greedy on random rows gives a start. Then each pick makes way
// for a better row near its cell's centre, and a sweep of all rows looks for any that the picks leave much to gain.
// Sums run down a lane in the order of the rows, so every instruction set gives the same picks.
#include <iterator>

#include "scan.h"

MEDOID_BEGIN

using Rows = std::vector<int32_t>;
using Losses = std::vector<float>;
using Sums = std::vector<double>;

// A size that grows with the picks. journal/quotas-and-targets.md has what each of these buys.
struct Size {
  int64_t least, per_pick;
  int64_t operator()(int64_t k) const { return std::max(least, per_pick * k); }
};
constexpr Size kSample{16384, 512};  // the rows on which picks are compared; all, if that is at most twice as many
constexpr Size kStartRows{2048, 64}, kStartSites{1024, 32};
constexpr int64_t kStarts = 3, kStartPicks = 48;  // few picks get stuck most easily, and can afford several starts
constexpr int kLloydRounds = 8, kRecentrings = 4, kSweeps = 3;
constexpr double kSettled = 0.9;  // of the loss before a sweep
constexpr int64_t kNear = 31, kNewcomers = 32;  // with the pick itself they fill whole blocks

// The objectives of objectives.py.
struct Loss {
  enum Kind { kCosine, kRbf, kCoverage } kind;
  float parameter;  // gamma, or the reach

  template <class Number>
  MEDOID_INLINE Number operator()(Number distance) const {
    const Number zero{}, one = zero + 1;
    distance = distance > zero ? distance : zero;
    if (kind == kCosine) return distance < 2 ? distance * 0.5f : one;
    if (kind == kCoverage) return distance < parameter ? zero : one;
    const Number power = distance * parameter, small = power * (1.0f / 64);
    Number loss = small * (1.0f / 6);
    MEDOID_UNROLL for (int term = 5; term; term--) loss = (1 - loss) * small * (1.0f / term);
    MEDOID_UNROLL for (int halving = 0; halving < 6; halving++) loss *= 2 - loss;
    return power < 17.5f ? loss : one;
  }
};

// Copies of some rows, side by side.
template <class Code>
struct Gathered {
  std::vector<Code> values;
  std::vector<float> scale, norm;
  int64_t width;

  Gathered(const Codes<Code>& from, const Rows& rows) : values(rows.size() * from.width), width(from.width) {
    for (size_t i = 0; i < rows.size(); i++) {
      std::copy_n(from.row(rows[i]), width, &values[i * width]);
      scale.push_back(from.scale[rows[i]]), norm.push_back(from.norm[rows[i]]);
    }
  }
  Codes<Code> codes() const { return {values.data(), scale.data(), norm.data(), int64_t(scale.size()), width}; }

  void set(int64_t row, const double* sum, double weight) {
    Code* to = &values[row * width];
    double peak = 0;
    for (int64_t i = 0; i < width; i++) peak = std::max(peak, std::abs(sum[i]));
    int32_t square = 0;
    for (int64_t i = 0; i < width; i++) {
      to[i] = kQuantised<Code> ? std::rint(peak ? sum[i] / peak * 127 : 0) : sum[i] / weight;
      if constexpr (kQuantised<Code>) square += to[i] * to[i];
    }
    scale[row] = peak / weight / 127, norm[row] = float(square) * (scale[row] * scale[row]);
  }
};

// Rows of demand. The weights and losses are padded to whole strips, with no weight.
template <class Code>
struct Demand {
  Rows numbers;
  Gathered<Code> rows;
  Losses weight, opening;
  size_t size() const { return numbers.size(); }
};

// For each site: the weighted loss that would be left if it were picked. Here the sites are in the lanes.
struct Left {
  const Loss loss;
  const float *weight, *before;
  double* out;
  double sums[kPanel];

  Left(int64_t, Loss loss, const float* weight, const float* before, double* out)
      : loss(loss), weight(weight), before(before), out(out) {}
  void start(int64_t, int) { std::fill_n(sums, kPanel, 0); }
  MEDOID_INLINE void see(int first, int32_t row, const Floats (&distance)[kStrip][2]) {
    // Float32 adds only four rows, which is the shortest strip.
    MEDOID_UNROLL for (int half = 0; half < 2; half++)
      MEDOID_UNROLL for (int four = 0; four < kStrip; four += 4) {
        Floats sum{};
        MEDOID_UNROLL for (int i = four; i < four + 4; i++)
          sum += lesser(loss(distance[i][half]), splat(before[row + i])) * weight[row + i];
        typedef double Wide __attribute__((vector_size(8 * kLanes), aligned(8)));
        *reinterpret_cast<Wide*>(sums + first + half * kLanes) += __builtin_convertvector(sum, Wide);
      }
  }
  void finish(int64_t site, int count) { std::copy_n(sums, count, out + site); }
};

template <class Code>
class Group {
 public:
  Group(const Codes<Code>& rows, int64_t sites, const float* weight, const float* opening, Loss loss, int64_t k,
        double phase)
      : rows_(rows), sites_(rows.values, rows.scale, rows.norm, sites, rows.width), weight_(weight), opening_(opening),
        loss_(loss), k_(k), phase_(phase), stake_(rows.rows) {
    for (int64_t row = 0; row < rows.rows; row++) stake_[row] = double(weight[row]) * opening[row];
    live_ = std::count_if(stake_.begin(), stake_.end(), [](double stake) { return stake > 0; });
  }

  struct Found {
    Rows picks;
    double left;  // about the weighted loss after them
  };

  Found plain_greedy() { return found(spread(sites_.rows), draw(live_)); }

  // No picks if they earn so little that a hub could hide from the sample, or if sweeps keep finding hubs.
  Found search(double rows_per_hub) {
    favour_unserved();
    const int64_t size = kSample(k_);
    const Demand<Code> sample = draw(live_ > 2 * size ? size : live_), few = draw(kStartRows(k_));
    Rows picks;
    double least = kInfinity;
    for (int start = 0; start < (k_ > 1 ? std::clamp<int64_t>(kStartPicks / k_, 1, kStarts) : 1); start++) {
      Rows tried = greedy(start_sites(), few);
      if (const double left = recentre(tried, sample); left < least) least = left, picks = tried;
    }
    const double whole = total(sample, sample.opening);
    for (int sweeps = 0; sweeps < kSweeps; sweeps++) {
      const double needed = least < whole ? rows_per_hub * k_ * whole / (whole - least) : kInfinity;
      if (needed > size && live_ > size) break;
      const Rows newcomers = sweep(picks, draw(std::min<double>(needed, size)));
      // If no row would add more than an average pick gains, no k rows gain twice as much as these.
      const Sums left = left_by(newcomers, sample, served(picks, sample));
      const bool is_sure = (least - *std::min_element(left.begin(), left.end())) * k_ <= whole - least;
      const double before = least;
      for (int round = 0; round < kRecentrings; round++) {
        const double last = least;
        if ((least = recentre(picks, sample, round ? Rows() : newcomers)) >= last) break;
      }
      // A sweep that gained much found what the start had missed, and there may be more.
      if (least >= before || (is_sure && least > kSettled * before)) return found(picks, sample);
    }
    return {{}, least};
  }

 private:
  Found found(const Rows& sites, const Demand<Code>& demand) const {
    const Rows picks = greedy(sites, demand);
    return {picks, total(demand, served(picks, demand))};
  }

  double next_phase() { return phase_ += 0.6180339887498949, phase_ -= std::floor(phase_); }

  // At most so many sites, evenly spaced.
  Rows spread(int64_t count) {
    Rows rows(std::min(count, sites_.rows));
    const int64_t shift = count < sites_.rows ? next_phase() * sites_.rows : 0;
    for (size_t i = 0; i < rows.size(); i++) rows[i] = (i * sites_.rows + shift) / rows.size();
    return rows;
  }

  // Drawn, so that small clusters are among them. But too few rows may have anything at stake.
  Rows start_sites() {
    const Demand<Code> drawn = draw(kStartSites(k_));
    Rows sites = drawn.numbers;
    if (Losses distance(sites.size()); sites_.rows < rows_.rows)
      scan<Nearest>(drawn.rows.codes(), sites_, 1, sites.data(), distance.data());
    for (int32_t site : spread(k_)) sites.push_back(site);
    std::sort(sites.begin(), sites.end());
    sites.erase(std::unique(sites.begin(), sites.end()), sites.end());
    if (sites[0] < 0) sites.erase(sites.begin());  // for a row that is infinitely far from all
    return sites;
  }

  static Demand<Code> demand_of(const Codes<Code>& from, const Rows& rows, Losses weight, const float* opening) {
    Losses losses(rows.size() + 8);
    for (size_t i = 0; i < rows.size(); i++) losses[i] = opening[rows[i]];
    weight.resize(losses.size());
    return {rows, {from, rows}, std::move(weight), std::move(losses)};
  }

  // About so many rows, or all that have something at stake: a systematic draw, like that of demand.py.
  Demand<Code> draw(int64_t count) {
    double gap = 0;
    if (live_ > count)
      for (double wider = kInfinity; !gap || gap < 0.97 * wider;) {
        wider = gap ? gap : wider;
        double rest = 0;
        int64_t draws = count;
        for (double stake : stake_) stake < wider ? rest += stake : draws--;
        gap = rest / std::max<int64_t>(draws, 1);
      }
    Rows rows;
    Losses weight;
    double place = gap * next_phase();
    for (int64_t row = 0; row < rows_.rows; row++) {
      const double size = std::min(stake_[row], gap);
      if (!(stake_[row] > 0) || (size < gap && (place += size) < gap)) continue;
      if (size < gap) place -= gap;
      rows.push_back(row), weight.push_back(size < gap ? weight_[row] * (gap / size) : weight_[row]);
    }
    return demand_of(rows_, rows, std::move(weight), opening_);
  }

  // From now on, rows that random picks serve well, as in a huge cluster, get fewer draws.
  void favour_unserved() {
    Rows nearest(rows_.rows);
    Losses after(rows_.rows);
    scan<Nearest>(rows_, Gathered(rows_, spread(k_)).codes(), 1, nearest.data(), after.data());
    double before = 0, left = 0;
    for (int64_t row = 0; row < rows_.rows; row++)
      before += stake_[row], left += after[row] = weight_[row] * std::min(loss_(after[row]), opening_[row]);
    for (int64_t row = 0; left && row < rows_.rows; row++) stake_[row] = after[row] + stake_[row] * (left / before);
  }

  static double total(const Demand<Code>& demand, const Losses& losses) {
    double sum = 0;
    for (size_t row = 0; row < demand.size(); row++) sum += double(demand.weight[row]) * losses[row];
    return sum;
  }

  Sums left_by(const Codes<Code>& sites, const Demand<Code>& demand, const Losses& before) const {
    Sums left(sites.rows);
    scan<Left>(sites, demand.rows.codes(), 1, loss_, demand.weight.data(), before.data(), left.data());
    return left;
  }
  Sums left_by(const Rows& sites, const Demand<Code>& demand, const Losses& before) const {
    return left_by(Gathered(rows_, sites).codes(), demand, before);
  }

  // Each row's loss once the picks are added to `before`, which is at first its opening loss.
  Losses served(const Rows& picks, const Demand<Code>& demand, Losses before = {}) const {
    if (before.empty()) before = demand.opening;
    Rows nearest(demand.size());
    Losses distance(demand.size());
    scan<Nearest>(demand.rows.codes(), Gathered(rows_, picks).codes(), 1, nearest.data(), distance.data());
    for (size_t row = 0; row < demand.size(); row++) before[row] = std::min(before[row], loss_(distance[row]));
    return before;
  }

  // k of the sites. The earlier one wins a tie.
  Rows greedy(const Rows& sites, const Demand<Code>& demand) const {
    const Gathered gathered(rows_, sites);
    Losses now = demand.opening;
    Sums left = left_by(gathered.codes(), demand, now);
    double fresh_total = total(demand, now);
    for (Rows places, picks;;) {
      for (int32_t place : places) left[place] = kInfinity;
      places.push_back(std::min_element(left.begin(), left.end()) - left.begin());
      picks.push_back(sites[places.back()]);
      if (int64_t(picks.size()) == k_) return picks;

      // Only the rows that a pick serves change the sums, and they soon are few.
      const Losses next = served({picks.back()}, demand, now);
      Rows changed;
      Losses weight;
      for (size_t row = 0; row < demand.size(); row++)
        if (next[row] < now[row]) changed.push_back(row), weight.push_back(demand.weight[row]);
      // Sums that have shrunk by much would be mostly the rounding of what was taken off.
      if (const double rest = total(demand, next); 2 * changed.size() > demand.size() || 16 * rest < fresh_total) {
        left = left_by(gathered.codes(), demand, next), fresh_total = rest;
      } else if (!changed.empty()) {
        Demand<Code> some = demand_of(demand.rows.codes(), changed, std::move(weight), now.data());
        const Sums before = left_by(gathered.codes(), some, some.opening);
        for (size_t i = 0; i < changed.size(); i++) some.opening[i] = next[changed[i]];
        const Sums after = left_by(gathered.codes(), some, some.opening);
        for (size_t site = 0; site < left.size(); site++) left[site] -= before[site] - after[site];
      }
      now = next;
    }
  }

  // The rows that would add most to the picks.
  Rows sweep(const Rows& picks, const Demand<Code>& demand) {
    const Sums left = left_by(sites_, demand, served(picks, demand));
    Rows best = spread(sites_.rows);
    const auto end = best.begin() + std::min<size_t>(kNewcomers, best.size());
    std::partial_sort(best.begin(), end, best.end(),
                      [&](int32_t a, int32_t b) { return std::pair(left[a], a) < std::pair(left[b], b); });
    return {best.begin(), end};
  }

  // Where some of Lloyd's rounds take the picks. A row pulls as hard as its loss falls with the distance.
  Gathered<Code> centres(const Rows& picks, const Demand<Code>& demand) const {
    Gathered centres(rows_, picks);
    const Codes<Code> rows = demand.rows.codes();
    Rows nearest(demand.size());
    Losses distance(demand.size());
    for (int round = 0; round < kLloydRounds; round++) {
      scan<Nearest>(rows, centres.codes(), 1, nearest.data(), distance.data());
      Sums sums(k_ * rows.width), pulls(k_);
      for (int64_t row = 0; row < rows.rows; row++) {
        const float loss = loss_(distance[row]);
        if (!(loss < demand.opening[row])) continue;
        const double pull = demand.weight[row] * (loss_.kind == Loss::kRbf ? 1 - loss : 1);
        const double times = kQuantised<Code> ? pull * rows.scale[row] : pull;
        double* __restrict sum = &sums[nearest[row] * rows.width];
        const Code* __restrict from = rows.row(row);
        for (int64_t i = 0, width = rows.width; i < width; i++) sum[i] += times * from[i];
        pulls[nearest[row]] += pull;
      }
      for (int64_t slot = 0; slot < k_; slot++)
        if (pulls[slot] > 0) centres.set(slot, &sums[slot * rows.width], pulls[slot]);
    }
    return centres;
  }

  // Each pick in turn makes way for the best of the rows near its centre and the newcomers. Returns what is left.
  double recentre(Rows& picks, const Demand<Code>& demand, const Rows& newcomers = {}) const {
    const int64_t each = std::min(kNear, sites_.rows);
    Rows near(k_ * each);
    Losses distance(near.size());
    scan<Top>(centres(picks, demand).codes(), sites_, 1, each, near.data(), distance.data());

    std::vector<Losses> by_later(k_, demand.opening);
    for (int64_t slot = k_ - 1; slot; slot--) by_later[slot - 1] = served({picks[slot]}, demand, by_later[slot]);
    Losses by_earlier = demand.opening;
    for (int64_t slot = 0; slot < k_; slot++) {
      Losses& by_others = by_later[slot];
      for (size_t row = 0; row < demand.size(); row++) by_others[row] = std::min(by_others[row], by_earlier[row]);
      Rows sites{picks[slot]};
      const auto is_free = [&](int32_t row) { return row >= 0 && !std::count(picks.begin(), picks.end(), row); };
      std::copy_if(&near[slot * each], &near[slot * each] + each, std::back_inserter(sites), is_free);
      std::copy_if(newcomers.begin(), newcomers.end(), std::back_inserter(sites), is_free);
      const Sums left = left_by(sites, demand, by_others);
      picks[slot] = sites[std::min_element(left.begin(), left.end()) - left.begin()];
      by_earlier = served({picks[slot]}, demand, std::move(by_earlier));
    }
    return total(demand, by_earlier);
  }

  const Codes<Code> rows_, sites_;
  const float *weight_, *opening_;
  const Loss loss_;
  const int64_t k_;
  int64_t live_;  // rows with something at stake
  double phase_;  // from 0 to 1: where the next draw starts
  Sums stake_;    // what rows are drawn by
};

// Group g has the rows from row_start[g] up to row_start[g + 1], and likewise its places in `picks`. They get the
// numbers of its picks, best first, or -1 if the search gave up. Groups of up to `tiny` rows get plain greedy.
template <class Code>
void few_picks(In<Code, 2> values, In<float> scale, In<float> norm, In<float> weight, In<float> opening,
               In<int64_t> row_start, In<int64_t> sites, In<int64_t> pick_start, int kind, double parameter,
               int64_t tiny, double rows_per_hub, double phase, Out<int64_t> picks, Out<double> left, int threads) {
  const Codes<Code> all(values, scale, norm);
  const int64_t groups = int64_t(row_start.size()) - 1;
  require(int64_t(weight.size()) == all.rows && opening.size() == weight.size(), "wrong demand");
  require(groups >= 0 && pick_start.size() == row_start.size() && !row_start(0) && !pick_start(0) &&
              row_start(groups) == all.rows && pick_start(groups) == int64_t(picks.size()), "wrong groups");
  require(int64_t(left.size()) == groups && sites.size() == left.size(), "one of each for each group");
  require(kind >= 0 && kind <= 2 && phase >= 0 && phase < 1, "wrong arguments");
  for (int64_t group = 0; group < groups; group++) {
    const int64_t k = pick_start(group + 1) - pick_start(group);
    require(k >= 1 && k <= sites(group) && sites(group) <= row_start(group + 1) - row_start(group), "wrong counts");
  }
  parallel(groups, threads, [&](Tasks& tasks) {
    for (int64_t group; tasks.next(group);) {
      const int64_t first = row_start(group), k = pick_start(group + 1) - pick_start(group);
      const Codes<Code> rows(all.row(first), all.scale + first, all.norm + first, row_start(group + 1) - first, all.width);
      Group<Code> one(rows, sites(group), &weight(first), &opening(first), {Loss::Kind(kind), float(parameter)}, k, phase);
      const auto found = rows.rows <= tiny ? one.plain_greedy() : one.search(rows_per_hub);
      for (int64_t i = 0; i < k; i++) picks(pick_start(group) + i) = found.picks.empty() ? -1 : first + found.picks[i];
      left(group) = found.left;
    }
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("few_picks", few_picks<int8_t>, ReleaseGil()).def("few_picks", few_picks<float>, ReleaseGil());
}
