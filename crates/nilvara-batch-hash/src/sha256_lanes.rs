//! SHA-256 (FIPS 180-4) of one padded message in each lane.

use std::arch::x86_64::*;

use crate::{
    Digest, LANE_COUNT, Sha256Lanes,
    transposition::{INITIAL_STATE, load_words, store_digests, unroll_loop},
};

/// The fractional parts of the cube roots of the first 64 primes.
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
    0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
    0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
    0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
    0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
    0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
    0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
    0xc67178f2,
];

/// The truth tables of functions of three vectors.
const EXCLUSIVE_OR: i32 = 0x96;
const CHOICE: i32 = 0xca;
const MAJORITY: i32 = 0xe8;

#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
fn swap_bytes(words: __m512i) -> __m512i {
    _mm512_shuffle_epi8(words, _mm512_set4_epi32(0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203))
}

/// Returns the exclusive or of two rotations of `words` to the right, and `third`.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_rotations<const FIRST: i32, const SECOND: i32>(words: __m512i, third: __m512i) -> __m512i {
    _mm512_ternarylogic_epi32::<EXCLUSIVE_OR>(
        _mm512_ror_epi32::<FIRST>(words),
        _mm512_ror_epi32::<SECOND>(words),
        third,
    )
}

#[target_feature(enable = "avx512f,avx512bw")]
pub fn hash_lanes(lanes: &Sha256Lanes, block_count: usize) -> [Digest; LANE_COUNT] {
    let add = |left, right| _mm512_add_epi32(left, right);
    let mut hash = [_mm512_setzero_si512(); 8];
    for (words, initial) in hash.iter_mut().zip(INITIAL_STATE) {
        *words = _mm512_set1_epi32(initial as i32);
    }
    for block_index in 0..block_count {
        let (mut schedule, mut state) = (load_words(lanes, block_index), hash);
        for words in &mut schedule {
            *words = swap_bytes(*words);
        }
        for (group_index, constants) in ROUND_CONSTANTS.as_chunks::<16>().0.iter().enumerate() {
            unroll_loop!(index in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15] {
                let [a, b, c, d, e, f, g, h] = state;
                let input = add(add(h, schedule[index]), _mm512_set1_epi32(constants[index] as i32));
                let choice = _mm512_ternarylogic_epi32::<CHOICE>(e, f, g);
                let sum = add(add(input, choice), mix_rotations::<6, 11>(e, _mm512_ror_epi32::<25>(e)));
                let majority = _mm512_ternarylogic_epi32::<MAJORITY>(a, b, c);
                let next_a = add(sum, add(majority, mix_rotations::<2, 13>(a, _mm512_ror_epi32::<22>(a))));
                state = [next_a, a, b, c, add(d, sum), e, f, g];
                if group_index < 3 {
                    let (early, late) = (schedule[(index + 1) % 16], schedule[(index + 14) % 16]);
                    let mixed_early = mix_rotations::<7, 18>(early, _mm512_srli_epi32::<3>(early));
                    let mixed_late = mix_rotations::<17, 19>(late, _mm512_srli_epi32::<10>(late));
                    schedule[index] = add(add(add(schedule[index], schedule[(index + 9) % 16]), mixed_early), mixed_late);
                }
            });
        }
        for (words, increment) in hash.iter_mut().zip(state) {
            *words = add(*words, increment);
        }
    }
    for words in &mut hash {
        *words = swap_bytes(*words);
    }
    store_digests(hash)
}
