//! Eight independent points of the curve -x² + y² = 1 + d x² y².

/// -121665 / 121666.
pub const CURVE_D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
pub const SQRT_MINUS_ONE: [u64; 4] = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];

macro_rules! define_points {
    ($features:literal) => {
        const PACKED_LENGTH: usize = (4 * LIMB_COUNT).div_ceil(LANE_COUNT);

        /// The limbs of one point, and padding.
        type PackedPoint = [Register; PACKED_LENGTH];

        impl FieldVector {
            /// Returns the 64-bit words of each lane, least significant first.
            #[target_feature(enable = $features)]
            fn to_words(self) -> [[u64; 4]; LANE_COUNT] {
                let (canonical, mut lanes) = (self.to_canonical(), [[0; 5]; LANE_COUNT]);
                for index in 0..LIMB_COUNT {
                    let offset = get_limb_offset(index);
                    for lane in 0..LANE_COUNT {
                        let bits = u128::from(canonical.get_limb(index, lane)) << (offset % 64);
                        lanes[lane][offset / 64] |= bits as u64;
                        lanes[lane][offset / 64 + 1] |= (bits >> 64) as u64;
                    }
                }
                lanes.map(|[words @ .., _]| words)
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_integer(value: u64) -> Self {
                Self::from_constant([value, 0, 0, 0])
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn square(mut self) -> Self {
                self.square_in_place();
                self
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn neg(&self) -> Self {
                Self::from_integer(0).sub(self)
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
                    values[index].square_in_place();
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

        /// Points with z = 1, as y - x, y + x, 2 d x y and its negative.
        #[derive(Clone, Copy)]
        struct AffineVector([FieldVector; 4]);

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

        impl AffineVector {
            /// Returns `None` unless every lane is on the curve and `root` is a square root of its x² or -x². As ZIP 215
            /// requires, y may be unreduced, and x = 0 may have either sign.
            #[target_feature(enable = $features)]
            fn from_compressed(bytes: &LaneBytes, root: &FieldVector) -> Option<Self> {
                let y = FieldVector::from_bytes(bytes);
                let (numerator, denominator) = &compute_quotient(&y);
                let find_solved_lanes = |x: &FieldVector| x.square().mul(denominator).sub(numerator).find_zero_lanes();
                let x =
                    root.mul(&FieldVector::from_constant(SQRT_MINUS_ONE)).blend_lanes(find_solved_lanes(root), root);
                let sign_mask = bytes.iter().rfold(0, |mask, lane| mask << 1 | lane[31] >> 7);
                let x = x.blend_lanes(x.find_odd_lanes() ^ sign_mask, &x.neg());
                if find_solved_lanes(&x) != LaneMask::MAX {
                    return None;
                }
                let scaled_t = x.add(&x).mul(&y).mul(&FieldVector::from_constant(CURVE_D));
                Some(Self([y.sub(&x), y.add(&x), scaled_t, scaled_t.neg()]))
            }
        }

        /// Extended coordinates: the point is (x / z, y / z), and x y = z t.
        ///
        /// The formulas for addition and doubling are complete: they hold for equal points and for points of small order too.
        #[derive(Clone, Copy)]
        struct PointVector {
            x: FieldVector,
            y: FieldVector,
            z: FieldVector,
            t: FieldVector,
        }

        impl PointVector {
            #[inline]
            #[target_feature(enable = $features)]
            fn create_identity() -> Self {
                let (zero, one) = (FieldVector::from_integer(0), FieldVector::from_integer(1));
                Self { x: zero, y: one, z: one, t: zero }
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_packed(points: [&PackedPoint; LANE_COUNT]) -> Self {
                let mut matrices = [[points[0][0]; LANE_COUNT]; PACKED_LENGTH];
                for index in 0..PACKED_LENGTH {
                    for lane in 0..LANE_COUNT {
                        matrices[index][lane] = points[lane][index];
                    }
                    matrices[index] = transpose_words(matrices[index]);
                }
                let get_coordinate = |index: usize| FieldVector(matrices.as_flattened().as_chunks().0[index]);
                Self { x: get_coordinate(0), y: get_coordinate(1), z: get_coordinate(2), t: get_coordinate(3) }
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn pack_identity() -> [PackedPoint; LANE_COUNT] {
                let mut points = [[FieldVector::from_integer(0).0[0]; PACKED_LENGTH]; LANE_COUNT];
                Self::create_identity().pack_lanes(|lane, index, words| points[lane][index] = words);
                points
            }

            /// Passes each lane, each index of its [`PackedPoint`] and the words at that index to `store_words`.
            #[inline]
            #[target_feature(enable = $features)]
            fn pack_lanes(&self, mut store_words: impl FnMut(usize, usize, Register)) {
                let coordinates = [&self.x, &self.y, &self.z, &self.t, &self.t];
                for index in 0..PACKED_LENGTH {
                    let get_limb = |offset: usize| coordinates[offset / LIMB_COUNT].0[offset % LIMB_COUNT];
                    let rows = transpose_words(std::array::from_fn(|row| get_limb(index * LANE_COUNT + row)));
                    for lane in 0..LANE_COUNT {
                        store_words(lane, index, rows[lane]);
                    }
                }
            }

            /// Adds the point with the given y - x, y + x and 2 d t. `z_product` is twice the product of both z.
            #[inline]
            #[target_feature(enable = $features)]
            fn add_coordinates(&self, [difference, sum, scaled_t]: &[FieldVector; 3], z_product: &FieldVector) -> Self {
                let (a, b, c) =
                    (self.y.sub(&self.x).mul(difference), self.y.add(&self.x).mul(sum), self.t.mul(scaled_t));
                let (e, f, g, h) = (b.sub(&a), z_product.sub(&c), z_product.add(&c), b.add(&a));
                Self { x: e.mul(&f), y: g.mul(&h), z: f.mul(&g), t: e.mul(&h) }
            }

            #[target_feature(enable = $features)]
            fn add_assign(&mut self, Self { x, y, z, t }: &Self) {
                let scaled_t = t.add(t).mul(&FieldVector::from_constant(CURVE_D));
                *self = self.add_coordinates(&[y.sub(x), y.add(x), scaled_t], &z.add(z).mul(&self.z));
            }

            /// Adds the point in `lane` of `points` to every lane, but subtracts it from those in `negative_mask`.
            #[inline]
            #[target_feature(enable = $features)]
            fn add_affine_lane(
                &self,
                AffineVector(points): &AffineVector,
                lane: usize,
                negative_mask: LaneMask,
            ) -> Self {
                let get_coordinate =
                    |index: usize| points[index].broadcast_lane(lane, negative_mask, &points[index ^ 1]);
                let coordinates = [get_coordinate(0), get_coordinate(1), get_coordinate(2)];
                self.add_coordinates(&coordinates, &self.z.add(&self.z))
            }

            /// Doubling does not read t, so only the last one computes it.
            #[target_feature(enable = $features)]
            fn double_repeatedly(&mut self, count: usize) {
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
            #[target_feature(enable = $features)]
            fn swap_lanes(mut self, distance: usize) -> Self {
                for coordinate in [&mut self.x, &mut self.y, &mut self.z, &mut self.t] {
                    *coordinate = coordinate.swap_lanes(distance);
                }
                self
            }

            /// The degenerate value with z = 0 is not the identity.
            #[target_feature(enable = $features)]
            fn find_identity_lanes(&self) -> LaneMask {
                self.x.find_zero_lanes() & self.y.sub(&self.z).find_zero_lanes() & !self.z.find_zero_lanes()
            }
        }
    };
}
