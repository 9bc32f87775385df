//! Eight 64-bit words in two AVX2 registers, and exact products of limbs with the floating-point multiplier.
//!
//! A fused multiply-add rounds only once. Adding 2^103 therefore rounds a product to a multiple of 2^51, and a second
//! one yields the exact remainder. Both results lie in a range with a fixed exponent, where the bits of a double are a
//! constant plus an integer. That takes 50 multiplications instead of the 100 of 32-bit limbs.

use std::arch::x86_64::*;

use crate::{
    LANE_COUNT, LaneMask,
    field::{LIMB_COUNT, LIMB_PAIRS, MODULUS_LIMBS},
};

pub type Words = [__m256i; 2];
type Limbs = [Words; LIMB_COUNT];
/// The limbs of four lanes.
type HalfLimbs = [__m256i; LIMB_COUNT];

/// Doubles from here to twice as much are 1 apart.
const INTEGER_BASE: f64 = (1_u64 << 52) as f64;
/// Doubles from here to twice as much are 2^51 apart. A product of limbs is below this.
const HIGH_BASE: f64 = (1_u128 << 103) as f64;
/// A remainder has a magnitude below 2^51 in any rounding mode, so its sum with this has the exponent of [`INTEGER_BASE`].
const LOW_BASE: f64 = 1.5 * INTEGER_BASE;

/// Subtracts the bits of the bases from each folded column, and adds 2^8 p. A column is between -5 * 2^51 and 11 * 2^51, so
/// the result is positive and below 2^61.
const LIMB_OFFSETS: [u64; LIMB_COUNT] = {
    let (mut offsets, mut index) = ([0; LIMB_COUNT], 0);
    while index < LIMB_COUNT {
        // Column `index` has `index + 1` low halves and `index` high ones. The column that wraps around has the others.
        let (low_count, high_count) = (index + 1 + 19 * (LIMB_COUNT - index - 1), index + 19 * (LIMB_COUNT - index));
        offsets[index] = (MODULUS_LIMBS[index] << 8)
            .wrapping_sub(LOW_BASE.to_bits().wrapping_mul(low_count as u64))
            .wrapping_sub(HIGH_BASE.to_bits().wrapping_mul(high_count as u64));
        index += 1;
    }
    offsets
};

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn splat_word(word: u64) -> Words {
    [_mm256_set1_epi64x(word as i64); 2]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn load_words([a, b, c, d, e, f, g, h]: [u64; LANE_COUNT]) -> Words {
    [_mm256_setr_epi64x(a as _, b as _, c as _, d as _), _mm256_setr_epi64x(e as _, f as _, g as _, h as _)]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn store_words(words: Words) -> [u64; LANE_COUNT] {
    let mut lanes = [0; LANE_COUNT];
    for (lanes, half) in lanes.as_chunks_mut().0.iter_mut().zip(words) {
        *lanes = [
            _mm256_extract_epi64::<0>(half) as _,
            _mm256_extract_epi64::<1>(half) as _,
            _mm256_extract_epi64::<2>(half) as _,
            _mm256_extract_epi64::<3>(half) as _,
        ];
    }
    lanes
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn add_words(left: Words, right: Words) -> Words {
    [_mm256_add_epi64(left[0], right[0]), _mm256_add_epi64(left[1], right[1])]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn subtract_words(left: Words, right: Words) -> Words {
    [_mm256_sub_epi64(left[0], right[0]), _mm256_sub_epi64(left[1], right[1])]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn and_words(left: Words, right: Words) -> Words {
    [_mm256_and_si256(left[0], right[0]), _mm256_and_si256(left[1], right[1])]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn shift_left([low, high]: Words, bit_count: usize) -> Words {
    let counts = _mm256_set1_epi64x(bit_count as i64);
    [_mm256_sllv_epi64(low, counts), _mm256_sllv_epi64(high, counts)]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn shift_right([low, high]: Words, bit_count: usize) -> Words {
    let counts = _mm256_set1_epi64x(bit_count as i64);
    [_mm256_srlv_epi64(low, counts), _mm256_srlv_epi64(high, counts)]
}

/// Adds 19 times `carry`, which is below 2^32.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn add_top_carry(words: Words, [low, high]: Words) -> Words {
    let factor = _mm256_set1_epi64x(19);
    add_words(words, [_mm256_mul_epu32(low, factor), _mm256_mul_epu32(high, factor)])
}

/// Takes the lanes in `mask` from `other`.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn blend_words(mut words: Words, mask: LaneMask, other: Words) -> Words {
    for half in 0..2 {
        let bits = _mm256_set1_epi64x((mask >> (4 * half)).into());
        let signs = _mm256_castsi256_pd(_mm256_sllv_epi64(bits, _mm256_setr_epi64x(63, 62, 61, 60)));
        let blended = _mm256_blendv_pd(_mm256_castsi256_pd(words[half]), _mm256_castsi256_pd(other[half]), signs);
        words[half] = _mm256_castpd_si256(blended);
    }
    words
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn find_zero_words([low, high]: Words) -> LaneMask {
    let find_zeros = |half| _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(half, _mm256_setzero_si256())));
    (find_zeros(low) | find_zeros(high) << 4) as LaneMask
}

/// Transposes a matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn transpose_words(rows: [Words; LANE_COUNT]) -> [Words; LANE_COUNT] {
    let mut columns = rows;
    for block_index in 0..4 {
        let (row_half, column_half) = (block_index / 2, block_index % 2);
        let [a, b, c, d] = rows.as_chunks().0[row_half];
        let (a, b, c, d) = (a[column_half], b[column_half], c[column_half], d[column_half]);
        let even = (_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d));
        let odd = (_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d));
        let block = &mut columns[4 * column_half..];
        block[0][row_half] = _mm256_permute2x128_si256::<0x20>(even.0, even.1);
        block[1][row_half] = _mm256_permute2x128_si256::<0x20>(odd.0, odd.1);
        block[2][row_half] = _mm256_permute2x128_si256::<0x31>(even.0, even.1);
        block[3][row_half] = _mm256_permute2x128_si256::<0x31>(odd.0, odd.1);
    }
    columns
}

/// Converts one half of `limbs`, which are below 2^52.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn convert_limbs(limbs: &Limbs, half: usize) -> [__m256d; LIMB_COUNT] {
    let base = _mm256_set1_pd(INTEGER_BASE);
    let mut values = [base; LIMB_COUNT];
    for index in 0..LIMB_COUNT {
        values[index] = _mm256_sub_pd(_mm256_or_pd(_mm256_castsi256_pd(limbs[index][half]), base), base);
    }
    values
}

