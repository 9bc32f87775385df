//! Ed25519 batch verification under the ZIP 215 rules, on eight lanes of AVX-512 or AVX2 registers.
//!
//! Every input is public, so nothing here runs in constant time. See `journal/signature-verification.md`.

#![cfg(target_arch = "x86_64")]
// A closure that is passed to an iterator adapter is not reliably inlined into a `target_feature` function.
#![allow(clippy::needless_range_loop)]

#[macro_use]
mod field;
#[macro_use]
mod multiscalar;
#[macro_use]
mod point;
#[cfg(test)]
#[macro_use]
mod tests;
mod avx2_words;
mod challenge;
mod ifma_words;
mod root_cache;
mod wide_sum;

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use foldhash::{HashMap, HashMapExt};
use rand::RngExt;
use sha2::{Digest, Sha512};

use crate::{
    challenge::ChallengeInput,
    multiscalar::{WindowWidths, select_window_widths},
    wide_sum::WideSum,
};

/// The signed digits of a weight of this length never carry into the high half of a coefficient.
const WEIGHT_BITS: u32 = 126;

const LANE_COUNT: usize = 8;
/// The number of vectors whose square roots are computed together, so that their dependency chains overlap.
const INTERLEAVED_COUNT: usize = 2;

/// One little-endian 256-bit integer per lane.
type LaneBytes = [[u8; 32]; LANE_COUNT];
/// One bit per lane.
type LaneMask = u8;

/// A coefficient and a compressed point.
type Term = (Scalar, [u8; 32]);

/// A public key, a signature and a message.
pub type Claim<'a> = (&'a [u8; 32], &'a [u8; 64], &'a [u8; 32]);

/// Compiles the field and curve arithmetic on one module of words. A macro, because `target_feature` cannot be generic.
macro_rules! define_backend {
    ($name:ident, $words:ident, $features:literal) => {
        mod $name {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

            use crate::{field::*, multiscalar::*, point::*, $words::*, *};

            define_field!($features);
            define_points!($features);
            define_multiscalar!($features);
            #[cfg(test)]
            define_field_check!($features);
        }
    };
}

define_backend!(ifma, ifma_words, "avx512dq,avx512ifma");
define_backend!(avx2, avx2_words, "avx2,fma");

#[derive(Clone, Copy, Debug)]
enum Backend {
    Ifma,
    Avx2,
}

/// A value exists only on a processor that has the instructions of its backend.
#[derive(Clone, Copy, Debug)]
pub struct VectorVerifier(Backend);

impl VectorVerifier {
    /// Yields the verifiers that this processor can run, fastest first.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let has_ifma = is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma");
        let has_avx2 = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
        let backends = [has_ifma.then_some(Backend::Ifma), has_avx2.then_some(Backend::Avx2)];
        backends.into_iter().flatten().map(Self)
    }

    /// A smaller batch does not repay the fixed cost of the doublings.
    pub fn get_min_batch_size(self) -> usize {
        match self.0 {
            Backend::Ifma => 3,
            Backend::Avx2 => 12,
        }
    }

    /// Returns whether `8 Σ z (R + kA - sB)` is the identity, with a random 126-bit `z` for each claim.
    pub fn verify_claims<'a>(self, claims: impl ExactSizeIterator<Item = Claim<'a>>) -> bool {
        let mut terms: Vec<Term> = Vec::with_capacity(2 * claims.len() + 1);
        let mut key_indexes: HashMap<&[u8; 32], usize> = HashMap::with_capacity(claims.len());
        let mut key_coefficients = Vec::with_capacity(claims.len());
        let (mut response_sum, max_response, mut rng) = (WideSum::default(), (-Scalar::ONE).to_bytes(), rand::rng());
        for group in Vec::from_iter(claims).chunks(LANE_COUNT) {
            let mut inputs = [ChallengeInput::default(); LANE_COUNT];
            for (input, &(key, signature, message)) in inputs.iter_mut().zip(group) {
                *input = [signature.as_chunks().0[0], *key, *message];
            }
            for (&(key, signature, _), challenge) in group.iter().zip(&self.compute_challenges(&inputs)) {
                let [nonce_point, response] = [0, 1].map(|index| signature.as_chunks().0[index]);
                if response.iter().rev().gt(max_response.iter().rev()) {
                    return false;
                }
                let weight = rng.random::<u128>() >> (u128::BITS - WEIGHT_BITS);
                response_sum.add_product(weight, &response);
                let key_index = *key_indexes.entry(key).or_insert_with(|| {
                    key_coefficients.push((key, WideSum::default()));
                    key_coefficients.len() - 1
                });
                key_coefficients[key_index].1.add_product(weight, challenge);
                terms.push((weight.into(), nonce_point));
            }
        }
        terms.extend(key_coefficients.iter().map(|(key, coefficient)| (coefficient.to_scalar(), **key)));
        terms.push((-response_sum.to_scalar(), ED25519_BASEPOINT_COMPRESSED.0));
        terms.reverse();
        let key_count = key_coefficients.len() + 1;
        let layouts = [terms.len(), key_count].map(select_window_widths);
        self.has_small_order_sum(&mut terms, key_count, layouts)
    }

    #[allow(unsafe_code)]
    fn compute_challenges(self, inputs: &[ChallengeInput; LANE_COUNT]) -> [[u8; 64]; LANE_COUNT] {
        match self.0 {
            // SAFETY: `self` proves that the processor has the function's target features.
            Backend::Ifma => unsafe { challenge::compute_challenges(inputs) },
            // AVX2 has no rotation, and the library is faster there. See `journal/throughput.md`.
            Backend::Avx2 => inputs.each_ref().map(|input| Sha512::digest(input.as_flattened()).into()),
        }
    }

    #[allow(unsafe_code)]
    fn has_small_order_sum(self, terms: &mut [Term], key_count: usize, layouts: [WindowWidths; 2]) -> bool {
        // SAFETY: `self` proves that the processor has the function's target features.
        unsafe {
            match self.0 {
                Backend::Ifma => ifma::has_small_order_sum(terms, key_count, layouts),
                Backend::Avx2 => avx2::has_small_order_sum(terms, key_count, layouts),
            }
        }
    }
}
