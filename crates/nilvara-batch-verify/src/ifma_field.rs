//! Arithmetic modulo p = 2^255 - 19 on eight independent values, with AVX-512 IFMA.

use std::arch::x86_64::*;

use crate::{LANE_COUNT, LaneBytes, LaneMask};

pub const LIMB_COUNT: usize = 5;
const LIMB_MASK: i64 = (1 << 51) - 1;
const LIMB_PAIRS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

pub type Register = __m512i;

/// Five limbs in radix 2^51. Every limb is below 2^51 + 2^18, so it fits the multiplier's 52-bit inputs.
#[derive(Clone, Copy)]
pub struct FieldVector(pub [__m512i; 5]);

/// The limbs of a product before its carries, each below 2^61. A sum of products thus needs one carry instead of three.
#[derive(Clone, Copy)]
pub struct Product(pub [__m512i; 5]);

/// The bounds on limb `index` of a [`FieldVector`] and of a [`Product`].
#[cfg(test)]
pub fn get_limb_bounds(_: usize) -> [u64; 2] {
    [(1 << 51) + (1 << 18), 1 << 61]
}

pub const fn get_limb_offset(index: usize) -> usize {
    51 * index
}

/// Returns the four 64-bit words of each lane, least significant first.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn load_words(bytes: &LaneBytes) -> [__m512i; 4] {
    let mut words = [_mm512_setzero_si512(); 4];
    for index in 0..4 {
        let mut lanes = [0; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            lanes[lane] = i64::from_le_bytes(bytes[lane].as_chunks().0[index]);
        }
        let [a, b, c, d, e, f, g, h] = lanes;
        words[index] = _mm512_setr_epi64(a, b, c, d, e, f, g, h);
    }
    words
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_columns(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// Transposes a matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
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

/// Takes the lanes in `mask` from `other`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn blend_limbs(limbs: &mut [__m512i; 5], mask: LaneMask, other: &[__m512i; 5]) {
    for index in 0..5 {
        limbs[index] = _mm512_mask_blend_epi64(mask, limbs[index], other[index]);
    }
}

/// Moves lane `i ^ distance` to lane `i`.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn swap_limb_lanes(limbs: &mut [__m512i; 5], distance: usize) {
    let sources = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance as i64));
    for limb in limbs {
        *limb = _mm512_permutexvar_epi64(sources, *limb);
    }
}

impl Product {
    /// Each of the ten columns is below 2^56, so `low + 19 * high` is below 2^61.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_columns(columns: [__m512i; 10]) -> Self {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for index in 0..5 {
            limbs[index] =
                _mm512_add_epi64(columns[index], _mm512_mullo_epi64(columns[index + 5], _mm512_set1_epi64(19)));
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_factor(self) -> FieldVector {
        FieldVector::from_wide_limbs(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> FieldVector {
        let mut limbs = self.0;
        for index in 0..5 {
            limbs[index] = _mm512_add_epi64(limbs[index], other.0[index]);
        }
        FieldVector::from_wide_limbs(limbs)
    }

    /// Adds 2^11 p first, whose limbs exceed those of `other`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sub(&self, other: &Self) -> FieldVector {
        let mut limbs = self.0;
        for index in 0..5 {
            let offset = _mm512_set1_epi64(if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK } << 11);
            limbs[index] = _mm512_sub_epi64(_mm512_add_epi64(limbs[index], offset), other.0[index]);
        }
        FieldVector::from_wide_limbs(limbs)
    }
}

impl FieldVector {
    /// Ignores bit 255.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_bytes(bytes: &LaneBytes) -> Self {
        Self::from_words(load_words(bytes))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_words(words: [__m512i; 4]) -> Self {
        let mut limbs = [
            words[0],
            _mm512_or_si512(_mm512_srli_epi64::<51>(words[0]), _mm512_slli_epi64::<13>(words[1])),
            _mm512_or_si512(_mm512_srli_epi64::<38>(words[1]), _mm512_slli_epi64::<26>(words[2])),
            _mm512_or_si512(_mm512_srli_epi64::<25>(words[2]), _mm512_slli_epi64::<39>(words[3])),
            _mm512_srli_epi64::<12>(words[3]),
        ];
        for limb in &mut limbs {
            *limb = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK));
        }
        Self(limbs)
    }

    /// Puts the same value in every lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_constant(words: [u64; 4]) -> Self {
        let broadcast_word = |index: usize| _mm512_set1_epi64(words[index] as i64);
        Self::from_words([broadcast_word(0), broadcast_word(1), broadcast_word(2), broadcast_word(3)])
    }

    /// Accepts any 64-bit limbs: each carry is below 2^13, and the highest one wraps around as 2^255 = 19.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_wide_limbs(wide_limbs: [__m512i; 5]) -> Self {
        let mut limbs = wide_limbs;
        for index in 0..5 {
            let remainder = _mm512_and_si512(wide_limbs[index], _mm512_set1_epi64(LIMB_MASK));
            let carry = _mm512_srli_epi64::<51>(wide_limbs[(index + 4) % 5]);
            limbs[index] = match index {
                0 => _mm512_madd52lo_epu64(remainder, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(remainder, carry),
            };
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Product(self.0).add(&Product(other.0))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sub(&self, other: &Self) -> Self {
        Product(self.0).sub(&Product(other.0))
    }

    /// The high half of a limb product has weight 2^52, so it counts twice in the next column.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_product(&self, other: &Self) -> Product {
        let mut columns = [_mm512_setzero_si512(); 10];
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], self.0[i], other.0[j]);
            }
        }
        double_columns(&mut columns);
        for i in 0..5 {
            for j in 0..5 {
                columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], self.0[i], other.0[j]);
            }
        }
        Product::from_columns(columns)
    }

    /// Each product of two different limbs is computed once and counts twice.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn square_in_place(&mut self) {
        let (limbs, mut columns) = (self.0, [_mm512_setzero_si512(); 10]);
        for &(i, j) in &LIMB_PAIRS {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
        }
        double_columns(&mut columns);
        for &(i, j) in &LIMB_PAIRS {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
        }
        for i in 0..5 {
            columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
        }
        double_columns(&mut columns);
        for i in 0..5 {
            columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
        }
        *self = Product::from_columns(columns).to_factor();
    }

    /// Returns the 51-bit limbs of the representative below p. The value is below 2p, so p is subtracted at most once:
    /// exactly if adding 19 carries into bit 255.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_canonical(self) -> Self {
        let (mut limbs, mut carry) = (self.0, _mm512_set1_epi64(19));
        for limb in limbs {
            carry = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry));
        }
        carry = _mm512_mul_epu32(carry, _mm512_set1_epi64(19));
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            (*limb, carry) = (_mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK)), _mm512_srli_epi64::<51>(sum));
        }
        Self(limbs)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let mut mask = LaneMask::MAX;
        for limb in self.to_canonical().0 {
            mask &= _mm512_testn_epi64_mask(limb, limb);
        }
        mask
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical().0[0], _mm512_set1_epi64(1))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn get_limb(&self, index: usize, lane: usize) -> u64 {
        _mm512_mask_reduce_or_epi64(1 << lane, self.0[index]) as u64
    }

    #[cfg(test)]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn set_limb(&mut self, index: usize, lane: usize, value: u64) {
        self.0[index] = _mm512_mask_set1_epi64(self.0[index], 1 << lane, value as i64);
    }
}
