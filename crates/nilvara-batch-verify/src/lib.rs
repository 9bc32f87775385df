//! Ed25519 batch verification under the ZIP 215 rules, on eight lanes of AVX-512 registers.
//!
//! Every input is public, so nothing here runs in constant time. See `journal/signature-verification.md`.

#![cfg(target_arch = "x86_64")]
// A closure that is passed to an iterator adapter is not reliably inlined into a `target_feature` function.
#![allow(clippy::needless_range_loop)]

mod field;
mod multiscalar;
mod point;
#[cfg(test)]
mod tests;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use foldhash::HashMap;
use rand::RngExt;
use sha2::{Digest, Sha512};

use crate::multiscalar::{WindowWidths, select_window_widths};

/// A smaller batch does not repay the fixed cost of the doublings.
pub const MIN_BATCH_SIZE: usize = 8;

/// The signed digits of a weight of this length never carry into the high half of a coefficient.
const WEIGHT_BITS: u32 = 126;

/// A coefficient and a compressed point.
type Term = (Scalar, [u8; 32]);

/// A public key, a signature and a message.
pub type Claim<'a> = (&'a [u8; 32], &'a [u8; 64], &'a [u8]);

/// A value exists only on a processor that has AVX-512 IFMA.
#[derive(Clone, Copy)]
pub struct VectorVerifier(());

impl VectorVerifier {
    pub fn detect_support() -> Option<Self> {
        (is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    /// Returns whether `8 Σ z (R + kA - sB)` is the identity, with a random 126-bit `z` for each claim.
    pub fn verify_claims<'a>(self, claims: impl ExactSizeIterator<Item = Claim<'a>>) -> bool {
        let mut terms: Vec<Term> = Vec::with_capacity(2 * claims.len() + 1);
        let mut key_coefficients: HashMap<&[u8; 32], Scalar> = HashMap::default();
        let (mut base_coefficient, mut rng) = (Scalar::ZERO, rand::rng());
        for (key, signature, message) in claims {
            let [nonce_point, response] = [0, 1].map(|index| signature.as_chunks().0[index]);
            let Some(response) = Scalar::from_canonical_bytes(response).into_option() else { return false };
            let hasher = Sha512::new_with_prefix(nonce_point).chain_update(key).chain_update(message);
            let weight = Scalar::from(rng.random::<u128>() >> (u128::BITS - WEIGHT_BITS));
            base_coefficient -= weight * response;
            *key_coefficients.entry(key).or_default() += weight * Scalar::from_hash(hasher);
            terms.push((weight, nonce_point));
        }
        terms.extend(key_coefficients.into_iter().map(|(key, coefficient)| (coefficient, *key)));
        terms.push((base_coefficient, ED25519_BASEPOINT_COMPRESSED.0));
        self.has_small_order_sum(&terms, select_window_widths(terms.len()))
    }

    #[allow(unsafe_code)]
    fn has_small_order_sum(self, terms: &[Term], widths: WindowWidths) -> bool {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe { multiscalar::has_small_order_sum(terms, widths) }
    }
}
