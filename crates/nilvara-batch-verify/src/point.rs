//! Eight independent points of the curve -x² + y² = 1 + d x² y², and multiscalar multiplication.

use std::arch::x86_64::*;

use crate::{
    Term,
    field::{FieldVector, LANE_COUNT, LaneBytes, load_words},
};

/// -121665 / 121666.
const CURVE_D: [u64; 4] = [0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73];
const SQRT_MINUS_ONE: [u64; 4] = [0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b];
/// A scalar has this many signed digits in radix 16, each from -7 to [`MAX_DIGIT`].
const DIGIT_COUNT: usize = 64;
const MAX_DIGIT: usize = 8;

/// Extended coordinates: the point is (x / z, y / z), and x y = z t.
#[derive(Clone, Copy)]
struct PointVector {
    x: FieldVector,
    y: FieldVector,
    z: FieldVector,
    t: FieldVector,
}

/// The second operand of an addition: y - x, y + x, 2 z and 2 d t.
#[derive(Clone, Copy)]
struct Addend([FieldVector; 4]);

impl PointVector {
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn create_identity() -> Self {
        let (zero, one) = (FieldVector::from_integer(0), FieldVector::from_integer(1));
        Self { x: zero, y: one, z: one, t: zero }
    }

    /// Returns `None` unless every lane is on the curve. As ZIP 215 requires, y may be unreduced, and x = 0 may have
    /// either sign.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn from_compressed(bytes: &LaneBytes) -> Option<Self> {
        let words = load_words(bytes);
        let (y, one) = (FieldVector::from_words(words), FieldVector::from_integer(1));
        let y_squared = y.mul(&y);
        let numerator = y_squared.sub(&one);
        let denominator = y_squared.mul(&FieldVector::from_constant(CURVE_D)).add(&one);
        // If the quotient is a square, this is a square root of it or of its negative.
        let root = numerator.mul(&denominator).compute_root_power().mul(&numerator);
        let find_solved_lanes = |x: &FieldVector| x.mul(x).mul(&denominator).sub(&numerator).find_zero_lanes();
        let x = root.mul(&FieldVector::from_constant(SQRT_MINUS_ONE)).blend_lanes(find_solved_lanes(&root), &root);
        let sign_mask = _mm512_test_epi64_mask(words[3], _mm512_set1_epi64(i64::MIN));
        let x = x.blend_lanes(x.find_odd_lanes() ^ sign_mask, &x.neg());
        (find_solved_lanes(&x) == __mmask8::MAX).then_some(Self { x, y, z: one, t: x.mul(&y) })
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn compute_addend(&self) -> Addend {
        let Self { x, y, z, t } = self;
        Addend([y.sub(x), y.add(x), z.add(z), t.add(t).mul(&FieldVector::from_constant(CURVE_D))])
    }

    /// The formula is complete: it holds for equal points and for points of small order too.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add_assign(&mut self, Addend([difference, sum, scaled_z, scaled_t]): &Addend) {
        let (a, b) = (self.y.sub(&self.x).mul(difference), self.y.add(&self.x).mul(sum));
        let (c, d) = (self.t.mul(scaled_t), self.z.mul(scaled_z));
        let (e, f, g, h) = (b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
        self.x = e.mul(&f);
        self.y = g.mul(&h);
        self.z = f.mul(&g);
        self.t = e.mul(&h);
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn double_repeatedly(&mut self, count: usize) {
        for _ in 0..count {
            self.add_assign(&self.compute_addend());
        }
    }
}

/// Returns `multiples[|digit|]` in each lane, negated where the digit is negative.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn select_multiples(multiples: &[Addend; MAX_DIGIT + 1], digits: __m512i) -> Addend {
    let Addend(mut coordinates) = multiples[0];
    for magnitude in 1..MAX_DIGIT + 1 {
        let mask = _mm512_cmpeq_epi64_mask(_mm512_abs_epi64(digits), _mm512_set1_epi64(magnitude as i64));
        for index in 0..4 {
            coordinates[index] = coordinates[index].blend_lanes(mask, &multiples[magnitude].0[index]);
        }
    }
    let ([difference, sum, z, t], mask) = (coordinates, _mm512_cmplt_epi64_mask(digits, _mm512_setzero_si512()));
    Addend([difference.blend_lanes(mask, &sum), sum.blend_lanes(mask, &difference), z, t.blend_lanes(mask, &t.neg())])
}

/// Returns whether every point is on the curve, and 8 times the sum of `terms` is the identity.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn has_small_order_sum(terms: &[Term]) -> bool {
    let identity = PointVector::create_identity();
    let mut digit_sums = vec![identity; DIGIT_COUNT];
    let mut multiples = [identity.compute_addend(); MAX_DIGIT + 1];
    for group in terms.chunks(LANE_COUNT) {
        // An unused lane has the coefficient 0.
        let (mut scalars, mut points) = ([[0; 32]; LANE_COUNT], [group[0].1; LANE_COUNT]);
        for (lane, (scalar, point)) in group.iter().enumerate() {
            (scalars[lane], points[lane]) = (scalar.to_bytes(), *point);
        }
        let Some(mut multiple) = PointVector::from_compressed(&points) else { return false };
        multiples[1] = multiple.compute_addend();
        for magnitude in 2..=MAX_DIGIT {
            multiple.add_assign(&multiples[1]);
            multiples[magnitude] = multiple.compute_addend();
        }
        // A scalar is below 2^253, so its last digit leaves no carry.
        let (mut words, mut carries) = (load_words(&scalars), _mm512_setzero_si512());
        for index in 0..DIGIT_COUNT {
            let word = &mut words[index / 16];
            let unsigned_digits = _mm512_add_epi64(_mm512_and_si512(*word, _mm512_set1_epi64(15)), carries);
            *word = _mm512_srli_epi64::<4>(*word);
            carries = _mm512_srli_epi64::<4>(_mm512_add_epi64(unsigned_digits, _mm512_set1_epi64(7)));
            let digits = _mm512_sub_epi64(unsigned_digits, _mm512_slli_epi64::<4>(carries));
            if _mm512_test_epi64_mask(digits, digits) != 0 {
                digit_sums[index].add_assign(&select_multiples(&multiples, digits));
            }
        }
    }
    let mut sum = identity;
    for digit_sum in digit_sums.iter().rev() {
        sum.double_repeatedly(4);
        sum.add_assign(&digit_sum.compute_addend());
    }
    sum_lanes(&mut sum);
    sum.double_repeatedly(3);
    sum.x.find_zero_lanes() & sum.y.sub(&sum.z).find_zero_lanes() & !sum.z.find_zero_lanes() == __mmask8::MAX
}

/// Replaces each lane with the sum of all lanes.
#[target_feature(enable = "avx512f,avx512ifma")]
fn sum_lanes(points: &mut PointVector) {
    for distance in [1, 2, 4] {
        let permutation = _mm512_xor_si512(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(distance));
        let mut addend = points.compute_addend();
        for limb in addend.0.iter_mut().flat_map(|coordinate| &mut coordinate.0) {
            *limb = _mm512_permutexvar_epi64(permutation, *limb);
        }
        points.add_assign(&addend);
    }
}
