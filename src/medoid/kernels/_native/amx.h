// Intel's matrix unit, which the VNNI loops use for their products where the CPU has one. Its sums are the same integers.
#pragma once
#include "simd.h"

MEDOID_BEGIN

constexpr int kAmxRows = 16, kAmxWords = 16;

inline bool has_amx() { return kLanes == 16 && uses_amx.load(std::memory_order_relaxed); }

// Holds this thread's tiles, if they are to be used. Only one may live on a thread at a time.
class Amx {
 public:
  const bool is_on;

  // A tile of sums has so many rows.
  Amx(bool is_wanted, [[maybe_unused]] uint8_t rows) : is_on(is_wanted && has_amx()) {
#if defined(MEDOID_VNNI)
    const struct {
      uint8_t palette, unused[15];
      uint16_t bytes[16];
      uint8_t rows[16];
    } shapes{1, {}, {64, 64, 64, 64, 64, 64, 64, 64}, {rows, rows, rows, rows, 16, 16, 16, 16}};
    if (is_on) __asm__ volatile("ldtilecfg %0" : : "m"(shapes));
#endif
  }
  Amx(const Amx&) = delete;

#if defined(MEDOID_VNNI)
  ~Amx() {
    if (is_on) __asm__ volatile("tilerelease");
  }

#define MEDOID_LOAD(tile, from, words) \
  __asm__ volatile("tileloadd (%0,%1,4), %%tmm" #tile : : "r"(from), "r"(int64_t{words}) : "memory")
#define MEDOID_ADD(signs, sum, rows, lanes, from, words) \
  MEDOID_LOAD(lanes, from, words);                       \
  __asm__ volatile("tdpb" #signs "d %tmm" #lanes ", %tmm" #rows ", %tmm" #sum)
#define MEDOID_TAKE(sum, words) \
  __asm__ volatile("tilestored %%tmm" #sum ", (%0,%1,4); tilezero %%tmm" #sum : : "r"(to + 16 * sum), "r"(int64_t{words}) : "memory")

  // Starts on 16 rows with signs, times 64 lanes without. Both are read to a multiple of 16 words.
  static MEDOID_INLINE void start(const int32_t* rows, int64_t stride, const int32_t* lanes, int64_t words) {
    for (int64_t step = 0; step < words; step += kAmxWords, lanes += 64 * kAmxWords) {
      MEDOID_LOAD(4, rows + step, stride);
      MEDOID_ADD(su, 0, 4, 5, lanes, 64);
      MEDOID_ADD(su, 1, 4, 6, lanes + 16, 64);
      MEDOID_ADD(su, 2, 4, 7, lanes + 32, 64);
      MEDOID_ADD(su, 3, 4, 5, lanes + 48, 64);
    }
  }

  // Their sums, row by row.
  static MEDOID_INLINE void take(int32_t* to) {
    MEDOID_TAKE(0, 64);
    MEDOID_TAKE(1, 64);
    MEDOID_TAKE(2, 64);
    MEDOID_TAKE(3, 64);
  }

  // The sums of 8 rows without signs, times 32 lanes with. The words are a multiple of 16.
  static MEDOID_INLINE void multiply_strip(const int32_t* rows, const int32_t* lanes, int64_t words, int32_t* to) {
    for (const int32_t* end = rows + words; rows < end; rows += kAmxWords, lanes += 64 * kAmxWords) {
      MEDOID_LOAD(2, rows, words);
      MEDOID_ADD(us, 0, 2, 4, lanes, 32);
      MEDOID_ADD(us, 1, 2, 5, lanes + 16, 32);
      if ((rows += kAmxWords) == end) break;
      MEDOID_LOAD(3, rows, words);  // other tiles, as one cannot be loaded while it is in use
      MEDOID_ADD(us, 0, 3, 6, lanes + 32 * kAmxWords, 32);
      MEDOID_ADD(us, 1, 3, 7, lanes + 32 * kAmxWords + 16, 32);
    }
    MEDOID_TAKE(0, 32);
    MEDOID_TAKE(1, 32);
  }
#endif
};

MEDOID_END
