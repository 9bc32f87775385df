//! Multiscalar multiplication by sorted digits, with one window of a coefficient in each lane.
//!
//! Lane `i` covers bits `16 i` to `16 i + 15` of both 128-bit halves of every coefficient. One pass handles one window of
//! each lane. The lane adds up the points by descending magnitude of their digits. After those with a magnitude of at least
//! `m` it has the *partial sum* `m`, and the window's sum is that of all partial sums.

use curve25519_dalek::Scalar;

use crate::{LANE_COUNT, LaneMask};

pub const LANE_BITS: usize = 16;
const MAX_MAGNITUDE: usize = 128;
/// A step prefetches the points of the step that follows this many later.
pub const PREFETCH_DISTANCE: usize = 2;

/// The widths of the windows of a lane, most significant first. They do not ascend, they sum to [`LANE_BITS`], and each is
/// 2 to 8.
pub type WindowWidths = &'static [usize];

/// Each layout with the lowest term count at which it needs the fewest multiplications.
pub const WINDOW_LAYOUTS: [(usize, WindowWidths); 3] = [(0, &[4, 4, 4, 4]), (48, &[6, 5, 5]), (280, &[8, 8])];

/// The index of a term, and one half of its coefficient. A window of width `w` stores its signed digit plus `2^(w - 1)`.
pub type BiasedDigits = (u32, [u16; LANE_COUNT]);

pub fn select_window_widths(term_count: usize) -> WindowWidths {
    WINDOW_LAYOUTS.iter().rfind(|layout| layout.0 <= term_count).expect("the first layout has no minimum").1
}

/// Returns the low and the high halves of `scalars` that are not 0, for the windows in `layouts`.
///
/// No carry remains, because a scalar is below 2^253 and a bias is below 0xc000.
pub fn split_scalars<'a>(
    scalars: impl Iterator<Item = &'a Scalar>,
    layouts: [WindowWidths; 2],
) -> [Vec<BiasedDigits>; 2] {
    let biases = layouts.map(|widths| {
        let lane_bias = widths.iter().fold(0, |bias, width| (2 * bias + 1) << (width - 1));
        lane_bias * (u128::MAX / u128::from(u16::MAX))
    });
    let mut halves = [(); 2].map(|()| Vec::with_capacity(scalars.size_hint().0));
    for (index, scalar) in (0..).zip(scalars) {
        let mut carry = false;
        for ((half, bias), bytes) in halves.iter_mut().zip(biases).zip(scalar.as_bytes().as_chunks().0) {
            let sum;
            (sum, carry) = u128::from_le_bytes(*bytes).carrying_add(bias, carry);
            if sum != bias {
                half.push((index, std::array::from_fn(|lane| (sum >> (LANE_BITS * lane)) as u16)));
            }
        }
    }
    halves
}

/// One addition in every lane.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub term_indexes: [u32; LANE_COUNT],
    /// The lanes that subtract their point.
    pub negative_mask: LaneMask,
}

/// The order of the additions of one pass.
#[derive(Default)]
pub struct Schedule {
    pub steps: Vec<Step>,
    /// For each partial sum of each lane: the number of steps that complete it, its magnitude less 1, and the lane. Sorted.
    pub partial_sums: Vec<(u32, u8, u8)>,
    unsorted_sums: Vec<(u32, u8, u8)>,
    offsets: Vec<u32>,
}

impl Schedule {
    /// Sorts the digits in the `width` bits from `shift` of each lane, by counting.
    pub fn sort_digits(&mut self, coefficients: &[BiasedDigits], shift: usize, width: usize) {
        let max_magnitude = 1 << (width - 1);
        let extract_digits = |biased: &[u16; LANE_COUNT]| {
            biased.map(|bits| ((bits >> shift & (2 * max_magnitude - 1)) as i16).wrapping_sub_unsigned(max_magnitude))
        };
        let mut step_indexes = [[0_u32; LANE_COUNT]; MAX_MAGNITUDE + 1];
        for (_, biased) in coefficients {
            for (lane, digit) in extract_digits(biased).into_iter().enumerate() {
                step_indexes[usize::from(digit.unsigned_abs())][lane] += 1;
            }
        }
        let mut step_counts = [0; LANE_COUNT];
        self.unsorted_sums.clear();
        for magnitude in (0..=usize::from(max_magnitude)).rev() {
            for lane in 0..LANE_COUNT {
                step_counts[lane] += std::mem::replace(&mut step_indexes[magnitude][lane], step_counts[lane]);
            }
            if magnitude > 0 {
                let create_entry = |lane: usize| (step_counts[lane], (magnitude - 1) as u8, lane as u8);
                self.unsorted_sums.extend((0..LANE_COUNT).map(create_entry));
            }
        }
        self.steps.clear();
        self.steps.resize(coefficients.len() + PREFETCH_DISTANCE, Step::default());
        for (term_index, biased) in coefficients {
            for (lane, digit) in extract_digits(biased).into_iter().enumerate() {
                let step_index = &mut step_indexes[usize::from(digit.unsigned_abs())][lane];
                let step = &mut self.steps[*step_index as usize];
                step.term_indexes[lane] = *term_index;
                step.negative_mask |= u8::from(digit < 0) << lane;
                *step_index += 1;
            }
        }
        self.sort_partial_sums(coefficients.len());
    }

