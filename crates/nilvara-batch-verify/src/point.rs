//! Eight independent points of the curve -x² + y² = 1 + d x² y².

use std::arch::x86_64::*;

use crate::field::{FieldVector, INTERLEAVED_COUNT, LANE_COUNT, LaneBytes, compute_root_powers, load_words};

/// -121665 / 121666.
const CURVE_D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const SQRT_MINUS_ONE: [u64; 4] = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

/// The 20 limbs of one point, and padding.
pub type PackedPoint = [__m512i; 3];

/// Points with z = 1, as y - x, y + x, 2 d x y and its negative.
#[derive(Clone, Copy)]
pub struct AffineVector([FieldVector; 4]);

impl AffineVector {
    /// Returns `None` unless every lane is on the curve. As ZIP 215 requires, y may be unreduced, and x = 0 may have
    /// either sign.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_compressed(bytes: &[LaneBytes; INTERLEAVED_COUNT]) -> Option<[Self; INTERLEAVED_COUNT]> {
        let (one, curve_d) = (FieldVector::from_integer(1), FieldVector::from_constant(CURVE_D));
        let [mut numerators, mut denominators, mut products] = [[one; INTERLEAVED_COUNT]; 3];
        for index in 0..INTERLEAVED_COUNT {
            let y_squared = FieldVector::from_words(load_words(&bytes[index])).square();
            (numerators[index], denominators[index]) = (y_squared.sub(&one), y_squared.mul(&curve_d).add(&one));
            products[index] = numerators[index].mul(&denominators[index]);
        }
        let (powers, mut points) = (compute_root_powers(&products), [Self([one; 4]); INTERLEAVED_COUNT]);
        for index in 0..INTERLEAVED_COUNT {
            let (words, numerator, denominator) = (load_words(&bytes[index]), &numerators[index], &denominators[index]);
            // If the quotient is a square, this is a square root of it or of its negative.
            let root = powers[index].mul(numerator);
            let find_solved_lanes = |x: &FieldVector| x.square().mul(denominator).sub(numerator).find_zero_lanes();
            let x = root.mul(&FieldVector::from_constant(SQRT_MINUS_ONE)).blend_lanes(find_solved_lanes(&root), &root);
            let sign_mask = _mm512_test_epi64_mask(words[3], _mm512_set1_epi64(i64::MIN));
            let (x, y) = (x.blend_lanes(x.find_odd_lanes() ^ sign_mask, &x.neg()), FieldVector::from_words(words));
            if find_solved_lanes(&x) != __mmask8::MAX {
                return None;
            }
            let scaled_t = x.add(&x).mul(&y).mul(&curve_d);
            points[index] = Self([y.sub(&x), y.add(&x), scaled_t, scaled_t.neg()]);
        }
        Some(points)
    }
}

/// Extended coordinates: the point is (x / z, y / z), and x y = z t.
///
/// The formulas for addition and doubling are complete: they hold for equal points and for points of small order too.
#[derive(Clone, Copy)]
pub struct PointVector {
    x: FieldVector,
    y: FieldVector,
    z: FieldVector,
    t: FieldVector,
}

/// Transposes a matrix of 64-bit words.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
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

impl PointVector {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (FieldVector::from_integer(0), FieldVector::from_integer(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_packed(points: [&PackedPoint; LANE_COUNT]) -> Self {
        let mut matrices = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
        for index in 0..3 {
            for lane in 0..LANE_COUNT {
                matrices[index][lane] = points[lane][index];
            }
            matrices[index] = transpose_words(matrices[index]);
        }
        let get_coordinate = |index: usize| FieldVector(matrices.as_flattened().as_chunks().0[index]);
        Self { x: get_coordinate(0), y: get_coordinate(1), z: get_coordinate(2), t: get_coordinate(3) }
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn pack_identity() -> [PackedPoint; LANE_COUNT] {
        let mut points = [[_mm512_setzero_si512(); 3]; LANE_COUNT];
        Self::create_identity().pack_lanes(|lane, index, words| points[lane][index] = words);
        points
    }

    /// Passes each lane, each index of its [`PackedPoint`] and the words at that index to `store_words`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn pack_lanes(&self, mut store_words: impl FnMut(usize, usize, __m512i)) {
        let coordinates = [&self.x, &self.y, &self.z, &self.t, &self.t];
        for index in 0..3 {
            let get_limb = |offset: usize| coordinates[offset / 5].0[offset % 5];
            let rows = transpose_words(std::array::from_fn(|row| get_limb(index * LANE_COUNT + row)));
            for lane in 0..LANE_COUNT {
                store_words(lane, index, rows[lane]);
            }
        }
    }

    /// Adds the point with the given y - x, y + x and 2 d t. `z_product` is twice the product of both z.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_coordinates(&mut self, [difference, sum, scaled_t]: &[FieldVector; 3], z_product: &FieldVector) {
        let (a, b, c) = (self.y.sub(&self.x).mul(difference), self.y.add(&self.x).mul(sum), self.t.mul(scaled_t));
        let (e, f, g, h) = (b.sub(&a), z_product.sub(&c), z_product.add(&c), b.add(&a));
        self.x = e.mul(&f);
        self.y = g.mul(&h);
        self.z = f.mul(&g);
        self.t = e.mul(&h);
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_assign(&mut self, Self { x, y, z, t }: &Self) {
        let scaled_t = t.add(t).mul(&FieldVector::from_constant(CURVE_D));
        self.add_coordinates(&[y.sub(x), y.add(x), scaled_t], &z.add(z).mul(&self.z));
    }

    /// Adds the point in `lane` of `points` to every lane, but subtracts it from those in `negative_mask`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_affine_lane(&mut self, AffineVector(points): &AffineVector, lane: usize, negative_mask: __mmask8) {
        let sources = _mm512_mask_set1_epi64(_mm512_set1_epi64(lane as i64), negative_mask, (LANE_COUNT + lane) as i64);
        let mut coordinates = [self.z; 3];
        for index in 0..3 {
            for limb in 0..5 {
                let (positive, negative) = (points[index].0[limb], points[index ^ 1].0[limb]);
                coordinates[index].0[limb] = _mm512_permutex2var_epi64(positive, sources, negative);
            }
        }
        self.add_coordinates(&coordinates, &self.z.add(&self.z));
    }

    /// Doubling does not read t, so only the last one computes it.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn double_repeatedly(&mut self, count: usize) {
        for remaining_count in (0..count).rev() {
            let (x_squared, y_squared, z_squared) = (self.x.square(), self.y.square(), self.z.square());
            let (g, h) = (x_squared.sub(&y_squared), x_squared.add(&y_squared));
            let (e, f) = (h.sub(&self.x.add(&self.y).square()), z_squared.add(&z_squared).add(&g));
            self.x = e.mul(&f);
            self.y = g.mul(&h);
            self.z = f.mul(&g);
            if remaining_count == 0 {
                self.t = e.mul(&h);
            }
        }
    }

    /// Returns lane `i ^ distance` in lane `i`.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn swap_lanes(mut self, distance: usize) -> Self {
        let sources = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance as i64));
        for limb in [&mut self.x.0, &mut self.y.0, &mut self.z.0, &mut self.t.0].into_iter().flatten() {
            *limb = _mm512_permutexvar_epi64(sources, *limb);
        }
        self
    }

    /// The degenerate value with z = 0 is not the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn find_identity_lanes(&self) -> __mmask8 {
        self.x.find_zero_lanes() & self.y.sub(&self.z).find_zero_lanes() & !self.z.find_zero_lanes()
    }
}
