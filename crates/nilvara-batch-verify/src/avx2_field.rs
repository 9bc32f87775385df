//! Arithmetic modulo p = 2^255 - 19 on eight independent values, with AVX2.
//!
//! A register holds one 32-bit limb of every lane. The multiplier takes four lanes, so a product is computed once for
//! the even lanes and once for the odd ones.

use std::arch::x86_64::*;

use crate::{LANE_COUNT, LaneBytes, LaneMask};

pub const LIMB_COUNT: usize = 10;

pub type Register = __m256i;
type Limbs = [__m256i; LIMB_COUNT];

/// Limb `i` has the weight 2^ceil(25.5 i), and is below 3 * 2^width + 2^18. So 19 times a limb fits 32 bits, and so does 38
/// times an odd one.
#[derive(Clone, Copy)]
pub struct FieldVector(pub Limbs);

/// Each limb is below 2^width + 2^18, so a sum or a difference of two products needs no carry.
#[derive(Clone, Copy)]
pub struct Product(pub Limbs);

/// The bounds on limb `index` of a [`FieldVector`] and of a [`Product`].
#[cfg(test)]
pub fn get_limb_bounds(index: usize) -> [u64; 2] {
    [3, 1].map(|factor| (factor << get_limb_width(index)) + (1 << 18))
}

const fn get_limb_width(index: usize) -> usize {
    26 - index % 2
}

pub const fn get_limb_offset(index: usize) -> usize {
    (51 * index).div_ceil(2)
}

const fn get_limb_mask(index: usize) -> i32 {
    (1 << get_limb_width(index)) - 1
}

/// Every limb lies within four consecutive bytes.
#[inline]
fn extract_limb(bytes: &[u8; 32], index: usize) -> i32 {
    let offset = get_limb_offset(index);
    i32::from_le_bytes(bytes[offset / 8..].as_chunks().0[0]) >> (offset % 8) & get_limb_mask(index)
}

/// Returns the bits of `limb` within the width of limb `index`, and those above it.
#[inline]
#[target_feature(enable = "avx2")]
fn split_limb(limb: __m256i, index: usize) -> (__m256i, __m256i) {
    let (mask, width) = (_mm256_set1_epi32(get_limb_mask(index)), _mm256_set1_epi32(get_limb_width(index) as i32));
    (_mm256_and_si256(limb, mask), _mm256_srlv_epi32(limb, width))
}

/// Sets all bits of the lanes in `mask`.
#[inline]
#[target_feature(enable = "avx2")]
fn expand_mask(mask: LaneMask) -> __m256i {
    let lane_bits = _mm256_setr_epi32(1, 2, 4, 8, 16, 32, 64, 128);
    _mm256_cmpeq_epi32(_mm256_and_si256(_mm256_set1_epi32(mask.into()), lane_bits), lane_bits)
}

#[inline]
#[target_feature(enable = "avx2")]
fn collect_sign_bits(lanes: __m256i) -> LaneMask {
    _mm256_movemask_ps(_mm256_castsi256_ps(lanes)) as LaneMask
}

#[inline]
#[target_feature(enable = "avx2")]
fn scale_limbs(mut limbs: Limbs, factor: i32) -> Limbs {
    for limb in &mut limbs {
        *limb = _mm256_mullo_epi32(*limb, _mm256_set1_epi32(factor));
    }
    limbs
}

/// Returns one 64-bit column of the product of the even lanes. It is below 125 * (3.01 * 2^26)^2, and so below 2^63.
///
/// A product of two odd limbs counts twice, and one that wraps around counts 19 times. A square computes each product
/// of two different limbs once.
#[inline]
#[target_feature(enable = "avx2")]
fn sum_column<const COLUMN: usize, const IS_SQUARE: bool>(left: &[Limbs; 2], right: &[[Limbs; 2]; 2]) -> __m256i {
    let mut sum = _mm256_setzero_si256();
    for i in 0..LIMB_COUNT {
        let j = (COLUMN + LIMB_COUNT - i) % LIMB_COUNT;
        let (odd_pair_index, wrap_index) = (i & j & 1, usize::from(i > COLUMN));
        if !IS_SQUARE {
            sum = _mm256_add_epi64(sum, _mm256_mul_epu32(left[odd_pair_index][i], right[0][wrap_index][j]));
        } else if i <= j {
            let product = _mm256_mul_epu32(left[usize::from(i < j)][i], right[odd_pair_index][wrap_index][j]);
            sum = _mm256_add_epi64(sum, product);
        }
    }
    sum
}