    fn sort_partial_sums(&mut self, max_step_count: usize) {
        self.offsets.clear();
        self.offsets.resize(max_step_count + 1, 0);
        self.unsorted_sums.iter().for_each(|entry| self.offsets[entry.0 as usize] += 1);
        self.offsets.iter_mut().fold(0, |total, offset| total + std::mem::replace(offset, total));
        self.partial_sums.clone_from(&self.unsorted_sums);
        for &entry in &self.unsorted_sums {
            let offset = &mut self.offsets[entry.0 as usize];
            self.partial_sums[*offset as usize] = entry;
            *offset += 1;
        }
    }
}

macro_rules! define_multiscalar {
    ($features:literal) => {
        /// Returns `None` unless every point is on the curve. Further points may follow those of `terms`.
        #[target_feature(enable = $features)]
        fn decompress_points(terms: &mut [Term], key_count: usize) -> Option<Vec<PackedPoint>> {
            let mut points = Vec::with_capacity(terms.len() + INTERLEAVED_COUNT * LANE_COUNT);
            let cached_roots = root_cache::partition_cached_terms(&mut terms[..key_count]);
            let cached_groups = cached_roots.as_chunks().0;
            let (cached_terms, other_terms) = terms.split_at(cached_groups.len() * LANE_COUNT);
            for (group, roots) in cached_terms.chunks(LANE_COUNT).zip(cached_groups) {
                let [bytes] = &list_encodings(group);
                points.extend_from_slice(&decompress_lanes(bytes, &FieldVector::from_bytes(roots))?);
            }
            for group in other_terms.chunks(INTERLEAVED_COUNT * LANE_COUNT) {
                let encodings = list_encodings(group);
                for (bytes, root) in encodings.iter().zip(&compute_roots(&encodings)) {
                    let remaining_key_count = key_count.saturating_sub(points.len());
                    points.extend_from_slice(&decompress_lanes(bytes, root)?);
                    if remaining_key_count > 0 {
                        let keys = bytes.iter().take(remaining_key_count);
                        keys.zip(root.to_words()).for_each(|(key, words)| root_cache::store_root(key, words));
                    }
                }
            }
            Some(points)
        }

        /// Returns, per lane, the sum of each point times its digit in `schedule`. Overwrites `partial_sums`, which has one
        /// entry per magnitude.
        #[target_feature(enable = $features)]
        fn sum_window(points: &[PackedPoint], schedule: &Schedule, partial_sums: &mut [StoredPoints]) -> PointVector {
            let (mut sum, mut step_index) = (PointVector::create_identity(), 0);
            for &(step_count, sum_index, lane) in &schedule.partial_sums {
                while step_index < step_count as usize {
                    for term_index in schedule.steps[step_index + PREFETCH_DISTANCE].term_indexes {
                        points[term_index as usize].prefetch_limbs();
                    }
                    sum.add_packed(points, &schedule.steps[step_index]);
                    step_index += 1;
                }
                sum.store_lane(lane.into(), &mut partial_sums[usize::from(sum_index)]);
            }
            let mut sum = PointVector::from_stored(&partial_sums[0]);
            for partial_sum in &partial_sums[1..] {
                sum.add_assign(&PointVector::from_stored(partial_sum));
            }
            sum
        }

        /// Returns whether every point is on the curve, and 8 times the sum of `terms` is the identity. The first
        /// `key_count` terms use the [`root_cache`]. `layouts` are for the low and the high halves of the coefficients.
        #[target_feature(enable = $features)]
        pub fn has_small_order_sum(terms: &mut [Term], key_count: usize, layouts: [WindowWidths; 2]) -> bool {
            let Some(points) = decompress_points(terms, key_count) else { return false };
            let halves = split_scalars(terms.iter().map(|term| &term.0), layouts);
            let (mut sum, mut schedule) = (PointVector::create_identity(), Schedule::default());
            let max_width = layouts[0][0].max(layouts[1][0]);
            let (mut partial_sums, mut previous_exponent) = (vec![StoredPoints::default(); 1 << (max_width - 1)], None);
            for half_index in [1, 0] {
                let mut shift = LANE_BITS;
                for &width in layouts[half_index] {
                    shift -= width;
                    let exponent = half_index * LANE_COUNT * LANE_BITS + shift;
                    if let Some(previous_exponent) = previous_exponent.replace(exponent) {
                        sum.double_repeatedly(previous_exponent - exponent);
                    }
                    schedule.sort_digits(&halves[half_index], shift, width);
                    sum.add_assign(&sum_window(&points, &schedule, &mut partial_sums[..1 << (width - 1)]));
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
