// Inner loops for the scoring screen that were timed and left out: see journal/exact-scoring.md.
//
//     g++ -O3 -march=icelake-server experiments/screen_loops.cpp -o screen_loops && ./screen_loops
//
// It needs AVX-512 VNNI. It times the instructions alone, on zeros: no loop here has the terms that make it a bound.
#include <immintrin.h>

#include <algorithm>
#include <cstdio>
#include <ctime>

#define UNROLL _Pragma("GCC unroll 16")

constexpr int kStrips = 128;
alignas(64) int points[64 * 48], picks[kStrips * 8 * 49];
unsigned marks[4 * kStrips];

// Each round takes `Plain` words as the screen does, and `Paired` pairs of words by Winograd's inner product:
// (x0 + s1) * (x1 + s0) is both products plus terms of one side alone. Two adds replace a multiply, and cost a bit.
template <int Vectors, int Picks, int Plain, int Paired>
__attribute__((noinline)) void vnni(int dim) {
  constexpr int kWords = Plain + 2 * Paired;
  const auto add = [](__m512i& sum, __m512i a, __m512i b) { asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b)); };
  const int* s = picks;
  for (int strip = 0; strip < kStrips; strip++) {
    __m512i sums[Vectors][Picks];
    UNROLL for (int i = 0; i < Picks; i++) UNROLL for (auto& row : sums) row[i] = _mm512_set1_epi32(s[i]);
    s += Picks;
    const __m512i *x = (const __m512i*)points, *end = x + dim / 4 * Vectors;
    do {
      UNROLL for (int i = 0; i < Picks; i++) UNROLL for (int v = 0; v < Vectors; v++) {
        const auto point = [&](int word) { return x[word * Vectors + v]; };
        const auto pick = [&](int word) { return _mm512_set1_epi32(s[word * Picks + i]); };
        if (Paired) add(sums[v][i], _mm512_add_epi8(point(0), pick(1)), _mm512_add_epi8(point(1), pick(0)));
        UNROLL for (int word = 2 * Paired; word < kWords; word++) add(sums[v][i], point(word), pick(word));
      }
      s += kWords * Picks;
    } while ((x += kWords * Vectors) < end);
    UNROLL for (int v = 0; v < Vectors; v++) {
      __m512i most = sums[v][0];
      UNROLL for (int i = 1; i < Picks; i++) most = _mm512_max_epi32(most, sums[v][i]);
      marks[strip * Vectors + v] = _mm512_cmpgt_epi32_mask(most, *(const __m512i*)points);
    }
  }
}

// AVX2, widening to 32 bits after every two words as the screen does, or only at the end. Sums in 16 bits may wrap:
// with the pick's square in them, that only lets more pairs through, for up to 32 dimensions at a time.
template <bool Wrap>
__attribute__((noinline)) void avx2(int dim) {
  const __m256i ones = _mm256_set1_epi16(1);
  const int* s = picks;
  for (int strip = 0; strip < kStrips; strip++) {
    __m256i sums[2][4];
    UNROLL for (int i = 0; i < 4; i++) UNROLL for (auto& row : sums) row[i] = _mm256_set1_epi32(s[i]);
    s += 4;
    const __m256i *x = (const __m256i*)points, *end = x + dim / 2;
    do {
      UNROLL for (int i = 0; i < 4; i++) UNROLL for (int v = 0; v < 2; v++) {
        __m256i both = _mm256_add_epi16(_mm256_maddubs_epi16(x[v], _mm256_set1_epi32(s[i])),
                                        _mm256_maddubs_epi16(x[2 + v], _mm256_set1_epi32(s[4 + i])));
        if (Wrap)
          asm("vpaddw %1, %0, %0" : "+x"(sums[v][i]) : "x"(both));
        else
          asm("vpmaddwd %2, %1, %1; vpaddd %1, %0, %0" : "+x"(sums[v][i]), "+x"(both) : "x"(ones));
      }
      s += 8;
    } while ((x += 4) < end);
    UNROLL for (int v = 0; v < 2; v++) {
      __m256i* row = sums[v];
      if (Wrap) UNROLL for (int i = 0; i < 4; i++) row[i] = _mm256_add_epi32(_mm256_madd_epi16(row[i], ones), x[-1]);
      const __m256i bytes = _mm256_packs_epi16(_mm256_packs_epi32(row[0], row[1]), _mm256_packs_epi32(row[2], row[3]));
      marks[2 * strip + v] = _mm256_movemask_epi8(bytes);
    }
  }
}

void report(const char* name, void (*loop)(int), int dim, int pairs_a_strip) {
  constexpr int kCalls = 400;
  double best = 1e9;
  for (int run = 0; run < 25; run++) {
    const clock_t start = clock();
    for (int call = 0; call < kCalls; call++) loop(dim);
    best = std::min(best, double(clock() - start) / CLOCKS_PER_SEC);
  }
  printf("%-34s%4d dimensions: %5.2f s for 1e10 pairs\n", name, dim, best * 1e10 / kCalls / kStrips / pairs_a_strip);
}

int main() {
  for (int dim : {48, 192}) {
    report("VNNI", vnni<3, 8, 1, 0>, dim, 48 * 8);
    report("VNNI, two words in three paired", vnni<3, 6, 1, 1>, dim, 48 * 6);
    report("VNNI, two words in four paired", vnni<3, 4, 2, 1>, dim, 48 * 4);
    report("VNNI, all words paired", vnni<2, 8, 0, 1>, dim, 32 * 8);
  }
  report("AVX2", avx2<false>, 32, 16 * 4);
  report("AVX2, sums in 16 bits", avx2<true>, 32, 16 * 4);
}
