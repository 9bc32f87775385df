//! Multiscalar multiplication by the bucket method, with one window of a coefficient in each lane.
//!
//! Lane `i` covers bits `16 i` to `16 i + 15` of both 128-bit halves of every coefficient. One pass over the points
//! handles one window of each lane. A lane has buckets of its own, so the eight additions of a step never collide.

use curve25519_dalek::Scalar;

use crate::LANE_COUNT;

pub const LANE_BITS: usize = 16;

/// The widths of the windows of a lane, most significant first. They sum to [`LANE_BITS`], and each is at least 2.
pub type WindowWidths = &'static [usize];

/// Each layout with the lowest term count at which it needs the fewest additions.
pub const WINDOW_LAYOUTS: [(usize, WindowWidths); 3] = [(0, &[4, 4, 4, 4]), (112, &[6, 5, 5]), (640, &[8, 8])];

/// The low and the high half of a coefficient. A window of width `w` stores its signed digit plus `2^(w - 1)`.
pub type BiasedDigits = [[u16; LANE_COUNT]; 2];

pub fn select_window_widths(term_count: usize) -> WindowWidths {
    WINDOW_LAYOUTS.iter().rfind(|layout| layout.0 <= term_count).expect("the first layout has no minimum").1
}

/// Adds `bias` to each 16 bits. No carry remains, because a scalar is below 2^253 and `bias` is below 0xc000.
pub fn add_bias(scalar: &Scalar, bias: u32) -> BiasedDigits {
    let (mut digits, mut sum) = (BiasedDigits::default(), 0);
    for (word, bytes) in digits.as_flattened_mut().iter_mut().zip(scalar.as_bytes().as_chunks().0) {
        sum = (sum >> LANE_BITS) + bias + u32::from(u16::from_le_bytes(*bytes));
        *word = sum as u16;
    }
    digits
}

macro_rules! define_multiscalar {
    ($features:literal) => {
        /// Returns `None` unless every point is on the curve. Unused lanes repeat a point.
        #[target_feature(enable = $features)]
        fn decompress_points(terms: &mut [Term], key_count: usize) -> Option<Vec<AffineVector>> {
            let mut points = Vec::with_capacity(terms.len() / LANE_COUNT + INTERLEAVED_COUNT);
            let cached_roots = root_cache::partition_cached_terms(&mut terms[..key_count]);
            let cached_groups = cached_roots.as_chunks().0.as_chunks::<INTERLEAVED_COUNT>().0;
            for (group_index, group) in terms.chunks(INTERLEAVED_COUNT * LANE_COUNT).enumerate() {
                let mut encodings = [[group[0].1; LANE_COUNT]; INTERLEAVED_COUNT];
                encodings.as_flattened_mut().iter_mut().zip(group).for_each(|(encoding, term)| *encoding = term.1);
                if let Some(roots) = cached_groups.get(group_index) {
                    for (bytes, root) in encodings.iter().zip(roots) {
                        points.push(AffineVector::from_compressed(bytes, &FieldVector::from_bytes(root))?);
                    }
                    continue;
                }
                for (bytes, root) in encodings.iter().zip(&compute_roots(&encodings)) {
                    let remaining_key_count = key_count.saturating_sub(points.len() * LANE_COUNT);
                    points.push(AffineVector::from_compressed(bytes, root)?);
                    if remaining_key_count > 0 {
                        let keys = bytes.iter().take(remaining_key_count);
                        keys.zip(root.to_words()).for_each(|(key, words)| root_cache::store_root(key, words));
                    }
                }
            }
            Some(points)
        }

        /// Returns, per lane, the sum of each point times its digit in the `width` bits from `shift` of the half `half_index`.
        #[target_feature(enable = $features)]
        fn sum_window(
            points: &[AffineVector],
            coefficients: &[BiasedDigits],
            (half_index, shift, width): (usize, usize, usize),
            buckets: &mut Vec<[PackedPoint; LANE_COUNT]>,
        ) -> PointVector {
            let max_magnitude = 1_usize << (width - 1);
            // The bucket of the digit 0 is written and never summed.
            buckets.clear();
            buckets.resize(max_magnitude + 1, PointVector::pack_identity());
            for (index, coefficient) in coefficients.iter().enumerate() {
                let (mut magnitudes, mut negative_mask, mut magnitude_bits) = ([0; LANE_COUNT], 0, 0);
                for lane in 0..LANE_COUNT {
                    let biased_digit = usize::from(coefficient[half_index][lane]) >> shift & (2 * max_magnitude - 1);
                    magnitudes[lane] = biased_digit.abs_diff(max_magnitude);
                    negative_mask |= u8::from(biased_digit < max_magnitude) << lane;
                    magnitude_bits |= magnitudes[lane];
                }
                if magnitude_bits == 0 {
                    continue;
                }
                let sums = PointVector::from_packed(std::array::from_fn(|lane| &buckets[magnitudes[lane]][lane]));
                let sums = sums.add_affine_lane(&points[index / LANE_COUNT], index % LANE_COUNT, negative_mask);
                sums.pack_lanes(|lane, index, words| buckets[magnitudes[lane]][lane][index] = words);
            }
            let mut suffix_sum = PointVector::from_packed(buckets[max_magnitude].each_ref());
            let mut weighted_sum = suffix_sum;
            for bucket in buckets[1..max_magnitude].iter().rev() {
                suffix_sum.add_assign(&PointVector::from_packed(bucket.each_ref()));
                weighted_sum.add_assign(&suffix_sum);
            }
            weighted_sum
        }

        /// Returns whether every point is on the curve, and 8 times the sum of `terms` is the identity. The first
        /// `key_count` terms use the [`root_cache`].
        #[target_feature(enable = $features)]
        pub fn has_small_order_sum(terms: &mut [Term], key_count: usize, widths: WindowWidths) -> bool {
            let Some(points) = decompress_points(terms, key_count) else { return false };
            let bias = widths.iter().fold(0, |bias, width| (2 * bias + 1) << (width - 1));
            let coefficients: Vec<_> = terms.iter().map(|term| add_bias(&term.0, bias)).collect();
            let (mut sum, mut buckets) = (PointVector::create_identity(), Vec::new());
            let mut previous_exponent = None;
            for half_index in [1, 0] {
                let mut shift = LANE_BITS;
                for &width in widths {
                    shift -= width;
                    let exponent = half_index * LANE_COUNT * LANE_BITS + shift;
                    if let Some(previous_exponent) = previous_exponent.replace(exponent) {
                        sum.double_repeatedly(previous_exponent - exponent);
                    }
                    sum.add_assign(&sum_window(&points, &coefficients, (half_index, shift, width), &mut buckets));
                }
            }
            // Accumulates lane `i` times 2^(16 i) in lane 0.
            for distance in [1, 2, 4] {
                let mut higher_lanes = sum.swap_lanes(distance);
                higher_lanes.double_repeatedly(LANE_BITS * distance);
                sum.add_assign(&higher_lanes);
            }
            sum.double_repeatedly(3);
            sum.find_identity_lanes() & 1 == 1
        }
    };
}
