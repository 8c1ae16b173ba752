// The pairs of a candidate and a point whose product passes the point's bar. pairs.py has the layouts.
// Products of 8-bit codes rule out most pairs, four times as fast as BLAS. Float32 decides the rest.

#include <immintrin.h>
#include <stdint.h>

enum { LANES = 16, PANELS = 4, TILE = LANES * PANELS, GROUP = 6 };

// Unrolled, so that the sums stay in registers.
#define EACH(index, count) _Pragma("GCC unroll 8") for (int index = 0; index < count; index++)

typedef struct {
    const float *rows, *steps, *limits;  // a candidate's limit is its bias, and a point's is its bar less its bias
    const int32_t *codes;                // four to a word
} Side;

static void screen(const Side *candidates, const Side *points, const int32_t *margins, int64_t words,
                   int64_t group, int64_t tile, uint64_t *passed) {
    __m512i sums[GROUP][PANELS];
    EACH(c, GROUP) EACH(p, PANELS) sums[c][p] = _mm512_loadu_si512(margins + tile + p * LANES);
    const int32_t *own = candidates->codes + group * words, *others = points->codes + tile * words;
    for (int64_t word = 0; word < words; word++, own += GROUP, others += TILE) {
        __m512i panels[PANELS];
        EACH(p, PANELS) panels[p] = _mm512_loadu_si512(others + p * LANES);
        EACH(c, GROUP) {
            __m512i four = _mm512_set1_epi32(own[c]);
            EACH(p, PANELS) __asm__("vpdpbusd %2, %1, %0" : "+v"(sums[c][p]) : "v"(four), "v"(panels[p]));
        }
    }
    EACH(c, GROUP) {
        __m512 step = _mm512_set1_ps(candidates->steps[group + c]), bias = _mm512_set1_ps(candidates->limits[group + c]);
        passed[c] = 0;
        EACH(p, PANELS) {
            __m512 most = _mm512_cvtepi32_ps(sums[c][p]) * _mm512_loadu_ps(points->steps + tile + p * LANES);
            __m512 limits = _mm512_loadu_ps(points->limits + tile + p * LANES);
            passed[c] |= (uint64_t)_mm512_cmp_ps_mask(most * step + bias, limits, _CMP_GT_OQ) << p * LANES;
        }
    }
}

// Lists the pairs of `count` candidates and the points from `start` to `stop`, and returns how many there are.
int64_t pairs(const Side *candidates, const Side *points, const int32_t *margins, const float *bars, int64_t width,
              int64_t words, int64_t count, int64_t start, int64_t stop, uint16_t *owners, int32_t *places,
              float *products) {
    int64_t found = 0;
    uint64_t passed[GROUP];
    for (int64_t tile = start; tile < stop; tile += TILE)
        for (int64_t group = 0; group < count; group += GROUP) {
            screen(candidates, points, margins, words, group, tile, passed);
            for (int64_t c = group; c < group + GROUP && c < count; c++)
                for (uint64_t left = passed[c - group]; left; left &= left - 1) {
                    int64_t point = tile + __builtin_ctzll(left);
                    const float *a = candidates->rows + c * width, *b = points->rows + point * width;
                    float product = 0;
#pragma omp simd reduction(+ : product)
                    for (int64_t i = 0; i < width; i++) product += a[i] * b[i];
                    owners[found] = c, places[found] = point, products[found] = product;
                    found += product > bars[point];
                }
        }
    return found;
}
