// The inner loops of fast_yardstick.py. Needs AVX-512 VNNI.
#include <immintrin.h>
#include <stdint.h>

enum { COSINE, RBF, COVERAGE, LANES = 16, VECTORS = 4, POINTS = 6 };

static inline __m512 exp2_of(__m512 x) {
    __m512 whole = _mm512_roundscale_ps(x, 0), f = x - whole;
    __m512 p = 1.f + f * (.69314718f + f * (.24022651f + f * (.05550411f + f * (.00961813f + f * .00133336f))));
    return _mm512_scalef_ps(p, whole);
}

// A pair's level is its product * scale + both biases: the cosine, or log2 of the rbf score. It gains only above
// the point's bar. `candidates` holds 64 of them, as [pair of axes][candidate].
void gains(const int32_t *candidates, const float *candidate_bias, const int32_t *points, const float *bias,
           const float *bar, const float *cover, const float *weights, long start, long stop, long pairs,
           float scale, int objective, float *sums) {
    __m512 total[VECTORS] = {};
    for (long first = start; first < stop; first += POINTS) {
        __m512i products[POINTS][VECTORS] = {};
        const int32_t *rows = points + first * pairs;  // padded past the last point
        for (long j = 0; j < pairs; j++) {
            __m512i c[VECTORS];
#pragma GCC unroll 4
            for (int v = 0; v < VECTORS; v++) c[v] = _mm512_loadu_si512(candidates + (j * VECTORS + v) * LANES);
#pragma GCC unroll 6
            for (int p = 0; p < POINTS; p++) {
                __m512i x = _mm512_set1_epi32(rows[p * pairs + j]);
#pragma GCC unroll 4
                for (int v = 0; v < VECTORS; v++) asm("vpdpwssd %2, %1, %0" : "+v"(products[p][v]) : "v"(c[v]), "v"(x));
            }
        }
#pragma GCC unroll 6
        for (int p = 0; p < POINTS; p++) {
            long i = first + p;
            if (i >= stop) break;
#pragma GCC unroll 4
            for (int v = 0; v < VECTORS; v++) {
                __m512 level = _mm512_cvtepi32_ps(products[p][v]) * scale;
                if (objective == RBF) level += _mm512_loadu_ps(candidate_bias + v * LANES) + bias[i];
                __mmask16 above = _mm512_cmp_ps_mask(level, _mm512_set1_ps(bar[i]), _CMP_GE_OQ);
                __m512 score = objective == COSINE ? level : objective == RBF ? exp2_of(level) : _mm512_set1_ps(1);
                total[v] = _mm512_mask3_fmadd_ps(score - cover[i], _mm512_set1_ps(weights[i]), total[v], above);
            }
        }
    }
    for (int v = 0; v < VECTORS; v++) _mm512_storeu_ps(sums + v * LANES, total[v]);
}

void products(const int16_t *candidate, const int16_t *points, long count, long dim, float *out) {
    for (long i = 0; i < count; i++) {
        int32_t sum = 0;
        for (long j = 0; j < dim; j++) sum += candidate[j] * points[i * dim + j];
        out[i] = sum;
    }
}
