//! Differential tests against big integers and curve25519-dalek. They need a processor with AVX-512 IFMA.

use std::{arch::x86_64::*, array};

use curve25519_dalek::{EdwardsPoint, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use num_bigint::BigUint;
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    field::{FieldVector, INTERLEAVED_COUNT, LANE_COUNT},
    multiscalar::WINDOW_LAYOUTS,
};

const LIMB_BOUND: u64 = (1 << 51) + (1 << 18);

fn run_if_supported(run_test: impl FnOnce(VectorVerifier, &mut ChaCha8Rng)) {
    match VectorVerifier::detect_support() {
        Some(verifier) => run_test(verifier, &mut ChaCha8Rng::seed_from_u64(1)),
        None => eprintln!("skipped: the processor lacks AVX-512 IFMA"),
    }
}

/// Returns the verdict on which all window layouts agree.
fn has_small_order_sum(verifier: VectorVerifier, terms: &[Term]) -> bool {
    let verdicts = WINDOW_LAYOUTS.map(|(_, widths)| verifier.has_small_order_sum(terms, widths));
    assert!(verdicts.iter().all(|&verdict| verdict == verdicts[0]), "{verdicts:?}");
    verdicts[0]
}

/// Returns values whose limbs are mostly extreme, as a vector and as integers.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn draw_values(rng: &mut ChaCha8Rng) -> (FieldVector, [BigUint; LANE_COUNT]) {
    let mut vector = FieldVector::from_integer(0);
    for lane in 0..LANE_COUNT {
        let choices = [0, 1, (1 << 51) - 20, (1 << 51) - 19, 1 << 51, LIMB_BOUND - 1, rng.random_range(0..LIMB_BOUND)];
        let common_limb = *[0, (1 << 51) - 1, LIMB_BOUND - 1].choose(rng).unwrap();
        for limb in &mut vector.0 {
            let value = if rng.random() { common_limb } else { *choices.choose(rng).unwrap() };
            *limb = _mm512_mask_set1_epi64(*limb, 1 << lane, value as i64);
        }
    }
    (vector, array::from_fn(|lane| read_lane(vector.0, lane, LIMB_BOUND)))
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn read_lane(limbs: [__m512i; 5], lane: usize, limb_bound: u64) -> BigUint {
    limbs.iter().rev().fold(BigUint::ZERO, |value, limb| {
        let limb = _mm512_mask_reduce_or_epi64(1 << lane, *limb) as u64;
        assert!(limb < limb_bound);
        (value << 51) + limb
    })
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn check_field_operations(rng: &mut ChaCha8Rng) {
    let modulus: BigUint = (BigUint::from(1_u8) << 255) - 19_u8;
    let ((left, left_values), (right, right_values)) = (draw_values(rng), draw_values(rng));
    for (lane, (a, b)) in left_values.iter().zip(&right_values).enumerate() {
        for (actual, expected) in [
            (left, a.clone()),
            (left.add(&right), a + b),
            (left.sub(&right), a + &modulus * 2_u8 - b),
            (left.mul(&right), a * b),
            (left.square(), a * a),
        ] {
            let expected = expected % &modulus;
            assert_eq!(read_lane(actual.0, lane, LIMB_BOUND) % &modulus, expected);
            assert_eq!(read_lane(actual.to_canonical_limbs(), lane, 1 << 51), expected);
            assert_eq!(actual.find_zero_lanes() >> lane & 1 == 1, expected == BigUint::ZERO);
            assert_eq!(actual.find_odd_lanes() >> lane & 1 == 1, expected.bit(0));
        }
    }
}

#[test]
#[allow(unsafe_code)]
fn field_operations_match_big_integers_and_keep_the_limb_bound() {
    // SAFETY: `run_if_supported` has detected the target features.
    run_if_supported(|_, rng| (0..5_000).for_each(|_| unsafe { check_field_operations(rng) }));
}

#[test]
fn sums_of_every_length_match_the_reference_and_depend_on_every_term() {
    run_if_supported(|verifier, rng| {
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
    run_if_supported(|verifier, rng| {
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
    run_if_supported(|verifier, rng| {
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
    run_if_supported(|verifier, rng| {
        let mut claims: Vec<([u8; 32], [u8; 64], Vec<u8>)> = Vec::new();
        for length in 0..5 * LANE_COUNT {
            for (index, multiple) in (0..=length).flat_map(|index| [1_u8, 8, 0].map(|multiple| (index, multiple))) {
                let message: Vec<u8> = (0..rng.random_range(0..200)).map(|_| rng.random()).collect();
                let error = EdwardsPoint::mul_base(&multiple.into()) + EIGHT_TORSION.choose(rng).unwrap();
                let (key, signature) = sign_with_error(rng, &message, error);
                let reference = ed25519_zebra::VerificationKey::try_from(key).unwrap();
                assert_eq!(reference.verify(&signature.into(), &message).is_ok(), multiple == 0);
                claims.insert(index, (key, signature, message));
                let is_valid = verifier.verify_claims(claims.iter().map(|claim| (&claim.0, &claim.1, &claim.2[..])));
                assert_eq!(is_valid, multiple == 0, "index {index} of {}", claims.len());
                if (index, multiple) != (length, 0) {
                    claims.remove(index);
                }
            }
        }
    });
}
