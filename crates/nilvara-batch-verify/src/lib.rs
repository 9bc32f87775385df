//! Ed25519 batch verification under the ZIP 215 rules, with one point in each lane of an AVX-512 register.
//!
//! Every input is public, so nothing here runs in constant time. See `journal/signature-verification.md`.

#![cfg(target_arch = "x86_64")]
// A closure that is passed to an iterator adapter is not reliably inlined into a `target_feature` function.
#![allow(clippy::needless_range_loop)]

mod field;
mod point;
#[cfg(test)]
mod tests;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use foldhash::HashMap;
use rand::RngExt;
use sha2::{Digest, Sha512};

/// A smaller batch does not repay the fixed cost of the doublings.
pub const MIN_BATCH_SIZE: usize = 8;

/// A coefficient and a compressed point.
type Term = (Scalar, [u8; 32]);

/// A public key, a signature and a message.
pub type Claim<'a> = (&'a [u8; 32], &'a [u8; 64], &'a [u8]);

/// A value exists only on a processor that has AVX-512 IFMA.
#[derive(Clone, Copy)]
pub struct VectorVerifier(());

impl VectorVerifier {
    pub fn detect_support() -> Option<Self> {
        (is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    /// Returns whether `8 Σ z (R + kA - sB)` is the identity, with a random 128-bit `z` for each claim.
    pub fn verify_claims<'a>(self, claims: impl ExactSizeIterator<Item = Claim<'a>>) -> bool {
        let mut terms: Vec<Term> = Vec::with_capacity(2 * claims.len() + 1);
        let mut key_coefficients: HashMap<&[u8; 32], Scalar> = HashMap::default();
        let (mut base_coefficient, mut rng) = (Scalar::ZERO, rand::rng());
        for (key, signature, message) in claims {
            let [nonce_point, response] = [0, 1].map(|index| signature.as_chunks().0[index]);
            let Some(response) = Scalar::from_canonical_bytes(response).into_option() else { return false };
            let hasher = Sha512::new_with_prefix(nonce_point).chain_update(key).chain_update(message);
            let weight = Scalar::from(rng.random::<u128>());
            base_coefficient -= weight * response;
            *key_coefficients.entry(key).or_default() += weight * Scalar::from_hash(hasher);
            terms.push((weight, nonce_point));
        }
        terms.extend(key_coefficients.into_iter().map(|(key, coefficient)| (coefficient, *key)));
        terms.push((base_coefficient, ED25519_BASEPOINT_COMPRESSED.0));
        self.has_small_order_sum(&terms)
    }

    #[allow(unsafe_code)]
    fn has_small_order_sum(self, terms: &[Term]) -> bool {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe { point::has_small_order_sum(terms) }
    }
}
