//! Compresses records into *frames*, from which their exact Borsh encodings can be restored. See `journal/archive-format.md`.
//!
//! The codec knows no types, so a new transaction version needs no new format. Each write of the serializer is a *field*.
//! The lengths of a field and of the three before it select its column. Integers are split into byte planes, and fields of
//! 32 bytes, the *keys*, are replaced by codes. A key that several frames of one [`FrameWriter`] use is stored once, beside them.
//!
//! A frame is the number of field lengths and of its own keys (two `u32`), and then one zstd stream of:
//!
//! 1. One byte per field with its length, and a 0 after each record.
//! 2. The keys that only this frame uses.
//! 3. The columns, in the order of their first field.

mod decoder;
mod writer;

pub use decoder::{Records, decode_frame};
pub use writer::{EncodedFrames, FrameWriter, encode_frame};

pub type Key = [u8; KEY_BYTES];

const KEY_BYTES: usize = 32;
const KEY_CODE_BYTES: usize = 4;
/// The code of the frame's next unused key. Indexes into the shared keys, and then into the frame's own, follow these two codes.
const NEW_KEY_CODE: u32 = 0;
/// The code of a repetition of the record's first key, such as a sender that is also the signer.
const FIRST_KEY_CODE: u32 = 1;
const FIRST_INDEX_CODE: u32 = 2;
const WINDOW_LOG: u32 = 19;

/// Assigns the fields of one frame to columns.
struct ColumnSelector {
    /// Three bits for the length class of each of the last four fields.
    context: usize,
    /// By context, 1 plus the index of the column, or 0.
    numbers: Vec<u16>,
    column_count: u16,
}

impl Default for ColumnSelector {
    fn default() -> Self {
        Self { context: 0, numbers: vec![0; 1 << 12], column_count: 0 }
    }
}

impl ColumnSelector {
    /// Returns the index of the next field's column. A new column gets the next unused index.
    #[inline]
    fn select_column(&mut self, length: usize) -> usize {
        let class = if length.is_power_of_two() { length.trailing_zeros() as usize } else { 7 };
        self.context = (self.context << 3 | class) & 0xfff;
        let number = &mut self.numbers[self.context];
        if *number == 0 {
            self.column_count += 1;
            *number = self.column_count;
        }
        usize::from(*number - 1)
    }

    fn end_record(&mut self) {
        self.context = 0;
    }
}

struct Column {
    /// The length of the column's first field. All its fields have the same length class.
    field_length: usize,
    bytes: Vec<u8>,
}

impl Column {
    fn count_planes(&self) -> usize {
        match self.field_length {
            2 | 4 | 8 => self.field_length,
            KEY_BYTES => KEY_CODE_BYTES,
            _ => 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Record = (Key, u64, Vec<(Key, u16, String)>, Option<Key>, Vec<u8>);

    fn create_records(random: &mut ChaCha8Rng, count: usize) -> Vec<Record> {
        let keys: Vec<Key> = (0..50).map(|_| random.random()).collect();
        let select_key =
            |random: &mut ChaCha8Rng| keys.get(random.random_range(0..70)).copied().unwrap_or(random.random());
        let create_record = |_| {
            let first_key = select_key(random);
            let entries = (0..random.random_range(0..4))
                .map(|_| (select_key(random), random.random(), "r".repeat(random.random_range(0..130))))
                .collect();
            let bytes = (0..random.random_range(0..600)).map(|_| random.random()).collect();
            (first_key, random.random_range(0..1_000), entries, random.random::<bool>().then_some(first_key), bytes)
        };
        (0..count).map(create_record).collect()
    }

    #[test]
    fn each_frame_restores_its_records_from_the_shared_keys_alone() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for record_count in [0, 1, 2, 100, 1_000] {
            let (records, mut writer) = (create_records(&mut random, record_count), FrameWriter::default());
            for chunk in records.chunks(70) {
                chunk.iter().for_each(|record| writer.push_record(record));
                writer.end_frame();
            }
            let EncodedFrames { shared_keys, frames } = writer.encode_frames();
            assert_eq!((frames.len(), shared_keys.is_empty()), (record_count.div_ceil(70), record_count <= 70));
            for (frame, chunk) in frames.iter().zip(records.chunks(70)) {
                assert_eq!(decode_frame(frame, &shared_keys, 1 << 20).unwrap().decode_all::<Record>().unwrap(), chunk);
            }
        }
    }

    #[test]
    fn repeated_keys_and_small_integers_take_about_their_entropy() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let keys: Vec<Key> = (0..254).map(|_| random.random()).collect();
        let records = (0..20_000).map(|_| (keys[random.random_range(0..254)], u64::from(random.random::<u8>()), 7_u64));
        let length = encode_frame(records).len();
        assert!(length < 254 * KEY_BYTES + 20_000 * 2 + 1_000, "{length} bytes");
    }

    #[test]
    fn a_frame_above_the_limit_is_refused() {
        let frame = encode_frame([[0_u64; 1_000]]);
        assert_eq!([7_999, 8_000].map(|limit| decode_frame(&frame, &[], limit).is_ok()), [false, true]);
    }

    #[test]
    fn empty_records_count_against_the_limit() {
        let frame = encode_frame([(); 1_000]);
        assert_eq!([3_999, 4_000].map(|limit| decode_frame(&frame, &[], limit).is_ok()), [false, true]);
    }

    #[test]
    fn an_altered_frame_never_panics_or_exceeds_the_limit() {
        let mut random = ChaCha8Rng::seed_from_u64(3);
        let frame = encode_frame((0..20_u8).map(|index| ([index % 3; 32], [index; 32], u64::from(index), "text")));
        let mut error_count = 0;
        for _ in 0..20_000 {
            let mut altered = frame[..frame.len() - random.random_range(0..2)].to_vec();
            let index = random.random_range(0..altered.len());
            altered[index] = random.random();
            match decode_frame(&altered, &[], 4_000) {
                Ok(records) => assert!(records.count_bytes() <= 4_000),
                Err(_) => error_count += 1,
            }
        }
        assert!(error_count > 1_000, "{error_count} errors");
    }
}
