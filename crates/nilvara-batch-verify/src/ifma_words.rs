//! Eight 64-bit words in one AVX-512 register, and products of limbs with the instructions of IFMA.

use std::arch::x86_64::*;

use crate::{
    LANE_COUNT, LaneMask,
    field::{LIMB_COUNT, LIMB_PAIRS},
};

pub type Words = __m512i;

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn splat_word(word: u64) -> Words {
    _mm512_set1_epi64(word as i64)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn load_words([a, b, c, d, e, f, g, h]: [u64; LANE_COUNT]) -> Words {
    _mm512_setr_epi64(a as _, b as _, c as _, d as _, e as _, f as _, g as _, h as _)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn store_words(words: Words) -> [u64; LANE_COUNT] {
    crate::avx2_words::store_words([_mm512_extracti64x4_epi64::<0>(words), _mm512_extracti64x4_epi64::<1>(words)])
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn add_words(left: Words, right: Words) -> Words {
    _mm512_add_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn subtract_words(left: Words, right: Words) -> Words {
    _mm512_sub_epi64(left, right)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn and_words(left: Words, right: Words) -> Words {
    _mm512_and_si512(left, right)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn shift_left(words: Words, bit_count: usize) -> Words {
    _mm512_sllv_epi64(words, splat_word(bit_count as u64))
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn shift_right(words: Words, bit_count: usize) -> Words {
    _mm512_srlv_epi64(words, splat_word(bit_count as u64))
}

/// Adds 19 times `carry`, which is below 2^32.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn add_top_carry(words: Words, carry: Words) -> Words {
    _mm512_madd52lo_epu64(words, carry, splat_word(19))
}

/// Takes the lanes in `mask` from `other`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn blend_words(words: Words, mask: LaneMask, other: Words) -> Words {
    _mm512_mask_blend_epi64(mask, words, other)
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn find_zero_words(words: Words) -> LaneMask {
    _mm512_testn_epi64_mask(words, words)
}

/// Transposes a matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn transpose_words(mut rows: [Words; LANE_COUNT]) -> [Words; LANE_COUNT] {
    let low_halves = _mm512_setr_epi64(0, 8, 1, 9, 2, 10, 3, 11);
    let high_halves = _mm512_setr_epi64(4, 12, 5, 13, 6, 14, 7, 15);
    for _ in 0..LANE_COUNT.ilog2() {
        let previous_rows = rows;
        for index in 0..LANE_COUNT / 2 {
            let (first, second) = (previous_rows[index], previous_rows[index + LANE_COUNT / 2]);
            rows[2 * index] = _mm512_permutex2var_epi64(first, low_halves, second);
            rows[2 * index + 1] = _mm512_permutex2var_epi64(first, high_halves, second);
        }
    }
    rows
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_columns(columns: &mut [Words; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// Each of the ten columns is below 2^56, so `low + 19 * high` is below 2^61.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn fold_columns(columns: [Words; 10]) -> [Words; LIMB_COUNT] {
    let mut limbs = [splat_word(0); LIMB_COUNT];
    for index in 0..LIMB_COUNT {
        limbs[index] =
            _mm512_add_epi64(columns[index], _mm512_mullo_epi64(columns[index + LIMB_COUNT], splat_word(19)));
    }
    limbs
}

/// The high half of a limb product has weight 2^52, so it counts twice in the next column.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn multiply_limbs(left: &[Words; LIMB_COUNT], right: &[Words; LIMB_COUNT]) -> [Words; LIMB_COUNT] {
    let mut columns = [splat_word(0); 10];
    for i in 0..LIMB_COUNT {
        for j in 0..LIMB_COUNT {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], left[i], right[j]);
        }
    }
    double_columns(&mut columns);
    for i in 0..LIMB_COUNT {
        for j in 0..LIMB_COUNT {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], left[i], right[j]);
        }
    }
    fold_columns(columns)
}

/// Each product of two different limbs is computed once and counts twice.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn square_limbs(limbs: &[Words; LIMB_COUNT]) -> [Words; LIMB_COUNT] {
    let mut columns = [splat_word(0); 10];
    for &(i, j) in &LIMB_PAIRS {
        columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
    }
    double_columns(&mut columns);
    for &(i, j) in &LIMB_PAIRS {
        columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
    }
    for i in 0..LIMB_COUNT {
        columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
    }
    double_columns(&mut columns);
    for i in 0..LIMB_COUNT {
        columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
    }
    fold_columns(columns)
}
