//! Single and batch verification must agree on every input, or nodes that batch differently would disagree on a block.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use nilvara_types::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use sha2::{Digest, Sha512};

const MESSAGE: Hash = Hash([7; 32]);
const BATCHES_PER_SEED: u64 = 100;

fn create_claim(key: [u8; 32], r: [u8; 32], s: [u8; 32]) -> SignatureClaim {
    SignatureClaim { key: PublicKey(key), message: MESSAGE, signature: Signature([r, s].concat().try_into().unwrap()) }
}

fn create_valid_claim(index: u64) -> SignatureClaim {
    let key = SecretKey::derive_insecure("signatures", index);
    SignatureClaim { key: key.public_key(), message: MESSAGE, signature: key.sign(&MESSAGE) }
}

fn assert_batch_verdict(claims: &[SignatureClaim], expected: bool) {
    assert_eq!([verify_batch(claims), verify_batch_portably(claims)], [expected; 2], "{claims:?}");
    #[cfg(target_arch = "x86_64")]
    for verifier in nilvara_batch_verify::VectorVerifier::list_supported() {
        let parts = claims.iter().map(|claim| (&claim.key.0, &claim.signature.0, &claim.message.0));
        assert_eq!(verifier.verify_claims(parts), expected, "{claims:?}");
    }
}

/// Checks each claim alone, repeated, and among enough valid claims for each multiscalar algorithm of both verifiers.
fn assert_verdicts(claims: impl IntoIterator<Item = SignatureClaim>, expected: bool) {
    let valid_claims: Vec<_> = (0..100).map(create_valid_claim).collect();
    for claim in claims {
        assert_eq!(claim.is_valid(), expected, "{claim:?}");
        for others in [&[], &[claim][..], &valid_claims[..3], &valid_claims] {
            assert_batch_verdict(&[others, &[claim]].concat(), expected);
        }
    }
}

/// Returns every encoding of the points of small order: either sign bit, with y or y + p where that fits.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let unreduced = [0xed, 0xee].map(|low_byte| std::array::from_fn(|index| if index == 0 { low_byte } else { 0xff }));
    let mut encodings = Vec::new();
    for mut bytes in EIGHT_TORSION.iter().map(|point| point.compress().0).chain(unreduced) {
        for _ in 0..2 {
            bytes[31] ^= 0x80;
            assert!(CompressedEdwardsY(bytes).decompress().unwrap().is_small_order());
            encodings.push(bytes);
        }
    }
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

#[test]
fn small_order_and_noncanonical_points_are_valid() {
    let encodings = list_small_order_encodings();
    assert_eq!(encodings.len(), 14);
    assert_verdicts(
        encodings.iter().flat_map(|&key| encodings.iter().map(move |&r| create_claim(key, r, [0; 32]))),
        true,
    );
}

#[test]
fn torsion_components_in_the_key_and_the_nonce_are_valid() {
    let (secret, nonce) = (Scalar::from(1234_u64), Scalar::from(5678_u64));
    let claims = (0..64).map(|index| {
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[index / 8]).compress().0;
        let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[index % 8]).compress().0;
        let challenge = Scalar::from_hash(Sha512::new_with_prefix([r, key, MESSAGE.0].concat()));
        create_claim(key, r, (nonce + challenge * secret).to_bytes())
    });
    assert_verdicts(claims, true);
}

#[test]
fn unreduced_scalars_invalid_points_and_altered_fields_are_invalid() {
    let valid = create_valid_claim(0);
    let (key, &[r, s]) = (valid.key.0, valid.signature.0.as_chunks::<32>().0) else { unreachable!() };
    let identity = EdwardsPoint::default().compress().0;
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    assert_eq!(Scalar::from_bytes_mod_order(group_order), Scalar::ZERO);
    let off_curve = (0..=255).map(|byte| [byte; 32]).find(|&y| CompressedEdwardsY(y).decompress().is_none()).unwrap();
    let claims = [
        create_claim(identity, identity, group_order),
        create_claim(off_curve, r, s),
        create_claim(key, off_curve, s),
        SignatureClaim { message: Hash::ZERO, ..valid },
        SignatureClaim { key: create_valid_claim(1).key, ..valid },
    ];
    assert_verdicts(claims, false);

    let shift_scalar = |shift: Scalar| create_claim(key, r, (Scalar::from_bytes_mod_order(s) + shift).to_bytes());
    // Two errors must not cancel.
    assert_batch_verdict(&[Scalar::ONE, -Scalar::ONE].map(shift_scalar), false);
}

