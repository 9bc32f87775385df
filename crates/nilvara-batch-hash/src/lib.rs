//! Hashes many short messages at once. One such hash is a chain of dependent rounds, which leaves most of a core idle, and neither
//! library hashes independent messages together. Without AVX-512, the libraries do all the work. See `journal/flat-records.md`.

#[cfg(target_arch = "x86_64")]
mod blake3_lanes;
#[cfg(target_arch = "x86_64")]
mod sha256_lanes;
#[cfg(target_arch = "x86_64")]
mod transposition;

use sha2::Sha256;

pub type Digest = [u8; 32];
type Block = [u8; BLOCK_BYTES];

const LANE_COUNT: usize = 16;
const BLOCK_BYTES: usize = 64;
/// The libraries hash fewer messages than this faster.
pub const MIN_LANE_COUNT: usize = 5;
/// SHA-256 appends at least a byte with one bit, and the length.
const MIN_PADDING_BYTES: usize = 9;
const MAX_SHA256_BLOCK_COUNT: usize = 2;
const MAX_BLAKE3_BLOCK_COUNT: usize = 4;

type Sha256Lanes = [[Block; MAX_SHA256_BLOCK_COUNT]; LANE_COUNT];
type Blake3Lanes = [[Block; MAX_BLAKE3_BLOCK_COUNT]; LANE_COUNT];

/// Returns SHA-256 of each of `messages`. `LENGTH` is at most 119.
pub fn compute_sha256<const LENGTH: usize>(mut messages: impl Iterator<Item = [u8; LENGTH]>) -> Vec<Digest> {
    const { assert!(LENGTH + MIN_PADDING_BYTES <= MAX_SHA256_BLOCK_COUNT * BLOCK_BYTES) };
    let block_count = (LENGTH + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES);
    let mut padding = [[0; BLOCK_BYTES]; MAX_SHA256_BLOCK_COUNT];
    padding.as_flattened_mut()[LENGTH] = 0x80;
    padding[block_count - 1][BLOCK_BYTES - 8..].copy_from_slice(&(8 * LENGTH as u64).to_be_bytes());
    let (mut lanes, mut digests) = ([padding; LANE_COUNT], Vec::with_capacity(messages.size_hint().0));
    loop {
        let mut lane_count = 0;
        for (lane, message) in lanes.iter_mut().zip(&mut messages) {
            lane.as_flattened_mut()[..LENGTH].copy_from_slice(&message);
            lane_count += 1;
        }
        append_sha256_digests(&lanes, lane_count, LENGTH, &mut digests);
        if lane_count < LANE_COUNT {
            return digests;
        }
    }
}

/// Returns BLAKE3 of each of `messages`, keyed if there is a `key`.
pub fn compute_blake3(key: Option<&[u8; 32]>, messages: &[&[u8]]) -> Vec<Digest> {
    let compute_one = |message: &[u8]| -> Digest {
        key.map_or_else(|| blake3::hash(message), |key| blake3::keyed_hash(key, message)).into()
    };
    let is_short = |message: &[u8]| message.len() <= MAX_BLAKE3_BLOCK_COUNT * BLOCK_BYTES;
    let mut digests = Vec::with_capacity(messages.len());
    if messages.len() < MIN_LANE_COUNT || !has_vector_instructions() {
        digests.extend(messages.iter().copied().map(compute_one));
        return digests;
    }
    let mut lanes: Blake3Lanes = [[[0; BLOCK_BYTES]; MAX_BLAKE3_BLOCK_COUNT]; LANE_COUNT];
    for messages in messages.chunks(LANE_COUNT) {
        let mut lengths = [0; LANE_COUNT];
        for ((lane, length), message) in
            lanes.iter_mut().zip(&mut lengths).zip(messages).filter(|entry| is_short(entry.1))
        {
            lane[message.len().saturating_sub(1) / BLOCK_BYTES] = [0; BLOCK_BYTES];
            lane.as_flattened_mut()[..message.len()].copy_from_slice(message);
            *length = message.len() as u32;
        }
        let lane_digests = hash_blake3_lanes(key, &lanes, lengths);
        digests.extend(messages.iter().enumerate().map(|(index, message)| match &lane_digests {
            Some(lane_digests) if is_short(message) => lane_digests[index],
            _ => compute_one(message),
        }));
    }
    digests
}

