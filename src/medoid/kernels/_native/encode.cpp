// Stored vectors to codes (normalise, centre, rotate, round), codes to fewer bits and back, and sums of vectors by group.
#include "rounding.h"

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
  const int64_t padded = divide_up(width, kSpan) * kSpan;
  const float peak = peak_of(row, padded);
  if (!(peak > 1e-30f)) return {0, 0};
  return within_spans(row, padded, (can_pair(width) ? kPairedPeak : kPeak) / peak);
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
    const float* __restrict middle = centre.data();
    const int64_t given = dim, length = width, stride = divide_up(width, kSpan) * kSpan;
    // Each step is one long chain of roots and quotients. Taken for several rows in turn, the chains overlap.
    const int64_t batch = std::clamp<int64_t>(1024 / stride, 1, 16);
    Aligned<float> buffer(batch * stride);
    std::pair<float, float> measured[16];
    for (int64_t task; tasks.next(task);)
      for (int64_t first = task * kChunk, end = std::min(rows, first + kChunk); first < end; first += batch) {
        const int64_t count = std::min(batch, end - first);
        for (int64_t place = 0; place < count; place++) {
          const char* const later = reinterpret_cast<const char*>(reader.vectors + std::min(first + place + batch, rows - 1) * given);
          for (size_t byte = 0; byte < given * sizeof(Stored); byte += 64) __builtin_prefetch(later + byte);
          const float* __restrict from = reader.read(first + place);
          float* row = buffer.data() + place * stride;
          for (int64_t i = 0; i < given; i++) row[i] = from[i] - middle[i];
          for (int64_t i = given; i < length; i++) row[i] = 0;
        }
        for (size_t pass = 0; pass < signs.shape(0); pass++)
          for (int64_t place = 0; place < count; place++)
            rotate(buffer.data() + place * stride + pass * (length - size), signs.data() + pass * size, size);
        for (int64_t place = 0; place < count; place++) measured[place] = measure(buffer.data() + place * stride, length);
        for (int64_t place = 0; place < count; place++) {
          const auto [factor, true_length] = measured[place];
          const int32_t square = round_spans(buffer.data() + place * stride, factor, values.data() + (first + place) * length, length).first;
          // The code keeps the row's length. Equal numbers all round one way, which would move every distance alike.
          const float step = scale(first + place) = true_length / std::sqrt(float(std::max(square, 1)));
          norm(first + place) = float(square) * (step * step);
        }
      }
  });
}

// Undoes the rotation of `encode`, in place.
void rotate_back(Out<float, 2> rows, In<float, 2> signs) {
  const int64_t width = rows.shape(1), size = signs.shape(1);
  require(0 < size && size <= width && !(size & (size - 1)) && signs.shape(0) <= 2, "wrong signs");
  const Aligned<float> ones(size, 1);
  for (size_t index = 0; index < rows.shape(0); index++)
    for (int64_t pass = signs.shape(0); pass--;) {
      float* const part = &rows(index, pass * (width - size));
      const float* const flips = &signs(pass, 0);
      rotate(part, ones.data(), size);
      for (int64_t i = 0; i < size; i++) part[i] *= flips[i];
    }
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

// Calls work(bits as a constant) if they are 2 or 4.
template <class Work>
void with_bits(int bits, Work work) {
  require(bits == 2 || bits == 4, "wrong bits");
  bits == 2 ? work(std::integral_constant<int, 2>{}) : work(std::integral_constant<int, 4>{});
}

// Rounds codes to fewer bits, in steps of so many standard deviations. Each row of `packed` begins with those.
void pack(In<int8_t, 2> values, In<float> scale, int bits, double step, Out<uint8_t, 2> packed, Out<float> new_scale, int threads) {
  const int64_t rows = values.shape(0), width = values.shape(1);
  require(0 < width && width <= 1 << 16 && width % 4 == 0 && step >= 0.25 && int64_t(scale.size()) == rows, "wrong codes");
  require(int64_t(packed.shape(0)) == rows && int64_t(packed.shape(1)) * 8 >= width * bits && new_scale.size() == scale.size(),
          "wrong output shape");
  with_bits(bits, [&](auto bits) {
    parallel(divide_up(rows, kChunk), threads, [&](Tasks& tasks) {
      constexpr int kHalf = 1 << (bits() - 1), kInByte = 8 / bits();
      const int64_t size = width;
      Aligned<uint8_t> buffer(size);
      uint8_t* __restrict digits = buffer.data();
      for (int64_t task; tasks.next(task);)
        for (int64_t index = task * kChunk; index < std::min(rows, (task + 1) * kChunk); index++) {
          const int8_t* __restrict row = values.data() + index * size;
          uint8_t* __restrict to = packed.data() + index * packed.shape(1);
          int32_t square = 0, product = 0;
          for (int64_t i = 0; i < size; i++) square += row[i] * row[i];
          const int32_t per_step = 65536 / (step * std::sqrt(double(std::max<int64_t>(square, size)) / size));
          for (int64_t i = 0; i < size; i++) {
            const int32_t level = std::clamp(row[i] * per_step >> 16, -kHalf, kHalf - 1);
            digits[i] = level + kHalf, product += row[i] * (2 * level + 1);
          }
          for (int64_t i = 0; i < size / kInByte; i++) {
            uint8_t byte = 0;
            MEDOID_UNROLL for (int j = 0; j < kInByte; j++) byte |= digits[i * kInByte + j] << bits() * j;
            to[i] = byte;
          }
          new_scale(index) = scale(index) * (double(square) / std::max(product, 1));
        }
    });
  });
}

void unpack(In<uint8_t, 2> packed, int bits, Out<int8_t, 2> values, int threads) {
  const int64_t rows = values.shape(0), width = values.shape(1);
  require(int64_t(packed.shape(0)) == rows && width % 4 == 0 && int64_t(packed.shape(1)) * 8 >= width * bits, "wrong shape");
  with_bits(bits, [&](auto bits) {
    constexpr int64_t kRows = 8 * kChunk;  // or several threads would wait for the same huge page
    parallel(divide_up(rows, kRows), threads, [&](Tasks& tasks) {
      constexpr int kMost = (1 << bits()) - 1, kInByte = 8 / bits();
      const int64_t size = width / kInByte;
      for (int64_t task; tasks.next(task);)
        for (int64_t index = task * kRows, stop = std::min(rows, index + kRows); index < stop; index++) {
          const uint8_t* __restrict from = packed.data() + index * packed.shape(1);
          int8_t* __restrict to = values.data() + index * size * kInByte;
          for (int64_t i = 0; i < size; i++)
            MEDOID_UNROLL for (int j = 0; j < kInByte; j++) to[i * kInByte + j] = 2 * (from[i] >> bits() * j & kMost) - kMost;
        }
    });
  });
}

MEDOID_END

MEDOID_BIND(module) {
  module.def("embed", embed<float>, ReleaseGil()).def("embed", embed<uint16_t>, ReleaseGil());
  module.def("encode", encode<float>, ReleaseGil()).def("encode", encode<uint16_t>, ReleaseGil());
  module.def("group_sums", group_sums<float>, ReleaseGil()).def("group_sums", group_sums<uint16_t>, ReleaseGil());
  module.def("group_sums", group_sums<int8_t>, ReleaseGil());
  module.def("rotate_back", rotate_back, ReleaseGil());
  module.def("pack", pack, ReleaseGil()).def("unpack", unpack, ReleaseGil());
}
