// Scoring from the records of an earlier pass: see records.py. A pair is a point times 2^32, plus a pick.
#include "exact.h"

MEDOID_BEGIN

// Of each row's bytes: UMAC's hash NH on 64-bit words, whose 128 bits are then mixed down to 64.
// `key` has a random word for each word of a row, padded to whole pairs, and one more.
void fingerprints(In<uint8_t, 2> rows, In<uint64_t> key, Out<uint64_t> out, int threads) {
  typedef unsigned __int128 Wide;
  constexpr int64_t kRows = 4096;
  const int64_t count = rows.shape(0), bytes = rows.shape(1);
  require(int64_t(key.size()) == divide_up(bytes, 16) * 2 + 1 && int64_t(out.size()) == count, "wrong shape");
  const uint64_t *const words = key.data(), last = words[key.size() - 1] | 1;
  parallel(divide_up(count, kRows), threads, [&](Tasks& tasks) {
    for (int64_t task; tasks.next(task);)
      for (int64_t row = task * kRows; row < std::min(count, (task + 1) * kRows); row++) {
        const uint8_t* const from = rows.data() + row * bytes;
        const uint8_t* const ahead = row + 2 < count ? from + 2 * bytes : from;
        Wide sum = 0;
        const auto add = [&](int64_t at, int64_t size) MEDOID_LAMBDA {
          uint64_t pair[2] = {};
          std::memcpy(pair, from + at, size);
          sum += Wide(pair[0] + words[at / 8]) * (pair[1] + words[at / 8 + 1]);
        };
        int64_t at = 0;
        for (; at + 64 <= bytes; at += 64) __builtin_prefetch(ahead + at), add(at, 16), add(at + 16, 16), add(at + 32, 16), add(at + 48, 16);
        for (; at < bytes; at += 16) add(at, std::min<int64_t>(16, bytes - at));
        const uint64_t high = sum >> 64;
        out.data()[row] = uint64_t(sum) ^ (high ^ high >> 32) * last;
      }
  });
}

void require_pairs(const In<int64_t>& pairs, uint64_t points, uint64_t picks) {
  const int64_t *const first = pairs.data(), *const last = first + pairs.size();
  const auto exists = [&](uint64_t pair) { return pair >> 32 < points && uint32_t(pair) < picks; };
  require(std::is_sorted(first, last) && std::all_of(first, last, exists), "wrong pairs");
}

// The closeness of pairs in rising order, with the bits that `cover` gives.
template <class Stored>
void measure(In<Stored, 2> point_rows, In<Stored, 2> pick_rows, bool unit, In<int64_t> listed, Out<double> out, int threads) {
  constexpr int64_t kRows = 2048, kAhead = 8;
  require(point_rows.shape(1) == pick_rows.shape(1) && out.size() == listed.size(), "wrong shape");
  require_pairs(listed, point_rows.shape(0), pick_rows.shape(0));
  const Vectors<Stored> points(point_rows, unit), picks(pick_rows, unit, threads);
  const int64_t *const pairs = listed.data(), bytes = points.dim * sizeof(Stored);
  const auto start = [&](int64_t task) { return std::lower_bound(pairs, pairs + listed.size(), task * kRows << 32) - pairs; };
  parallel(divide_up(points.count, kRows), threads, [&](Tasks& tasks) {
    for (int64_t task; tasks.next(task);)
      for (int64_t next = start(task), end = start(task + 1); next < end; next += kDoubleLanes) {
        const Doubles found = points.closeness(picks, [&](int i) MEDOID_LAMBDA {
          const int64_t pair = pairs[std::min(next + i, end - 1)], later = pairs[std::min(next + i + kAhead, end - 1)];
          const char* const coming = reinterpret_cast<const char*>(picks.row(uint32_t(later)));
          for (int64_t byte = 0; byte < bytes; byte += 64) __builtin_prefetch(coming + byte, 0, 2);
          points.factor(pair >> 32);
          return std::pair(pair >> 32, int64_t{uint32_t(pair)});
        });
        for (int i = 0; i < std::min<int64_t>(kDoubleLanes, end - next); i++) out.data()[next + i] = found[i];
      }
  });
}

// What `cover` gives, from measured pairs in rising order that include every record. It marks those.
void replay(In<int64_t> pairs, In<double> measured, int kind, double parameter, Out<double> closeness, Out<int32_t> nearest,
            Out<double> scores, Out<uint64_t, 2> gains, Out<bool> is_record) {
  const size_t count = closeness.size();
  require(measured.size() == pairs.size() && is_record.size() == pairs.size(), "wrong shape");
  require(nearest.size() == count && scores.size() == count && kind >= 0 && kind <= 2, "wrong arguments");
  require(gains.shape(1) == 1 + Sum::kDigits, "wrong room for gains");
  require_pairs(pairs, count, gains.shape(0));
  std::vector<Sum> sums(gains.shape(0));
  for (size_t point = 0, i = 0; point < count; point++) {
    double best = -kInfinity, before = score_of(best, Score(kind), parameter);
    nearest(point) = -1;
    for (; i < pairs.size() && size_t(pairs(i) >> 32) == point; i++) {
      if (!(is_record(i) = measured(i) > best)) continue;
      const double rise = score_of(best = measured(i), Score(kind), parameter);
      nearest(point) = int32_t(pairs(i));
      if (rise > before) sums[nearest(point)].add(rise - before), before = rise;
    }
    closeness(point) = best, scores(point) = before;
  }
  for (size_t pick = 0; pick < sums.size(); pick++) sums[pick].write(&gains(pick, 0));
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("fingerprints", fingerprints, ReleaseGil()).def("replay", replay, ReleaseGil());
  module.def("measure", measure<float>, ReleaseGil()).def("measure", measure<uint16_t>, ReleaseGil());
}