/// The first `lane_count` of `lanes` have a padded message of `length` bytes.
fn append_sha256_digests(lanes: &Sha256Lanes, lane_count: usize, length: usize, digests: &mut Vec<Digest>) {
    #[cfg(target_arch = "x86_64")]
    if lane_count >= MIN_LANE_COUNT && has_vector_instructions() {
        #[allow(unsafe_code, reason = "the instructions are selected at run time")]
        // SAFETY: the processor has the features that the function enables.
        let lane_digests =
            unsafe { sha256_lanes::hash_lanes(lanes, (length + MIN_PADDING_BYTES).div_ceil(BLOCK_BYTES)) };
        return digests.extend_from_slice(&lane_digests[..lane_count]);
    }
    let compute_one =
        |lane: &[Block; _]| Digest::from(<Sha256 as sha2::Digest>::digest(&lane.as_flattened()[..length]));
    digests.extend(lanes[..lane_count].iter().map(compute_one));
}

/// Returns `None` if the processor lacks the instructions.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
fn hash_blake3_lanes(
    key: Option<&[u8; 32]>,
    lanes: &Blake3Lanes,
    lengths: [u32; LANE_COUNT],
) -> Option<[Digest; LANE_COUNT]> {
    #[cfg(target_arch = "x86_64")]
    if has_vector_instructions() {
        #[allow(unsafe_code, reason = "the instructions are selected at run time")]
        // SAFETY: the processor has the features that the function enables.
        return Some(unsafe { blake3_lanes::hash_lanes(key, lanes, lengths) });
    }
    None
}

/// Also requires VBMI2, because the processors before it lower their frequency for 512-bit instructions.
fn has_vector_instructions() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi2");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use sha2::Digest as _;

    use super::*;

    fn check_sha256<const LENGTH: usize>() {
        let mut rng = ChaCha8Rng::seed_from_u64(LENGTH as u64);
        for count in 0..50 {
            let messages = Vec::from_iter((0..count).map(|_| rng.random::<[u8; LENGTH]>()));
            let expected = Vec::from_iter(messages.iter().map(|message| Digest::from(Sha256::digest(message))));
            assert_eq!(compute_sha256(messages.into_iter()), expected, "{count} messages of {LENGTH} bytes");
        }
    }

    #[test]
    fn sha256_matches_the_library_on_both_sides_of_each_block_boundary() {
        check_sha256::<0>();
        check_sha256::<49>();
        check_sha256::<55>();
        check_sha256::<56>();
        check_sha256::<64>();
        check_sha256::<65>();
        check_sha256::<119>();
    }

    #[test]
    fn blake3_matches_the_library_for_any_mix_of_lengths() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for max_length in 0..400 {
            let create_message = |index| {
                let length = if index == 1 { max_length } else { rng.random_range(0..=max_length) };
                Vec::from_iter((0..length).map(|_| rng.random::<u8>()))
            };
            let messages = Vec::from_iter((0..5 + max_length % 50).map(create_message));
            let (messages, key) = (Vec::from_iter(messages.iter().map(Vec::as_slice)), rng.random());
            let unkeyed = Vec::from_iter(messages.iter().map(|message| Digest::from(blake3::hash(message))));
            let keyed = Vec::from_iter(messages.iter().map(|message| Digest::from(blake3::keyed_hash(&key, message))));
            assert_eq!(compute_blake3(None, &messages), unkeyed, "up to {max_length} bytes");
            assert_eq!(compute_blake3(Some(&key), &messages), keyed, "up to {max_length} bytes");
            assert_eq!(compute_blake3(Some(&key), &messages[..2]), keyed[..2]);
        }
    }
}
