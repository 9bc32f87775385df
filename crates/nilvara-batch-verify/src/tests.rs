//! Differential tests against big integers and curve25519-dalek. They cover the backends that the processor has.

use std::array;

use curve25519_dalek::{EdwardsPoint, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::multiscalar::WINDOW_LAYOUTS;

fn run_on_backends(run_test: impl Fn(VectorVerifier, &mut ChaCha8Rng)) {
    for verifier in VectorVerifier::list_supported() {
        println!("testing {verifier:?}");
        run_test(verifier, &mut ChaCha8Rng::seed_from_u64(1));
    }
}

/// Returns the verdict on which all window layouts agree. The first fills the cache of roots for the others.
fn has_small_order_sum(verifier: VectorVerifier, terms: &[Term]) -> bool {
    let layouts = [[0, 0], [1, 1], [2, 2], [1, 0], [2, 1]].map(|indexes| indexes.map(|index| WINDOW_LAYOUTS[index].1));
    let verdicts = layouts.map(|layouts| verifier.has_small_order_sum(&mut terms.to_vec(), terms.len(), layouts));
    assert!(verdicts.iter().all(|&verdict| verdict == verdicts[0]), "{verdicts:?}");
    verdicts[0]
}

macro_rules! define_field_check {
    ($features:literal) => {
        use num_bigint::BigUint;
        use rand::seq::IndexedRandom;
        use rand_chacha::ChaCha8Rng;

        const RADIX: u64 = 1 << LIMB_BITS;
        const FACTOR_BOUND: u64 = RADIX + (1 << 18);
        const PRODUCT_BOUND: u64 = 1 << 61;

        /// Returns limbs below `bound` that are mostly extreme. The products of some lie halfway between multiples of the radix.
        #[target_feature(enable = $features)]
        fn draw_limbs(rng: &mut ChaCha8Rng, bound: u64) -> [Words; LIMB_COUNT] {
            let mut limbs = [[0; LANE_COUNT]; LIMB_COUNT];
            for lane in 0..LANE_COUNT {
                let (common_index, common_share) = (rng.random_range(0..5), *[0.0, 0.5, 0.9].choose(rng).unwrap());
                for limb in &mut limbs {
                    let random = rng.random_range(0..bound);
                    let values = [0, RADIX - 1, bound - 1, random, RADIX / 2, 1, RADIX - 20, RADIX - 19, RADIX];
                    let choice = if rng.random_bool(common_share) { common_index } else { rng.random_range(0..9) };
                    limb[lane] = values[choice];
                }
            }
            limbs.map(|lanes| load_words(lanes))
        }

        #[target_feature(enable = $features)]
        fn read_lane(limbs: [Words; LIMB_COUNT], lane: usize, bound: u64) -> BigUint {
            let mut value = BigUint::ZERO;
            for index in 0..LIMB_COUNT {
                let limb = store_words(limbs[index])[lane];
                assert!(limb < bound);
                value += BigUint::from(limb) << (LIMB_BITS * index);
            }
            value
        }

        #[target_feature(enable = $features)]
        pub fn check_field_operations(rng: &mut ChaCha8Rng) {
            let modulus: BigUint = (BigUint::from(1_u8) << 255) - 19_u8;
            let [left, right] = [(); 2].map(|()| FieldVector(draw_limbs(rng, FACTOR_BOUND)));
            let [left_product, right_product] = [(); 2].map(|()| Product(draw_limbs(rng, PRODUCT_BOUND)));
            for lane in 0..LANE_COUNT {
                let read_factor = |FieldVector(limbs)| read_lane(limbs, lane, FACTOR_BOUND);
                let read_product = |Product(limbs)| read_lane(limbs, lane, PRODUCT_BOUND);
                let (a, b) = (&read_factor(left), &read_factor(right));
                let (c, d) = (&read_product(left_product), &read_product(right_product));
                assert_eq!(read_product(left.compute_product(&right)) % &modulus, a * b % &modulus);
                for (actual, expected) in [
                    (left, a.clone()),
                    (left.add(&right), a + b),
                    (left.sub(&right), a + &modulus * 2_u8 - b),
                    (left.mul(&right), a * b),
                    (left.square(), a * a),
                    (left_product.to_factor(), c.clone()),
                    (left_product.add(&right_product), c + d),
                    (left_product.sub(&right_product), c + (&modulus << 11) - d),
                ] {
                    let expected = expected % &modulus;
                    assert_eq!(read_factor(actual) % &modulus, expected);
                    assert_eq!(read_lane(actual.to_canonical().0, lane, RADIX), expected);
                    let words = actual.to_words()[lane].map(u64::to_le_bytes);
                    assert_eq!(BigUint::from_bytes_le(words.as_flattened()), expected);
                    assert_eq!(actual.find_zero_lanes() >> lane & 1 == 1, expected == BigUint::ZERO);
                    assert_eq!(actual.find_odd_lanes() >> lane & 1 == 1, expected.bit(0));
                }
            }
        }
    };
}

#[test]
#[allow(unsafe_code)]
fn field_operations_match_big_integers_and_keep_the_limb_bound() {
    run_on_backends(|verifier, rng| {
        let check_operations = match verifier.0 {
            Backend::Ifma => ifma::check_field_operations as unsafe fn(&mut ChaCha8Rng),
            Backend::Avx2 => avx2::check_field_operations,
        };
        // SAFETY: `verifier` proves that the processor has the function's target features.
        (0..5_000).for_each(|_| unsafe { check_operations(rng) });
    });
}

#[test]
fn sums_of_every_length_match_the_reference_and_depend_on_every_term() {
    run_on_backends(|verifier, rng| {
        let (mut terms, mut expected) = (Vec::new(), EdwardsPoint::default());
        for index in 0..70 {
            let bytes = [rng.random(), rng.random(), [0x88; 32], [0x99; 32], [0xff; 32], [0; 32]][index % 6];
            let bytes = array::from_fn(|index| if index == 31 { bytes[index] & 15 } else { bytes[index] });
            let scalar = if index == 7 { -Scalar::ONE } else { Scalar::from_bytes_mod_order(bytes) };
            let point = EdwardsPoint::mul_base_clamped(rng.random()) + EIGHT_TORSION.choose(rng).unwrap();
            terms.push((scalar, point.compress().0));
            expected += scalar * point;
            let balanced_terms = [&terms[..], &[(Scalar::ONE, (-expected).compress().0)]].concat();
            assert!(has_small_order_sum(verifier, &balanced_terms));
            for altered_index in 0..terms.len() {
                let mut altered_terms = balanced_terms.clone();
                altered_terms[altered_index].0 += Scalar::ONE;
                assert!(!has_small_order_sum(verifier, &altered_terms));
            }
        }
    });
}

#[test]
fn every_digit_in_every_lane_has_its_weight() {
    run_on_backends(|verifier, rng| {
        let point = EdwardsPoint::mul_base_clamped(rng.random()) + EIGHT_TORSION[1];
        let powers = std::iter::successors(Some(Scalar::ONE), |power| Some(power + power)).take(253);
        let repeated_bytes = (0..=u8::MAX).map(|byte| {
            Scalar::from_bytes_mod_order(array::from_fn(|index| if index == 31 { byte & 15 } else { byte }))
        });
        for scalar in powers.flat_map(|power| [power, power - Scalar::ONE]).chain(repeated_bytes) {
            let terms = [(scalar, point.compress().0), (Scalar::ONE, (-(scalar * point)).compress().0)];
            assert!(has_small_order_sum(verifier, &terms), "{scalar:?}");
            assert_eq!(has_small_order_sum(verifier, &terms[..1]), scalar == Scalar::ZERO, "{scalar:?}");
        }
    });
}

#[test]
fn decompression_matches_the_reference_in_every_lane() {
    run_on_backends(|verifier, rng| {
        let mut encodings: Vec<[u8; 32]> = (0..2_000).map(|_| rng.random()).collect();
        // The smallest and the largest y, which include all unreduced ones, with both signs.
        for (middle_byte, last_byte) in [(0, 0), (0, 0x80), (0xff, 0x7f), (0xff, 0xff)] {
            for first_byte in 0..=u8::MAX {
                let mut bytes = [middle_byte; 32];
                (bytes[0], bytes[31]) = (first_byte, last_byte);
                encodings.push(bytes);
            }
        }
        for bytes in encodings {
            let mut terms = vec![
                (Scalar::ZERO, ED25519_BASEPOINT_COMPRESSED.0);
                rng.random_range(0..INTERLEAVED_COUNT * LANE_COUNT)
            ];
            let expected = CompressedEdwardsY(bytes).decompress();
            match expected {
                Some(point) => terms.extend([(Scalar::ONE, bytes), (Scalar::ONE, (-point).compress().0)]),
                None => terms.push((Scalar::ZERO, bytes)),
            }
            assert_eq!(has_small_order_sum(verifier, &terms), expected.is_some(), "{bytes:?}");
        }
    });
}

#[test]
fn roots_are_cached_and_a_wrong_one_refuses_the_sum() {
    run_on_backends(|verifier, _| {
        // Keys that no other test uses, because all tests share the cache. Those may evict a few of these.
        let mut rng = ChaCha8Rng::seed_from_u64(2 + verifier.0 as u64);
        let points = (0..32).map(|_| EdwardsPoint::mul_base_clamped(rng.random()));
        let mut terms: Vec<_> =
            points.flat_map(|point| [point, -point]).map(|point| (Scalar::ONE, point.compress().0)).collect();
        assert!(has_small_order_sum(verifier, &terms));
        assert!(root_cache::partition_cached_terms(&mut terms).len() >= 48);
        terms.iter().for_each(|term| root_cache::store_root(&term.1, [1, 0, 0, 0]));
        terms.iter_mut().for_each(|term| term.0 = Scalar::ZERO);
        assert!(!has_small_order_sum(verifier, &terms));
    });
}

#[test]
fn challenges_match_the_library_in_every_lane() {
    run_on_backends(|verifier, rng| {
        for _ in 0..1_000 {
            let inputs = [(); LANE_COUNT]
                .map(|()| [(); 3].map(|()| [[0; 32], [0xff; 32], rng.random()][rng.random_range(0..3)]));
            let expected = inputs.map(|input| <[u8; 64]>::from(Sha512::digest(input.as_flattened())));
            assert_eq!(verifier.compute_challenges(&inputs), expected);
        }
    });
}

/// Returns a signature whose equation has the residual `error`, under a key with a torsion component.
fn sign_with_error(rng: &mut ChaCha8Rng, message: &[u8], error: EdwardsPoint) -> ([u8; 32], [u8; 64]) {
    // Few keys, so that most batches merge the coefficients of equal ones.
    let (secret, nonce) = (Scalar::from(rng.random_range(0..4_u8)), Scalar::from_bytes_mod_order(rng.random()));
    let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION.choose(rng).unwrap()).compress().0;
    let nonce_point = (EdwardsPoint::mul_base(&nonce) + error).compress().0;
    let challenge = Scalar::from_hash(Sha512::new_with_prefix([&nonce_point, &key, message].concat()));
    (key, [nonce_point, (nonce + challenge * secret).to_bytes()].concat().try_into().unwrap())
}

#[test]
fn a_residual_in_any_lane_of_any_batch_length_gets_the_verdict_of_ed25519_zebra() {
    run_on_backends(|verifier, rng| {
        let mut claims: Vec<([u8; 32], [u8; 64], [u8; 32])> = Vec::new();
        for length in 0..5 * LANE_COUNT {
            for (index, multiple) in (0..=length).flat_map(|index| [1_u8, 8, 0].map(|multiple| (index, multiple))) {
                let message: [u8; 32] = rng.random();
                let error = EdwardsPoint::mul_base(&multiple.into()) + EIGHT_TORSION.choose(rng).unwrap();
                let (key, signature) = sign_with_error(rng, &message, error);
                let reference = ed25519_zebra::VerificationKey::try_from(key).unwrap();
                assert_eq!(reference.verify(&signature.into(), &message).is_ok(), multiple == 0);
                claims.insert(index, (key, signature, message));
                let is_valid = verifier.verify_claims(claims.iter().map(|claim| (&claim.0, &claim.1, &claim.2)));
                assert_eq!(is_valid, multiple == 0, "index {index} of {}", claims.len());
                if (index, multiple) != (length, 0) {
                    claims.remove(index);
                }
            }
        }
    });
}
