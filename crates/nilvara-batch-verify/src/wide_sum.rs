//! Sums of products that are reduced modulo the group order once, instead of after every term.

use std::sync::LazyLock;

use curve25519_dalek::Scalar;

const LOW_WORD_COUNT: usize = 7;

/// 2^448, the weight of the first word above [`LOW_WORD_COUNT`], modulo the group order.
static HIGH_WEIGHT: LazyLock<Scalar> = LazyLock::new(|| {
    Scalar::from_bytes_mod_order_wide(&std::array::from_fn(|index| u8::from(index == 8 * LOW_WORD_COUNT)))
});

/// 704 bits, least significant word first: enough for 2^64 products of 128 and 512 bits.
#[derive(Default)]
pub struct WideSum([u64; 11]);

/// Adds `factor` times the little-endian integer `bytes` to `sum`.
#[inline]
fn add_word_product<const BYTE_COUNT: usize>(sum: &mut [u64], factor: u64, bytes: &[u8; BYTE_COUNT]) {
    let mut carry = 0;
    for (index, word) in sum.iter_mut().enumerate() {
        let operand = bytes.as_chunks().0.get(index).map_or(0, |chunk| u64::from_le_bytes(*chunk));
        (*word, carry) = factor.carrying_mul_add(operand, *word, carry);
    }
    assert_eq!(carry, 0, "the sum exceeds {} words", sum.len());
}

impl WideSum {
    /// `bytes` is a little-endian integer of 32 or 64 bytes.
    #[inline]
    pub fn add_product<const BYTE_COUNT: usize>(&mut self, weight: u128, bytes: &[u8; BYTE_COUNT]) {
        add_word_product(&mut self.0, weight as u64, bytes);
        add_word_product(&mut self.0[1..], (weight >> 64) as u64, bytes);
    }

    /// The high 256 bits times [`HIGH_WEIGHT`] are below 2^509, so their sum with the low bits fits 512 bits.
    pub fn to_scalar(&self) -> Scalar {
        let mut words = [0; 8];
        words[..LOW_WORD_COUNT].copy_from_slice(&self.0[..LOW_WORD_COUNT]);
        for (index, &high_word) in self.0[LOW_WORD_COUNT..].iter().enumerate() {
            add_word_product(&mut words[index..], high_word, HIGH_WEIGHT.as_bytes());
        }
        Scalar::from_bytes_mod_order_wide(&words.map(u64::to_le_bytes).as_flattened().as_chunks().0[0])
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn sums_of_random_and_maximal_products_match_the_reference() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut sum, mut expected) = (WideSum::default(), Scalar::ZERO);
        for index in 0..2_000 {
            let (weight, bytes) =
                ([u128::MAX, rng.random()][index % 2], [[0xff; 64], rng.random(), [0; 64]][index % 3]);
            let short_bytes = bytes.as_chunks().0[1];
            sum.add_product(weight, &bytes);
            sum.add_product(weight, &short_bytes);
            let operand = Scalar::from_bytes_mod_order_wide(&bytes) + Scalar::from_bytes_mod_order(short_bytes);
            expected += Scalar::from(weight) * operand;
            assert_eq!(sum.to_scalar(), expected);
        }
        let power: Scalar = [Scalar::from(1_u128 << 64); 11].iter().product();
        assert_eq!(WideSum([u64::MAX; 11]).to_scalar(), power - Scalar::ONE);
    }
}
