//! Arithmetic modulo p = 2^255 - 19 on eight independent values, in radix 2^51. A module of words supplies the instructions.

pub const LIMB_COUNT: usize = 5;
pub const LIMB_BITS: usize = 51;
pub const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
pub const MODULUS_LIMBS: [u64; LIMB_COUNT] = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
/// The indexes of each two different limbs.
pub const LIMB_PAIRS: [(usize, usize); 10] =
    [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];

macro_rules! define_field {
    ($features:literal) => {
        /// Every limb is below 2^51 + 2^18, as the multiplication requires.
        #[derive(Clone, Copy)]
        struct FieldVector([Words; LIMB_COUNT]);

        /// The limbs of a product before its carries, each below 2^61. A sum of products thus needs one carry instead of three.
        #[derive(Clone, Copy)]
        struct Product([Words; LIMB_COUNT]);

        /// Takes the lanes in `mask` from `other`.
        #[inline]
        #[target_feature(enable = $features)]
        fn blend_limbs(limbs: &mut [Words; LIMB_COUNT], mask: LaneMask, other: &[Words; LIMB_COUNT]) {
            for index in 0..LIMB_COUNT {
                limbs[index] = blend_words(limbs[index], mask, other[index]);
            }
        }

        impl Product {
            /// Accepts any 64-bit limbs: each carry is below 2^13, and the highest one wraps around as 2^255 = 19.
            #[inline]
            #[target_feature(enable = $features)]
            fn to_factor(self) -> FieldVector {
                let mut limbs = self.0;
                for index in 0..LIMB_COUNT {
                    let remainder = and_words(self.0[index], splat_word(LIMB_MASK));
                    let carry = shift_right(self.0[(index + LIMB_COUNT - 1) % LIMB_COUNT], LIMB_BITS);
                    limbs[index] =
                        if index == 0 { add_top_carry(remainder, carry) } else { add_words(remainder, carry) };
                }
                FieldVector(limbs)
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn add(mut self, other: &Self) -> FieldVector {
                for index in 0..LIMB_COUNT {
                    self.0[index] = add_words(self.0[index], other.0[index]);
                }
                self.to_factor()
            }

            /// Adds 2^11 p first, whose limbs exceed those of `other`.
            #[inline]
            #[target_feature(enable = $features)]
            fn sub(mut self, other: &Self) -> FieldVector {
                for index in 0..LIMB_COUNT {
                    let offset = splat_word(MODULUS_LIMBS[index] << 11);
                    self.0[index] = subtract_words(add_words(self.0[index], offset), other.0[index]);
                }
                self.to_factor()
            }
        }

        impl FieldVector {
            /// Ignores bit 255.
            #[inline]
            #[target_feature(enable = $features)]
            fn from_bytes(bytes: &LaneBytes) -> Self {
                let mut words = [splat_word(0); 4];
                for index in 0..4 {
                    let mut lanes = [0; LANE_COUNT];
                    for lane in 0..LANE_COUNT {
                        lanes[lane] = u64::from_le_bytes(bytes[lane].as_chunks().0[index]);
                    }
                    words[index] = load_words(lanes);
                }
                Self::from_words(words)
            }

            /// Puts the same value in every lane.
            #[inline]
            #[target_feature(enable = $features)]
            fn from_constant([a, b, c, d]: [u64; 4]) -> Self {
                Self::from_words([splat_word(a), splat_word(b), splat_word(c), splat_word(d)])
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_integer(value: u64) -> Self {
                Self::from_constant([value, 0, 0, 0])
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn from_words([a, b, c, d]: [Words; 4]) -> Self {
                let mut limbs = [
                    a,
                    add_words(shift_right(a, 51), shift_left(b, 13)),
                    add_words(shift_right(b, 38), shift_left(c, 26)),
                    add_words(shift_right(c, 25), shift_left(d, 39)),
                    shift_right(d, 12),
                ];
                for limb in &mut limbs {
                    *limb = and_words(*limb, splat_word(LIMB_MASK));
                }
                Self(limbs)
            }

            /// Returns the 64-bit words of each lane, least significant first.
            #[target_feature(enable = $features)]
            fn to_words(self) -> [[u64; 4]; LANE_COUNT] {
                let (Self(limbs), mut lanes) = (self.to_canonical(), [[0; 4]; LANE_COUNT]);
                for index in 0..4 {
                    let high_bits = shift_left(limbs[index + 1], LIMB_BITS - 13 * index);
                    let words = store_words(add_words(shift_right(limbs[index], 13 * index), high_bits));
                    for lane in 0..LANE_COUNT {
                        lanes[lane][index] = words[lane];
                    }
                }
                lanes
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn add(&self, other: &Self) -> Self {
                Product(self.0).add(&Product(other.0))
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn sub(&self, other: &Self) -> Self {
                Product(self.0).sub(&Product(other.0))
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn neg(&self) -> Self {
                Self::from_integer(0).sub(self)
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn compute_product(&self, other: &Self) -> Product {
                Product(multiply_limbs(&self.0, &other.0))
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn mul(&self, other: &Self) -> Self {
                self.compute_product(other).to_factor()
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn square(&self) -> Self {
                Product(square_limbs(&self.0)).to_factor()
            }

            /// Takes the lanes in `mask` from `other`.
            #[inline]
            #[target_feature(enable = $features)]
            fn blend_lanes(mut self, mask: LaneMask, other: &Self) -> Self {
                blend_limbs(&mut self.0, mask, &other.0);
                self
            }

            /// Returns the 51-bit limbs of the representative below p. The value is below 2p, so p is subtracted at most once:
            /// exactly if adding 19 carries into bit 255.
            #[target_feature(enable = $features)]
            fn to_canonical(mut self) -> Self {
                let mut carry = splat_word(19);
                for limb in self.0 {
                    carry = shift_right(add_words(limb, carry), LIMB_BITS);
                }
                carry = add_top_carry(splat_word(0), carry);
                for limb in &mut self.0 {
                    let sum = add_words(*limb, carry);
                    (*limb, carry) = (and_words(sum, splat_word(LIMB_MASK)), shift_right(sum, LIMB_BITS));
                }
                self
            }

            #[target_feature(enable = $features)]
            fn find_zero_lanes(&self) -> LaneMask {
                let mut mask = LaneMask::MAX;
                for limb in self.to_canonical().0 {
                    mask &= find_zero_words(limb);
                }
                mask
            }

            #[target_feature(enable = $features)]
            fn find_odd_lanes(&self) -> LaneMask {
                !find_zero_words(and_words(self.to_canonical().0[0], splat_word(1)))
            }
        }
    };
}