/// Adds the low half of the product to the column at `index`, and the high half to the next, each with the bits of its base.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_product(columns: &mut [__m256i; 10], index: usize, left: __m256d, right: __m256d) {
    let high = _mm256_fmadd_pd(left, right, _mm256_set1_pd(HIGH_BASE));
    let low = _mm256_fmadd_pd(left, right, _mm256_sub_pd(_mm256_set1_pd(HIGH_BASE + LOW_BASE), high));
    columns[index] = _mm256_add_epi64(columns[index], _mm256_castpd_si256(low));
    columns[index + 1] = _mm256_add_epi64(columns[index + 1], _mm256_castpd_si256(high));
}

/// Returns `low + 19 * high`, without the bases.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn fold_columns(columns: &[__m256i; 10]) -> HalfLimbs {
    let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
    for index in 0..LIMB_COUNT {
        let (offset, high) = (_mm256_set1_epi64x(LIMB_OFFSETS[index] as i64), columns[index + LIMB_COUNT]);
        let tripled = _mm256_add_epi64(high, _mm256_add_epi64(high, high));
        let wrapped = _mm256_add_epi64(tripled, _mm256_slli_epi64::<4>(high));
        limbs[index] = _mm256_add_epi64(_mm256_add_epi64(columns[index], offset), wrapped);
    }
    limbs
}

/// If it were inlined, the compiler would interleave several products and spill them all.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_half(left: &Limbs, right: &Limbs, half: usize) -> HalfLimbs {
    let (left, right) = (convert_limbs(left, half), convert_limbs(right, half));
    let mut columns = [_mm256_setzero_si256(); 10];
    for i in 0..LIMB_COUNT {
        for j in 0..LIMB_COUNT {
            add_product(&mut columns, i + j, left[i], right[j]);
        }
    }
    fold_columns(&columns)
}

/// Each product of two different limbs is computed once and counts twice.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn square_half(limbs: &Limbs, half: usize) -> HalfLimbs {
    let (values, mut columns) = (convert_limbs(limbs, half), [_mm256_setzero_si256(); 10]);
    for &(i, j) in &LIMB_PAIRS {
        add_product(&mut columns, i + j, values[i], values[j]);
    }
    for column in &mut columns {
        *column = _mm256_add_epi64(*column, *column);
    }
    for i in 0..LIMB_COUNT {
        add_product(&mut columns, 2 * i, values[i], values[i]);
    }
    fold_columns(&columns)
}

#[inline]
fn join_halves(low: HalfLimbs, high: HalfLimbs) -> Limbs {
    [[low[0], high[0]], [low[1], high[1]], [low[2], high[2]], [low[3], high[3]], [low[4], high[4]]]
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn multiply_limbs(left: &Limbs, right: &Limbs) -> Limbs {
    join_halves(multiply_half(left, right, 0), multiply_half(left, right, 1))
}

#[inline]
#[target_feature(enable = "avx2,fma")]
pub fn square_limbs(limbs: &Limbs) -> Limbs {
    join_halves(square_half(limbs, 0), square_half(limbs, 1))
}