#[test]
fn flipping_any_bit_of_a_signature_invalidates_its_batch() {
    let claims: Vec<_> = (0..19).map(|index| create_valid_claim(index % 11)).collect();
    assert_batch_verdict(&claims, true);
    for bit_index in 0..512 {
        let mut altered = claims.clone();
        altered[bit_index % claims.len()].signature.0[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_batch_verdict(&altered, false);
    }
}

/// Returns a scalar and an encoding of its multiple of the base point: plain, with torsion, or of small order.
fn draw_point(rng: &mut ChaCha8Rng, small_order_encodings: &[[u8; 32]]) -> (Scalar, [u8; 32]) {
    let scalar = *[Scalar::from_bytes_mod_order(rng.random()), Scalar::ONE, -Scalar::ONE].choose(rng).unwrap();
    match rng.random_range(0..3) {
        0 => (scalar, EdwardsPoint::mul_base(&scalar).compress().0),
        1 => (scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION.choose(rng).unwrap()).compress().0),
        _ => (Scalar::ZERO, *small_order_encodings.choose(rng).unwrap()),
    }
}

/// Alters the key, the nonce or the response. The result may still be valid.
fn alter_claim(rng: &mut ChaCha8Rng, claim: SignatureClaim) -> SignatureClaim {
    let mut parts = [claim.key.0, claim.signature.0.as_chunks().0[0], claim.signature.0.as_chunks().0[1]];
    let part = &mut parts[rng.random_range(0..3)];
    match rng.random_range(0..4) {
        0 => part[31] ^= 0x80,
        1 => part[rng.random_range(0..32)] ^= 1 << rng.random_range(0..8),
        2 => *part = rng.random(),
        _ => part[1..].fill(*[0, 0xff].choose(rng).unwrap()),
    }
    create_claim(parts[0], parts[1], parts[2])
}

/// Checks [`BATCHES_PER_SEED`] batches, and returns how many were valid.
fn check_random_batches(seed: u64, small_order_encodings: &[[u8; 32]]) -> u64 {
    let (rng, mut valid_count) = (&mut ChaCha8Rng::seed_from_u64(seed), 0);
    let valid_claims = [(); 50].map(|()| {
        let [(secret, key), (nonce, r)] = [(); 2].map(|()| draw_point(rng, small_order_encodings));
        let challenge = Scalar::from_hash(Sha512::new_with_prefix([r, key, MESSAGE.0].concat()));
        create_claim(key, r, (nonce + challenge * secret).to_bytes())
    });
    assert!(valid_claims.iter().all(SignatureClaim::is_valid));
    for batch_index in 0..BATCHES_PER_SEED {
        // The vector verifier selects its window widths by the batch's length.
        let max_length = if batch_index == 0 { 1_100 } else { 25 };
        let length = rng.random_range(1..=max_length);
        let mut claims: Vec<_> = (0..length).map(|_| *valid_claims.choose(rng).unwrap()).collect();
        let index = rng.random_range(0..claims.len());
        if rng.random() {
            claims[index] = alter_claim(rng, claims[index]);
        }
        let expected = claims[index].is_valid();
        assert_batch_verdict(&claims, expected);
        valid_count += u64::from(expected);
    }
    valid_count
}

/// `SIGNATURE_TEST_SEEDS` raises the number of seeds.
#[test]
fn random_batches_of_edge_cases_agree_with_single_verification() {
    let encodings = list_small_order_encodings();
    let seed_count = std::env::var("SIGNATURE_TEST_SEEDS").map_or(20, |text| text.parse().unwrap());
    let valid_count: u64 = (0..seed_count).into_par_iter().map(|seed| check_random_batches(seed, &encodings)).sum();
    assert!(valid_count > 20 && seed_count * BATCHES_PER_SEED - valid_count > 20, "{valid_count}");
}

#[test]
fn address_round_trips_and_detects_any_single_substitution() {
    let key = create_valid_claim(0).key;
    let address = key.to_string();
    assert_eq!((address.parse(), address.to_uppercase().parse()), (Ok(key), Ok(key)));
    for index in 0..address.len() {
        let mut altered = address.clone();
        altered.replace_range(index..=index, if &address[index..=index] == "q" { "p" } else { "q" });
        assert!(altered.parse::<PublicKey>().is_err(), "{altered}");
    }
    for (prefix, length, cause) in [("bc", 32, "prefix is bc"), ("nv", 31, "31 bytes")] {
        let text = bech32::encode::<bech32::Bech32m>(bech32::Hrp::parse(prefix).unwrap(), &key.0[..length]).unwrap();
        assert!(text.parse::<PublicKey>().unwrap_err().cause.contains(cause));
    }
}
