// A rough look at long stored vectors, for a fraction of what their codes cost: see kernels/hashed.py.
#include "rows.h"

MEDOID_BEGIN

constexpr int kSums = 32;  // running sums, folded in halves: the same order whatever the SIMD width
constexpr int kParts = kSums / kLanes;

MEDOID_INLINE float total(Floats (&sums)[kParts]) {
  MEDOID_UNROLL for (int half = kParts / 2; half; half /= 2)
    MEDOID_UNROLL for (int part = 0; part < half; part++) sums[part] += sums[part + half];
  return fold<kLanes / 2>(sums[0], std::make_integer_sequence<int, kLanes>{});
}

// Calls work(index, row, factor) for each row, as float32 that zeros pad to `size`. The objective sees it times the factor.
template <class Stored, class Work>
void each_row(const In<Stored, 2>& vectors, bool unit, int64_t size, Work work) {
  const int64_t rows = vectors.shape(0), dim = vectors.shape(1);
  Reader<Stored> reader(vectors, unit);
  Aligned<float> buffer(divide_up(size, kSums) * kSums);
  float* const row = buffer.data();
  for (int64_t index = 0; index < rows; index++) {
    const Stored *const from = reader.vectors + index * dim, *const later = reader.vectors + std::min(index + 2, rows - 1) * dim;
    Floats sums[kParts] = {};
    const auto add = [&](const auto* numbers, int64_t i) MEDOID_LAMBDA {
      MEDOID_UNROLL for (int part = 0; part < kParts; part++) {
        const Floats some = to_floats(numbers + i + part * kLanes);
        store(row + i + part * kLanes, some), sums[part] += some * some;
      }
    };
    int64_t i = 0;
    for (; i + kSums <= dim; i += kSums) {
      MEDOID_UNROLL for (size_t at = 0; at < kSums; at += 64 / sizeof(Stored)) __builtin_prefetch(later + i + at);
      add(from, i);
    }
    for (int64_t rest = i; rest < dim; rest++) row[rest] = widen(from[rest]);
    if (i < dim) add(row, i);
    const float square = total(sums);
    const bool is_usual = square < 1e30f && (!unit || square > 1e-20f);
    if (!is_usual) std::copy_n(reader.read(index), dim, row);
    work(index, row, is_usual && unit ? 1 / std::sqrt(square) : 1);
  }
}

// Each half of the output adds up stretches of the row times their signs. In the second they are one number shorter.
template <class Stored>
void hash_rows(In<Stored, 2> vectors, bool unit, In<float, 3> signs, Out<float, 2> out) {
  const int64_t steps = signs.shape(1), half = signs.shape(2);
  require(signs.shape(0) == 2 && half % kSums == 0 && steps * (half - 1) >= int64_t(vectors.shape(1)), "wrong signs");
  require(out.shape(0) == vectors.shape(0) && int64_t(out.shape(1)) == 2 * half, "wrong output shape");
  each_row(vectors, unit, steps * half, [=, &signs, &out](int64_t index, const float* row, float factor) MEDOID_LAMBDA {
    for (int64_t first = 0; first < half; first += kSums) {
      Floats sums[2][kParts] = {};
      const float* const flips = signs.data() + first;
      for (int64_t step = 0; step < steps; step++)
        MEDOID_UNROLL for (int side = 0; side < 2; side++)
          MEDOID_UNROLL for (int part = 0; part < kParts; part++)
            sums[side][part] = fused(sums[side][part], load(row + first + step * (half - side) + part * kLanes),
                                     load(flips + (side * steps + step) * half + part * kLanes));
      MEDOID_UNROLL for (int side = 0; side < 2; side++)
        MEDOID_UNROLL for (int part = 0; part < kParts; part++)
          store(&out(index, side * half + first + part * kLanes), sums[side][part] * factor);
    }
  });
}

// From each row to the sites that are `listed` for it. Zeros pad the sites to whole kSums.
template <class Stored>
void stored_distances(In<Stored, 2> vectors, bool unit, In<float, 2> sites, In<int32_t, 2> listed, Out<float, 2> out) {
  const int64_t size = sites.shape(1), each = listed.shape(1), last = int64_t(listed.size()) - 1;
  require(size == divide_up(vectors.shape(1), kSums) * kSums, "wrong sites");
  require(listed.shape(0) == vectors.shape(0) && out.size() == listed.size(), "wrong shape");
  require(within(listed.data(), listed.size(), 0, sites.shape(0)), "no such site");
  each_row(vectors, unit, size, [=, &sites, &listed, &out](int64_t index, const float* row, float factor) MEDOID_LAMBDA {
    for (int64_t pair = index * each; pair < (index + 1) * each; pair++) {
      const float *const site = &sites(listed.data()[pair], 0), *const later = &sites(listed.data()[std::min(pair + 2, last)], 0);
      Floats sums[kParts] = {};
      for (int64_t i = 0; i < size; i += kSums) {
        __builtin_prefetch(later + i), __builtin_prefetch(later + i + 16);
        MEDOID_UNROLL for (int part = 0; part < kParts; part++) {
          const Floats gap = load(row + i + part * kLanes) * factor - load(site + i + part * kLanes);
          sums[part] += gap * gap;
        }
      }
      out.data()[pair] = total(sums);
    }
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("hash_rows", hash_rows<float>, ReleaseGil()).def("hash_rows", hash_rows<uint16_t>, ReleaseGil());
  module.def("stored_distances", stored_distances<float>, ReleaseGil());
  module.def("stored_distances", stored_distances<uint16_t>, ReleaseGil());
}
