//! Converts between one vector per message and one vector per 32-bit word.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::{Block, Digest, LANE_COUNT};

/// SHA-256 and BLAKE3 share it: the fractional parts of the square roots of the first 8 primes.
pub const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// Repeats `body` for each of `values`. The compiler would not unroll so long a loop, and then keep its vectors in memory.
macro_rules! unroll_loop {
    ($name:ident in [$($value:literal),*] $body:block) => {
        $({
            let $name: usize = $value;
            $body
        })*
    };
}
pub(crate) use unroll_loop;

#[inline]
#[target_feature(enable = "avx512f")]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    // Interleaving the halves rotates the 8 bits of each word's index by one.
    for _ in 0..4 {
        let previous = rows;
        for index in 0..LANE_COUNT / 2 {
            rows[2 * index] = _mm512_permutex2var_epi32(previous[index], low, previous[index + 8]);
            rows[2 * index + 1] = _mm512_permutex2var_epi32(previous[index], high, previous[index + 8]);
        }
    }
    rows
}

/// Returns the little-endian words of the block at `block_index` of each lane.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_words<const N: usize>(lanes: &[[Block; N]; LANE_COUNT], block_index: usize) -> [__m512i; 16] {
    let mut rows = [_mm512_setzero_si512(); LANE_COUNT];
    for (row, lane) in rows.iter_mut().zip(lanes) {
        *row = cast(lane[block_index]);
    }
    transpose_words(rows)
}

/// Returns the little-endian bytes of each lane of `words`.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn store_digests(words: [__m512i; 8]) -> [Digest; LANE_COUNT] {
    let (mut rows, mut digests) = ([_mm512_setzero_si512(); LANE_COUNT], [[0; 32]; LANE_COUNT]);
    rows[..8].copy_from_slice(&words);
    for (digest, row) in digests.iter_mut().zip(transpose_words(rows)) {
        *digest = cast(_mm512_castsi512_si256(row));
    }
    digests
}
