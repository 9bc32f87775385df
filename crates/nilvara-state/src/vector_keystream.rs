//! Adds an AES-256 keystream to 16-bit lanes without storing it. The `aes` crate copies each block through several calls, which
//! takes as long as the encryption. See `journal/ledger-cpu.md`.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::{commitment::Direction, multiset_hash::SUM_BYTES};

const ROUND_KEY_COUNT: usize = 15;
/// This many vectors are encrypted together, which hides the latency of a round.
const INTERLEAVED_COUNT: usize = 8;

/// Adds or subtracts the encrypted counters from 0. Returns `false`, and changes nothing, if the processor lacks VAES.
pub fn combine_keystream(lanes: &mut [u8; SUM_BYTES], key: &[u8; 32], direction: Direction) -> bool {
    let is_supported = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vaes");
    let is_wide = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    if is_supported {
        #[allow(unsafe_code, reason = "the instructions are selected at run time")]
        // SAFETY: the processor has the features that the selected function enables.
        unsafe {
            if is_wide { combine_wide_vectors(lanes, key, direction) } else { combine_vectors(lanes, key, direction) }
        }
    }
    is_supported
}

/// With a branch for each vector, the compiler would encrypt them one after another.
fn get_sign(direction: Direction) -> i16 {
    match direction {
        Direction::Apply => 1,
        Direction::Revert => -1,
    }
}

/// Returns each round key in both halves of a vector.
#[inline]
#[target_feature(enable = "avx2,vaes")]
fn expand_key(key: &[u8; 32]) -> [__m256i; ROUND_KEY_COUNT] {
    let [first, second]: [__m128i; 2] = cast(*key);
    let mut round_keys = [_mm256_broadcastsi128_si256(first); ROUND_KEY_COUNT];
    round_keys[1] = _mm256_broadcastsi128_si256(second);
    for index in 2..ROUND_KEY_COUNT {
        // ShiftRows has no effect on four equal words, so a last round substitutes the bytes of the selected word.
        let (selector, round_constant) =
            if index % 2 == 0 { (0x0c0f_0e0d, 1 << (index / 2 - 1)) } else { (0x0f0e_0d0c, 0) };
        let last_words = _mm256_shuffle_epi8(round_keys[index - 1], _mm256_set1_epi32(selector));
        let substituted = _mm256_aesenclast_epi128(last_words, _mm256_set1_epi32(round_constant));
        let pair_sums = _mm256_xor_si256(round_keys[index - 2], _mm256_bslli_epi128::<4>(round_keys[index - 2]));
        let prefix_sums = _mm256_xor_si256(pair_sums, _mm256_bslli_epi128::<8>(pair_sums));
        round_keys[index] = _mm256_xor_si256(prefix_sums, substituted);
    }
    round_keys
}

#[target_feature(enable = "avx2,vaes")]
fn combine_vectors(lanes: &mut [u8; SUM_BYTES], key: &[u8; 32], direction: Direction) {
    let [first_key, middle_keys @ .., last_key] = expand_key(key);
    let sign = _mm256_set1_epi16(get_sign(direction));
    let mut counters = _mm256_setr_epi64x(0, 0, 1, 0);
    for sums in lanes.as_chunks_mut::<32>().0.as_chunks_mut::<INTERLEAVED_COUNT>().0 {
        let mut vectors = [first_key; INTERLEAVED_COUNT];
        for vector in &mut vectors {
            *vector = _mm256_xor_si256(*vector, counters);
            counters = _mm256_add_epi64(counters, _mm256_setr_epi64x(2, 0, 2, 0));
        }
        for round_key in &middle_keys {
            for vector in &mut vectors {
                *vector = _mm256_aesenc_epi128(*vector, *round_key);
            }
        }
        for (sum, vector) in sums.iter_mut().zip(vectors) {
            let keystream = _mm256_sign_epi16(_mm256_aesenclast_epi128(vector, last_key), sign);
            *sum = cast(_mm256_add_epi16(cast(*sum), keystream));
        }
    }
}

/// [`combine_vectors`] with four blocks per vector.
#[target_feature(enable = "avx2,avx512f,avx512bw,vaes")]
fn combine_wide_vectors(lanes: &mut [u8; SUM_BYTES], key: &[u8; 32], direction: Direction) {
    let mut round_keys = [_mm512_setzero_si512(); ROUND_KEY_COUNT];
    for (wide_key, round_key) in round_keys.iter_mut().zip(expand_key(key)) {
        *wide_key = _mm512_broadcast_i64x4(round_key);
    }
    let [first_key, middle_keys @ .., last_key] = round_keys;
    let (sign, mut counters) = (_mm512_set1_epi16(get_sign(direction)), _mm512_setr_epi64(0, 0, 1, 0, 2, 0, 3, 0));
    for sums in lanes.as_chunks_mut::<64>().0.as_chunks_mut::<INTERLEAVED_COUNT>().0 {
        let mut vectors = [first_key; INTERLEAVED_COUNT];
        for vector in &mut vectors {
            *vector = _mm512_xor_si512(*vector, counters);
            counters = _mm512_add_epi64(counters, _mm512_setr_epi64(4, 0, 4, 0, 4, 0, 4, 0));
        }
        for round_key in &middle_keys {
            for vector in &mut vectors {
                *vector = _mm512_aesenc_epi128(*vector, *round_key);
            }
        }
        for (sum, vector) in sums.iter_mut().zip(vectors) {
            let keystream = _mm512_mullo_epi16(_mm512_aesenclast_epi128(vector, last_key), sign);
            *sum = cast(_mm512_add_epi16(cast(*sum), keystream));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `multiset_hash` compares whichever the processor selects with the portable expansion.
    #[test]
    fn both_vector_widths_give_the_same_sum() {
        let (mut lanes, mut expected) = ([0; SUM_BYTES], [0; SUM_BYTES]);
        for (byte, direction) in [(1, Direction::Apply), (2, Direction::Revert)] {
            if combine_keystream(&mut lanes, &[byte; 32], direction) {
                #[allow(unsafe_code, reason = "the instructions are selected at run time")]
                // SAFETY: `combine_keystream` has found the features that the function enables.
                unsafe {
                    combine_vectors(&mut expected, &[byte; 32], direction)
                }
            }
            assert_eq!(lanes, expected);
        }
    }
}
