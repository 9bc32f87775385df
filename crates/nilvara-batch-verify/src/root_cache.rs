//! The square roots from the decompression of recent keys, in one direct-mapped table without locks.
//!
//! A root is only a hint: every use checks it against the curve equation, so a wrong one cannot make a batch valid.

use std::{
    hash::BuildHasher,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use foldhash::quality::RandomState;

use crate::Term;

/// 10 MiB.
const ENTRY_COUNT: usize = 1 << 18;

/// A root, and a word that makes the exclusive or of all five equal to the key's hash. That also detects a torn read.
type Entry = [AtomicU64; 5];

static ENTRIES: [Entry; ENTRY_COUNT] = [const { [const { AtomicU64::new(0) }; 5] }; ENTRY_COUNT];
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::default);

pub fn store_root(key: &[u8; 32], [a, b, c, d]: [u64; 4]) {
    let hash = HASHER.hash_one(key);
    for (word, value) in ENTRIES[hash as usize % ENTRY_COUNT].iter().zip([a, b, c, d, hash ^ a ^ b ^ c ^ d]) {
        word.store(value, Relaxed);
    }
}

/// Moves the terms whose keys are cached to the front of `terms`, and returns their roots.
pub fn partition_cached_terms(terms: &mut [Term]) -> Vec<[u8; 32]> {
    // Separate loops let the processor overlap the cache misses.
    let hashes: Vec<_> = terms.iter().map(|term| HASHER.hash_one(term.1)).collect();
    let load_entry = |&hash: &u64| ENTRIES[hash as usize % ENTRY_COUNT].each_ref().map(|word| word.load(Relaxed));
    let entries: Vec<_> = hashes.iter().map(load_entry).collect();
    let mut roots = Vec::with_capacity(terms.len());
    for (index, [a, b, c, d, check_word]) in entries.into_iter().enumerate() {
        if a ^ b ^ c ^ d ^ check_word == hashes[index] {
            terms.swap(roots.len(), index);
            roots.push([a, b, c, d].map(u64::to_le_bytes).as_flattened().as_chunks().0[0]);
        }
    }
    roots
}
