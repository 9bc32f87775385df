//! The work that a signer window has included, read from an encoded chain state. The Python SDK's `_window_work.py` mirrors it.

/// The state versions of `nilvara-consensus` whose layout this module reads.
const STATE_VERSIONS: [u128; 2] = [4, 5];
/// The state's mean works have the unit `1 / WORK_SCALE`.
const WORK_SCALE: f64 = 256.0;

#[derive(Clone, Debug, PartialEq)]
pub struct WindowWork {
    /// The epoch that follows the window.
    pub epoch: u64,
    /// The mean of rule C6's estimates of the vote work in each epoch, oldest first.
    pub mean_works: Vec<f64>,
    /// See [`SignerSample::vote_counts`](crate::SignerSample::vote_counts).
    pub vote_counts: Vec<u64>,
}

struct StateReader<'a>(&'a [u8]);

impl StateReader<'_> {
    fn read_bytes(&mut self, byte_count: u128) -> Option<&[u8]> {
        self.0.split_off(..usize::try_from(byte_count).ok()?)
    }

    fn read_integer(&mut self, byte_count: u128) -> Option<u128> {
        Some(self.read_bytes(byte_count)?.iter().rfold(0, |value, byte| value << 8 | u128::from(*byte)))
    }

    /// Skips `prefix_length` bytes, and then a list whose entries have `entry_length` bytes.
    fn skip_list(&mut self, prefix_length: u128, entry_length: u128) -> Option<()> {
        self.read_bytes(prefix_length)?;
        let entry_count = self.read_integer(4)?;
        self.read_bytes(entry_count * entry_length).map(drop)
    }

    fn skip_option(&mut self, value_length: u128) -> Option<()> {
        let value_count = self.read_integer(1)?;
        self.read_bytes(value_count * value_length).map(drop)
    }

    /// Skips `prefix_length` bytes, and reads a list.
    fn read_list<T>(&mut self, prefix_length: u128, read_entry: impl Fn(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        self.read_bytes(prefix_length)?;
        (0..self.read_integer(4)?).map(|_| read_entry(self)).collect()
    }
}

impl WindowWork {
    /// Returns `None` if `chain_state` has another version or is truncated. Its block's children are in `epoch`.
    pub fn from_chain_state(epoch: u64, chain_state: &[u8]) -> Option<Self> {
        let reader = &mut StateReader(chain_state);
        reader.read_integer(1).filter(|version| STATE_VERSIONS.contains(version))?;
        // `recent_votes` and `block_epoch`
        reader.read_list(0, |reader| reader.skip_list(48, 8))?;
        reader.skip_option(8)?;
        // `boundary`, `table`, `leader_draw` and `next_leader_seed`
        reader.skip_list(32, 40)?;
        let has_bounds = reader.read_bytes(8)? == nilvara_types::TABLE_BOUNDS_MARKER.to_le_bytes();
        reader.read_list(if has_bounds { 8 + 28 + 32 } else { 32 }, |reader| {
            reader.skip_option(32).and(reader.read_bytes(16)).map(drop)
        })?;
        reader.skip_option(32)?;
        // `retarget` and `work_estimates`
        reader.read_list(8, |reader| reader.skip_list(20, 8))?;
        let mean_works = reader.read_list(0, |reader| Some(reader.read_integer(16)? as f64 / WORK_SCALE))?;
        // `weights`: the founders, the closed epochs, and the previous epoch
        reader.skip_list(24, 36)?;
        let mut vote_counts = reader.read_list(0, |reader| {
            reader.skip_list(0, 36)?;
            Some(reader.read_integer(8)? as u64)
        })?;
        if reader.read_integer(1)? != 0 {
            reader.skip_list(0, 48)?;
            vote_counts.push((reader.read_integer(16)? / reader.read_integer(8)?.max(1)).try_into().ok()?);
        }
        Some(Self { epoch, mean_works, vote_counts })
    }
}