/// `INDEX` is a constant because the compiler does not unroll a loop over these steps.
#[inline]
#[target_feature(enable = "avx2")]
fn carry_column<const INDEX: usize>(columns: &mut Limbs) {
    let mut carry = _mm256_srlv_epi64(columns[INDEX], _mm256_set1_epi64x(get_limb_width(INDEX) as i64));
    columns[INDEX] = _mm256_and_si256(columns[INDEX], _mm256_set1_epi64x(get_limb_mask(INDEX).into()));
    if INDEX == LIMB_COUNT - 1 {
        let tripled = _mm256_add_epi64(carry, _mm256_add_epi64(carry, carry));
        carry = _mm256_add_epi64(tripled, _mm256_slli_epi64::<4>(carry));
    }
    columns[(INDEX + 1) % LIMB_COUNT] = _mm256_add_epi64(columns[(INDEX + 1) % LIMB_COUNT], carry);
}

/// Multiplies the lanes that start at bit `SHIFT` of each 64 bits, and returns 0 in the others.
#[inline]
#[target_feature(enable = "avx2")]
fn multiply_half<const SHIFT: i32, const IS_SQUARE: bool>(left: &Limbs, right: &Limbs) -> Limbs {
    let (mut left, mut right) = (*left, if IS_SQUARE { *left } else { *right });
    for index in 0..LIMB_COUNT {
        left[index] = _mm256_srli_epi64::<SHIFT>(left[index]);
        right[index] = _mm256_srli_epi64::<SHIFT>(right[index]);
    }
    let left = &[left, scale_limbs(left, 2)];
    let wrapped = scale_limbs(right, 19);
    let right = &[[right, wrapped], [scale_limbs(right, 2), scale_limbs(wrapped, 2)]];
    let mut columns = [
        sum_column::<0, IS_SQUARE>(left, right),
        sum_column::<1, IS_SQUARE>(left, right),
        sum_column::<2, IS_SQUARE>(left, right),
        sum_column::<3, IS_SQUARE>(left, right),
        sum_column::<4, IS_SQUARE>(left, right),
        sum_column::<5, IS_SQUARE>(left, right),
        sum_column::<6, IS_SQUARE>(left, right),
        sum_column::<7, IS_SQUARE>(left, right),
        sum_column::<8, IS_SQUARE>(left, right),
        sum_column::<9, IS_SQUARE>(left, right),
    ];
    // Two interleaved carry chains. The last carries, into limbs 1 and 6, are below 2^17.
    carry_column::<0>(&mut columns);
    carry_column::<5>(&mut columns);
    carry_column::<1>(&mut columns);
    carry_column::<6>(&mut columns);
    carry_column::<2>(&mut columns);
    carry_column::<7>(&mut columns);
    carry_column::<3>(&mut columns);
    carry_column::<8>(&mut columns);
    carry_column::<4>(&mut columns);
    carry_column::<9>(&mut columns);
    carry_column::<5>(&mut columns);
    carry_column::<0>(&mut columns);
    for column in &mut columns {
        *column = _mm256_slli_epi64::<SHIFT>(*column);
    }
    columns
}

/// Transposes a matrix of 32-bit words.
#[inline]
#[target_feature(enable = "avx2")]
pub fn transpose_words(rows: [__m256i; LANE_COUNT]) -> [__m256i; LANE_COUNT] {
    let [mut pairs, mut quadruples, mut columns] = [rows; 3];
    for index in [0, 2, 4, 6] {
        pairs[index] = _mm256_unpacklo_epi32(rows[index], rows[index + 1]);
        pairs[index + 1] = _mm256_unpackhi_epi32(rows[index], rows[index + 1]);
    }
    for (index, source) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
        quadruples[index] = _mm256_unpacklo_epi64(pairs[source], pairs[source + 2]);
        quadruples[index + 1] = _mm256_unpackhi_epi64(pairs[source], pairs[source + 2]);
    }
    for index in 0..4 {
        columns[index] = _mm256_permute2x128_si256::<0x20>(quadruples[index], quadruples[index + 4]);
        columns[index + 4] = _mm256_permute2x128_si256::<0x31>(quadruples[index], quadruples[index + 4]);
    }
    columns
}

/// Takes the lanes in `mask` from `other`.
#[inline]
#[target_feature(enable = "avx2")]
pub fn blend_limbs(limbs: &mut Limbs, mask: LaneMask, other: &Limbs) {
    let mask = expand_mask(mask);
    for index in 0..LIMB_COUNT {
        limbs[index] = _mm256_blendv_epi8(limbs[index], other[index], mask);
    }
}

