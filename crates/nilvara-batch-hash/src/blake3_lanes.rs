//! BLAKE3 of one message in each lane. Each fits in one chunk, which is then the root of its tree.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::{
    BLOCK_BYTES, Blake3Lanes, Digest, LANE_COUNT,
    transposition::{INITIAL_STATE, load_words, store_digests, unroll_loop},
};

const CHUNK_START: i32 = 1;
const CHUNK_END: i32 = 2;
const ROOT: i32 = 8;
const KEYED_HASH: i32 = 16;
const ROUND_COUNT: usize = 7;
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// Half of the function `G` on the four columns of `state`, or on its four diagonals.
#[inline]
#[target_feature(enable = "avx512f")]
fn mix_words<const FIRST: i32, const SECOND: i32>(state: &mut [__m512i; 16], shift: usize, inputs: &[__m512i]) {
    unroll_loop!(a in [0, 1, 2, 3] {
        let (b, c, d) = (4 + (a + shift) % 4, 8 + (a + 2 * shift) % 4, 12 + (a + 3 * shift) % 4);
        state[a] = _mm512_add_epi32(_mm512_add_epi32(state[a], inputs[2 * a]), state[b]);
        state[d] = _mm512_ror_epi32::<FIRST>(_mm512_xor_si512(state[d], state[a]));
        state[c] = _mm512_add_epi32(state[c], state[d]);
        state[b] = _mm512_ror_epi32::<SECOND>(_mm512_xor_si512(state[b], state[c]));
    });
}

/// The last block of each lane is padded with zeros.
#[target_feature(enable = "avx512f")]
pub fn hash_lanes(key: Option<&[u8; 32]>, lanes: &Blake3Lanes, lengths: [u32; LANE_COUNT]) -> [Digest; LANE_COUNT] {
    let (key_words, key_flag) = key.map_or((INITIAL_STATE, 0), |key| (cast(*key), KEYED_HASH));
    let (zero, block_bytes) = (_mm512_setzero_si512(), _mm512_set1_epi32(BLOCK_BYTES as i32));
    let mut hash = [zero; 8];
    for (words, key_word) in hash.iter_mut().zip(key_words) {
        *words = _mm512_set1_epi32(key_word as i32);
    }
    let (mut remaining_bytes, mut open_lanes, mut block_index): (__m512i, _, _) = (cast(lengths), u16::MAX, 0);
    while open_lanes != 0 {
        let ending_lanes = _mm512_cmple_epi32_mask(remaining_bytes, block_bytes);
        let flags = _mm512_set1_epi32(key_flag | if block_index == 0 { CHUNK_START } else { 0 });
        let (mut message, mut state) = (load_words(lanes, block_index), [zero; 16]);
        state[..8].copy_from_slice(&hash);
        for (words, initial) in state[8..12].iter_mut().zip(INITIAL_STATE) {
            *words = _mm512_set1_epi32(initial as i32);
        }
        state[14] = _mm512_min_epi32(remaining_bytes, block_bytes);
        state[15] = _mm512_mask_or_epi32(flags, ending_lanes, flags, _mm512_set1_epi32(CHUNK_END | ROOT));
        for _ in 0..ROUND_COUNT {
            unroll_loop!(shift in [0, 1] {
                mix_words::<16, 12>(&mut state, shift, &message[8 * shift..]);
                mix_words::<8, 7>(&mut state, shift, &message[8 * shift + 1..]);
            });
            let previous = message;
            for (words, index) in message.iter_mut().zip(PERMUTATION) {
                *words = previous[index];
            }
        }
        for (index, words) in hash.iter_mut().enumerate() {
            *words = _mm512_mask_xor_epi32(*words, open_lanes, state[index], state[index + 8]);
        }
        remaining_bytes = _mm512_sub_epi32(remaining_bytes, block_bytes);
        (open_lanes, block_index) = (open_lanes & !ending_lanes, block_index + 1);
    }
    store_digests(hash)
}
