//! Eight independent points of the curve -x² + y² = 1 + d x² y².

use crate::{LANE_COUNT, LaneBytes, Term, field::LIMB_COUNT};

/// -121665 / 121666.
pub const CURVE_D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
pub const SQRT_MINUS_ONE: [u64; 4] = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
/// 2^-1.
pub const ONE_HALF: [u64; 4] = [0xfffffffffffffff7, u64::MAX, u64::MAX, 0x3fffffffffffffff];

/// The four coordinates of one point per lane.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct StoredPoints(pub [[[u64; LANE_COUNT]; LIMB_COUNT]; 4]);

/// Returns the compressed points of `terms`. Unused lanes repeat the first.
pub fn list_encodings<const VECTOR_COUNT: usize>(terms: &[Term]) -> [LaneBytes; VECTOR_COUNT] {
    let mut encodings = [[terms[0].1; LANE_COUNT]; VECTOR_COUNT];
    encodings.as_flattened_mut().iter_mut().zip(terms).for_each(|(encoding, term)| *encoding = term.1);
    encodings
}

macro_rules! define_points {
    ($features:literal) => {
        const PACKED_LENGTH: usize = (3 * LIMB_COUNT).div_ceil(LANE_COUNT);

        /// One point with z = 1, as the limbs of (y - x) / 2, (y + x) / 2 and d x y, and padding. It fills two cache lines.
        #[derive(Clone, Copy)]
        #[repr(align(64))]
        struct PackedPoint([Words; PACKED_LENGTH]);

        impl PackedPoint {
            #[inline]
            #[target_feature(enable = $features)]
            fn prefetch_limbs(&self) {
                for index in 0..PACKED_LENGTH {
                    _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(&self.0[index]).cast());
                }
            }
        }

        type InterleavedVectors = [FieldVector; INTERLEAVED_COUNT];

        /// Returns `value^(2^count) * factor` for each of `values`.
        #[target_feature(enable = $features)]
        fn square_and_multiply(
            values: &InterleavedVectors,
            count: usize,
            factors: &InterleavedVectors,
        ) -> InterleavedVectors {
            let mut values = *values;
            for _ in 0..count {
                for index in 0..INTERLEAVED_COUNT {
                    values[index] = values[index].square();
                }
            }
            for index in 0..INTERLEAVED_COUNT {
                values[index] = values[index].mul(&factors[index]);
            }
            values
        }

        /// Raises `values` to the power (p - 5) / 8, which is 2^252 - 3. `ones_n` has the exponent 2^n - 1.
        #[target_feature(enable = $features)]
        fn compute_root_powers(values: &InterleavedVectors) -> InterleavedVectors {
            let ones_2 = square_and_multiply(values, 1, values);
            let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
            let ones_5 = square_and_multiply(&ones_4, 1, values);
            let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
            let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
            let ones_40 = square_and_multiply(&ones_20, 20, &ones_20);
            let ones_50 = square_and_multiply(&ones_40, 10, &ones_10);
            let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
            let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
            let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
            square_and_multiply(&ones_250, 2, values)
        }

        /// Returns the numerator and the denominator of x².
        #[inline]
        #[target_feature(enable = $features)]
        fn compute_quotient(y: &FieldVector) -> (FieldVector, FieldVector) {
            let (one, y_squared) = (FieldVector::from_integer(1), y.square());
            (y_squared.sub(&one), y_squared.mul(&FieldVector::from_constant(CURVE_D)).add(&one))
        }

        /// Returns a square root of x² or of -x² for each compressed point that is on the curve.
        #[target_feature(enable = $features)]
        fn compute_roots(bytes: &[LaneBytes; INTERLEAVED_COUNT]) -> InterleavedVectors {
            let [mut roots, mut products] = [[FieldVector::from_integer(0); INTERLEAVED_COUNT]; 2];
            for index in 0..INTERLEAVED_COUNT {
                let (numerator, denominator) = compute_quotient(&FieldVector::from_bytes(&bytes[index]));
                (roots[index], products[index]) = (numerator, numerator.mul(&denominator));
            }
            square_and_multiply(&compute_root_powers(&products), 0, &roots)
        }

        /// Returns `None` unless every lane is on the curve and `root` is a square root of its x² or -x². As ZIP 215
        /// requires, y may be unreduced, and x = 0 may have either sign.
        #[target_feature(enable = $features)]
        fn decompress_lanes(bytes: &LaneBytes, root: &FieldVector) -> Option<[PackedPoint; LANE_COUNT]> {
            let y = FieldVector::from_bytes(bytes);
            let (numerator, denominator) = &compute_quotient(&y);
            let find_solved_lanes = |x: &FieldVector| x.square().mul(denominator).sub(numerator).find_zero_lanes();
            let x = root.mul(&FieldVector::from_constant(SQRT_MINUS_ONE)).blend_lanes(find_solved_lanes(root), root);
            let sign_mask = bytes.iter().rfold(0, |mask, lane| mask << 1 | lane[31] >> 7);
            let x = x.blend_lanes(x.find_odd_lanes() ^ sign_mask, &x.neg());
            if find_solved_lanes(&x) != LaneMask::MAX {
                return None;
            }
            let one_half = FieldVector::from_constant(ONE_HALF);
            let scaled_t = x.mul(&y).mul(&FieldVector::from_constant(CURVE_D));
            let coordinates = [y.sub(&x).mul(&one_half).0, y.add(&x).mul(&one_half).0, scaled_t.0, scaled_t.0];
            let mut points = [PackedPoint([y.0[0]; PACKED_LENGTH]); LANE_COUNT];
            for index in 0..PACKED_LENGTH {
                let rows = transpose_words(coordinates.as_flattened().as_chunks().0[index]);
                for lane in 0..LANE_COUNT {
                    points[lane].0[index] = rows[lane];
                }
            }
            Some(points)
        }

        /// Extended coordinates: the point is (x / z, y / z), and x y = z t.
        ///
        /// The formulas for addition and doubling are complete: they hold for equal points and for points of small order too.
        #[derive(Clone, Copy)]
        struct PointVector {
            x: Product,
            y: Product,
            z: Product,
            t: Product,
        }

        impl PointVector {
            #[inline]
            #[target_feature(enable = $features)]
            fn create_identity() -> Self {
                let (zero, one) = (Product(FieldVector::from_integer(0).0), Product(FieldVector::from_integer(1).0));
                Self { x: zero, y: one, z: one, t: zero }
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_stored(StoredPoints(words): &StoredPoints) -> Self {
                let mut points = Self::create_identity();
                for index in 0..LIMB_COUNT {
                    (points.x.0[index], points.y.0[index]) = (load_words(words[0][index]), load_words(words[1][index]));
                    (points.z.0[index], points.t.0[index]) = (load_words(words[2][index]), load_words(words[3][index]));
                }
                points
            }

            /// Copies single words, because a masked store is slow on AMD processors without AVX-512.
            #[inline]
            #[target_feature(enable = $features)]
            fn store_lane(&self, lane: usize, StoredPoints(words): &mut StoredPoints) {
                for index in 0..LIMB_COUNT {
                    words[0][index][lane] = store_words(self.x.0[index])[lane];
                    words[1][index][lane] = store_words(self.y.0[index])[lane];
                    words[2][index][lane] = store_words(self.z.0[index])[lane];
                    words[3][index][lane] = store_words(self.t.0[index])[lane];
                }
            }

            /// The last step of addition and doubling.
            #[inline]
            #[target_feature(enable = $features)]
            fn set_products(&mut self, e: &FieldVector, f: &FieldVector, g: &FieldVector, h: &FieldVector) {
                self.x = e.compute_product(f);
                self.y = g.compute_product(h);
                self.z = f.compute_product(g);
                self.t = e.compute_product(h);
            }

            #[target_feature(enable = $features)]
            fn add_assign(&mut self, Self { x, y, z, t }: &Self) {
                let (a, b) =
                    (self.y.sub(&self.x).compute_product(&y.sub(x)), self.y.add(&self.x).compute_product(&y.add(x)));
                let c = self.t.to_factor().compute_product(&t.add(t).mul(&FieldVector::from_constant(CURVE_D)));
                let d = self.z.to_factor().compute_product(&z.add(z));
                self.set_products(&b.sub(&a), &d.sub(&c), &d.add(&c), &b.add(&a));
            }

            /// Adds one of `points` to each lane, or subtracts it. The negative of a point has the opposite x, which swaps its
            /// first two coordinates and negates the third.
            #[inline]
            #[target_feature(enable = $features)]
            fn add_packed(&mut self, points: &[PackedPoint], &Step { term_indexes, negative_mask }: &Step) {
                let mut matrices = [[self.x.0[0]; LANE_COUNT]; PACKED_LENGTH];
                for lane in 0..LANE_COUNT {
                    for index in 0..PACKED_LENGTH {
                        matrices[index][lane] = points[term_indexes[lane] as usize].0[index];
                    }
                }
                for index in 0..PACKED_LENGTH {
                    matrices[index] = transpose_words(matrices[index]);
                }
                let limbs = matrices.as_flattened().as_chunks().0;
                let (difference, sum, scaled_t) = (FieldVector(limbs[0]), FieldVector(limbs[1]), FieldVector(limbs[2]));
                let a = self.y.sub(&self.x).compute_product(&difference.blend_lanes(negative_mask, &sum));
                let b = self.y.add(&self.x).compute_product(&sum.blend_lanes(negative_mask, &difference));
                let c = self.t.to_factor().compute_product(&scaled_t);
                let (f, g) = (self.z.sub(&c), self.z.add(&c));
                let (f, g) = (f.blend_lanes(negative_mask, &g), g.blend_lanes(negative_mask, &f));
                self.set_products(&b.sub(&a), &f, &g, &b.add(&a));
            }

            /// Doubling does not read t, so only the last one computes it.
            #[target_feature(enable = $features)]
            fn double_repeatedly(&mut self, count: usize) {
                for remaining_count in (0..count).rev() {
                    let (x_squared, y_squared) = (self.x.to_factor().square(), self.y.to_factor().square());
                    let z_squared = self.z.to_factor().square();
                    let (g, h) = (x_squared.sub(&y_squared), x_squared.add(&y_squared));
                    let (e, f) = (h.sub(&self.x.add(&self.y).square()), z_squared.add(&z_squared).add(&g));
                    self.x = e.compute_product(&f);
                    self.y = g.compute_product(&h);
                    self.z = f.compute_product(&g);
                    if remaining_count == 0 {
                        self.t = e.compute_product(&h);
                    }
                }
            }

            /// Returns lane `i ^ distance` in lane `i`.
            #[target_feature(enable = $features)]
            fn swap_lanes(mut self, distance: usize) -> Self {
                for coordinate in [&mut self.x, &mut self.y, &mut self.z, &mut self.t] {
                    for limb in &mut coordinate.0 {
                        let (words, mut swapped) = (store_words(*limb), [0; LANE_COUNT]);
                        for lane in 0..LANE_COUNT {
                            swapped[lane] = words[lane ^ distance];
                        }
                        *limb = load_words(swapped);
                    }
                }
                self
            }

            /// The degenerate value with z = 0 is not the identity.
            #[target_feature(enable = $features)]
            fn find_identity_lanes(&self) -> LaneMask {
                self.x.to_factor().find_zero_lanes()
                    & self.y.sub(&self.z).find_zero_lanes()
                    & !self.z.to_factor().find_zero_lanes()
            }
        }
    };
}
