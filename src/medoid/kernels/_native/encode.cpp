// Stored vectors to codes (normalise, centre, rotate, round), and sums of vectors by group.
#include "rows.h"
#include "tile.h"

MEDOID_BEGIN

constexpr int64_t kChunk = 1024;  // rows in a task

template <class Stored>
void embed(In<Stored, 2> vectors, bool unit, Out<float, 2> out, int threads) {
  const int64_t rows = vectors.shape(0), dim = vectors.shape(1);
  require(out.size() == vectors.size(), "wrong output shape");
  parallel(divide_up(rows, kChunk), threads, [&](Tasks& tasks) {
    Reader<Stored> reader(vectors, unit);
    for (int64_t task; tasks.next(task);)
      for (int64_t index = task * kChunk; index < std::min(rows, (task + 1) * kChunk); index++)
        std::copy_n(reader.read(index), dim, out.data() + index * dim);
  });
}

// The factor that takes a row to the bounds of tile.h, or 0, and the row's length. Zeros pad it to whole spans.
MEDOID_INLINE std::pair<float, float> measure(const float* row, int64_t width) {
  // Without their signs, floats order as their bits do, and an integer maximum vectorises.
  int32_t peak_bits = 0;
  for (int64_t i = 0; i < width; i++) {
    const int32_t bits = reinterpret_cast<const int32_t*>(row)[i] & 0x7fffffff;
    peak_bits = bits > peak_bits ? bits : peak_bits;
  }
  float peak, most = kHalfLength * kHalfLength, all = 0;
  std::memcpy(&peak, &peak_bits, 4);
  if (!(peak > 1e-30f)) return {0, 0};
  const float factor = (can_pair(width) ? kPairedPeak : kPeak) / peak;
  typedef float Four __attribute__((vector_size(16), aligned(4)));
  for (const float* span = row; span < row + width; span += kSpan) {
    Floats squares[kSpan / kLanes];  // folded in halves: the same order whatever the SIMD width
    MEDOID_UNROLL for (int i = 0; i < kSpan / kLanes; i++) squares[i] = load(span + i * kLanes) * factor, squares[i] *= squares[i];
    MEDOID_UNROLL for (int half = kSpan / kLanes / 2; half; half /= 2)
      MEDOID_UNROLL for (int i = 0; i < half; i++) squares[i] += squares[i + half];
    Four words[kLanes / 4];
    std::memcpy(words, squares, sizeof(words));
    MEDOID_UNROLL for (int half = kLanes / 8; half; half /= 2)
      MEDOID_UNROLL for (int i = 0; i < half; i++) words[i] += words[i + half];
    const float low = words[0][0] + words[0][1], high = words[0][2] + words[0][3];
    most = std::max({most, low, high}), all += low + high;
  }
  return {factor * (kHalfLength / std::sqrt(most)), std::sqrt(all) / factor};
}

// `signs` has one row to rotate the first coordinates and, unless those are all, a second for the last.
template <class Stored>
void encode(In<Stored, 2> vectors, bool unit, In<float> centre, In<float, 2> signs, Out<int8_t, 2> values,
            Out<float> scale, Out<float> norm, int threads) {
  const int64_t rows = vectors.shape(0), dim = vectors.shape(1), width = values.shape(1), size = signs.shape(1);
  require(int64_t(centre.size()) == dim && width >= dim && size <= width && signs.shape(0) <= 2, "wrong space");
  require(int64_t(values.shape(0)) == rows && int64_t(scale.size()) == rows && norm.size() == scale.size(), "wrong output shape");
  parallel(divide_up(rows, kChunk), threads, [&](Tasks& tasks) {
    Reader<Stored> reader(vectors, unit);
    Aligned<float> buffer(divide_up(width, kSpan) * kSpan);
    const float* __restrict middle = centre.data();
    const int64_t given = dim, length = width;
    for (int64_t task; tasks.next(task);)
      for (int64_t index = task * kChunk; index < std::min(rows, (task + 1) * kChunk); index++) {
        const float* __restrict from = reader.read(index);
        float* row = buffer.data();
        for (int64_t i = 0; i < given; i++) row[i] = from[i] - middle[i];
        for (int64_t i = given; i < length; i++) row[i] = 0;
        for (size_t pass = 0; pass < signs.shape(0); pass++)
          rotate(row + pass * (length - size), signs.data() + pass * size, size);

        const auto [factor, true_length] = measure(row, length);
        int32_t square = 0;
        int8_t* __restrict to = values.data() + index * length;
        for (int64_t i = 0; i < length; i++) {
          const int32_t code = int32_t((row[i] * factor + 0x1.8p23f) - 0x1.8p23f);  // rounds half to even
          to[i] = code;
          square += code * code;
        }
        // The code keeps the row's length. Equal numbers all round one way, which would move every distance alike.
        const float step = scale(index) = true_length / std::sqrt(float(std::max(square, 1)));
        norm(index) = float(square) * (step * step);
      }
  });
}

// Adds each row's weight * vector, and weight * squared length, to its group; a negative group is none.
// Each thread takes whole groups, so every sum is in order of row.
template <class Stored>
void group_sums(In<Stored, 2> vectors, bool unit, In<int32_t> group, In<double> weight, Out<double, 2> sums,
                Out<double> squares, int threads) {
  const int64_t rows = vectors.shape(0), dim = vectors.shape(1), groups = sums.shape(0);
  require(int64_t(group.size()) == rows && weight.size() == group.size(), "one group and weight for each row");
  require(int64_t(sums.shape(1)) == dim && int64_t(squares.size()) == groups, "wrong output shape");
  const int64_t shares = std::clamp<int64_t>(rows * dim >> 20, 1, std::max(threads, 1));
  parallel(shares, threads, [&](Tasks& tasks) {
    Reader<Stored> reader(vectors, unit);
    for (int64_t task; tasks.next(task);) {
      const int64_t low = groups * task / shares, high = groups * (task + 1) / shares, size = dim;
      for (int64_t index = 0; index < rows; index++) {
        const int64_t to = group(index);
        require(to < groups, "no such group");
        if (to < low || to >= high) continue;
        const float* __restrict row = reader.read(index);
        double* __restrict sum = sums.data() + to * size;
        const double times = weight(index);
        for (int64_t i = 0; i < size; i++) sum[i] += times * row[i];
        squares(to) += times * squared_length(row, size);
      }
    }
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("embed", embed<float>, ReleaseGil()).def("embed", embed<uint16_t>, ReleaseGil());
  module.def("encode", encode<float>, ReleaseGil()).def("encode", encode<uint16_t>, ReleaseGil());
  module.def("group_sums", group_sums<float>, ReleaseGil()).def("group_sums", group_sums<uint16_t>, ReleaseGil());
  module.def("group_sums", group_sums<int8_t>, ReleaseGil());
}