/// Moves lane `i ^ distance` to lane `i`.
#[target_feature(enable = "avx2")]
pub fn swap_limb_lanes(limbs: &mut Limbs, distance: usize) {
    let sources = _mm256_xor_si256(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32(distance as i32));
    for limb in limbs {
        *limb = _mm256_permutevar8x32_epi32(*limb, sources);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_limbs(left: &Limbs, right: &Limbs) -> Limbs {
    let mut limbs = *left;
    for index in 0..LIMB_COUNT {
        limbs[index] = _mm256_add_epi32(left[index], right[index]);
    }
    limbs
}

/// Adds `multiple` times p first, whose limbs must exceed those of `right`.
#[inline]
#[target_feature(enable = "avx2")]
fn subtract_limbs(left: &Limbs, right: &Limbs, multiple: i32) -> Limbs {
    let mut limbs = *left;
    for index in 0..LIMB_COUNT {
        let offset = _mm256_set1_epi32(multiple * (get_limb_mask(index) - if index == 0 { 18 } else { 0 }));
        limbs[index] = _mm256_sub_epi32(_mm256_add_epi32(left[index], offset), right[index]);
    }
    limbs
}

impl Product {
    #[inline]
    pub fn to_factor(self) -> FieldVector {
        FieldVector(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> FieldVector {
        FieldVector(add_limbs(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn sub(&self, other: &Self) -> FieldVector {
        FieldVector(subtract_limbs(&self.0, &other.0, 2))
    }
}

impl FieldVector {
    /// Ignores bit 255.
    #[target_feature(enable = "avx2")]
    pub fn from_bytes(bytes: &LaneBytes) -> Self {
        let mut limbs = [_mm256_setzero_si256(); LIMB_COUNT];
        for index in 0..LIMB_COUNT {
            let mut lanes = [0; LANE_COUNT];
            for lane in 0..LANE_COUNT {
                lanes[lane] = extract_limb(&bytes[lane], index);
            }
            let [a, b, c, d, e, f, g, h] = lanes;
            limbs[index] = _mm256_setr_epi32(a, b, c, d, e, f, g, h);
        }
        Self(limbs)
    }

    /// Puts the same value in every lane.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_constant(words: [u64; 4]) -> Self {
        let (bytes, mut limbs) = (words.map(u64::to_le_bytes), [_mm256_setzero_si256(); LIMB_COUNT]);
        for index in 0..LIMB_COUNT {
            limbs[index] = _mm256_set1_epi32(extract_limb(&bytes.as_flattened().as_chunks().0[0], index));
        }
        Self(limbs)
    }

    /// Accepts any 32-bit limbs: each carry is below 2^7, and the highest one wraps around as 2^255 = 19.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn from_wide_limbs(mut limbs: Limbs) -> Self {
        let mut carry = _mm256_mullo_epi16(split_limb(limbs[LIMB_COUNT - 1], LIMB_COUNT - 1).1, _mm256_set1_epi32(19));
        for index in 0..LIMB_COUNT {
            let (remainder, next_carry) = split_limb(limbs[index], index);
            (limbs[index], carry) = (_mm256_add_epi32(remainder, carry), next_carry);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn add(&self, other: &Self) -> Self {
        Self::from_wide_limbs(add_limbs(&self.0, &other.0))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn sub(&self, other: &Self) -> Self {
        Self::from_wide_limbs(subtract_limbs(&self.0, &other.0, 4))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn multiply_lanes<const IS_SQUARE: bool>(&self, other: &Self) -> Limbs {
        let mut limbs = multiply_half::<0, IS_SQUARE>(&self.0, &other.0);
        let odd_limbs = multiply_half::<32, IS_SQUARE>(&self.0, &other.0);
        for index in 0..LIMB_COUNT {
            limbs[index] = _mm256_or_si256(limbs[index], odd_limbs[index]);
        }
        limbs
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn compute_product(&self, other: &Self) -> Product {
        Product(self.multiply_lanes::<false>(other))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn square_in_place(&mut self) {
        self.0 = self.multiply_lanes::<true>(self);
    }

    /// Returns the representative below p. After one carry the value is below 2p, so p is subtracted at most once: exactly if adding 19
    /// carries into bit 255.
    #[target_feature(enable = "avx2")]
    pub fn to_canonical(mut self) -> Self {
        self = Self::from_wide_limbs(self.0);
        let mut carry = _mm256_set1_epi32(19);
        for index in 0..LIMB_COUNT {
            carry = split_limb(_mm256_add_epi32(self.0[index], carry), index).1;
        }
        carry = _mm256_mullo_epi32(carry, _mm256_set1_epi32(19));
        for index in 0..LIMB_COUNT {
            (self.0[index], carry) = split_limb(_mm256_add_epi32(self.0[index], carry), index);
        }
        self
    }

    #[target_feature(enable = "avx2")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let mut mask = LaneMask::MAX;
        for limb in self.to_canonical().0 {
            mask &= collect_sign_bits(_mm256_cmpeq_epi32(limb, _mm256_setzero_si256()));
        }
        mask
    }

    #[target_feature(enable = "avx2")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        collect_sign_bits(_mm256_slli_epi32::<31>(self.to_canonical().0[0]))
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn get_limb(&self, index: usize, lane: usize) -> u64 {
        (_mm256_cvtsi256_si32(_mm256_permutevar8x32_epi32(self.0[index], _mm256_set1_epi32(lane as i32))) as u32).into()
    }

    #[cfg(test)]
    #[target_feature(enable = "avx2")]
    pub fn set_limb(&mut self, index: usize, lane: usize, value: u64) {
        self.0[index] = _mm256_blendv_epi8(self.0[index], _mm256_set1_epi32(value as i32), expand_mask(1 << lane));
    }
}
