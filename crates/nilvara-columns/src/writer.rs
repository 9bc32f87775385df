//! Splits records into columns, and compresses them.

use std::{
    cmp::Reverse,
    io::{self, Write},
};

use borsh::BorshSerialize;
use foldhash::HashMap;

use crate::{
    Column, ColumnSelector, FIRST_INDEX_CODE, FIRST_KEY_CODE, KEY_BYTES, KEY_CODE_BYTES, Key, NEW_KEY_CODE, WINDOW_LOG,
};

/// Most bytes are random, and the rest need only entropy coding.
const COMPRESSION_LEVEL: i32 = 1;
/// A plane of at least this length gets its own entropy table.
const MIN_SEPARATE_PLANE_BYTES: usize = 128;
/// Until the frames are encoded, a key column holds indexes into `FrameWriter::keys`, or this value.
const FIRST_KEY_ID: u32 = u32::MAX;

struct KeyEntry {
    key: Key,
    first_frame_index: usize,
    use_count: u32,
    is_shared: bool,
}

#[derive(Default)]
struct RawFrame {
    lengths: Vec<u8>,
    columns: Vec<Column>,
    decoded_length: usize,
}

impl RawFrame {
    fn list_key_fields(&mut self) -> impl Iterator<Item = &mut [u8; KEY_CODE_BYTES]> {
        let key_columns = self.columns.iter_mut().filter(|column| column.field_length == KEY_BYTES);
        key_columns.flat_map(|column| column.bytes.as_chunks_mut().0)
    }
}

pub struct EncodedFrames {
    /// By descending frequency.
    pub shared_keys: Vec<Key>,
    pub frames: Vec<Vec<u8>>,
}

/// Holds all its records in memory, because only the end shows which keys are shared.
#[derive(Default)]
pub struct FrameWriter {
    key_ids: HashMap<Key, u32>,
    keys: Vec<KeyEntry>,
    frames: Vec<RawFrame>,
    frame: RawFrame,
    selector: ColumnSelector,
    first_key: Option<Key>,
    /// The keys of the open frame in the order of their fields. Its key columns hold indexes into this.
    frame_keys: Vec<Key>,
}

/// Returns one frame that needs no shared keys.
pub fn encode_frame(records: impl IntoIterator<Item = impl BorshSerialize>) -> Vec<u8> {
    let mut writer = FrameWriter::default();
    records.into_iter().for_each(|record| writer.push_record(&record));
    writer.end_frame();
    writer.encode_frames().frames.remove(0)
}

impl FrameWriter {
    pub fn push_record(&mut self, record: &impl BorshSerialize) {
        record.serialize(&mut FieldSink(self)).expect("a record has a canonical encoding");
        self.frame.lengths.push(0);
        self.selector.end_record();
        self.first_key = None;
    }

    /// Returns the length of the Borsh encodings since the last [`Self::end_frame`].
    pub fn get_frame_length(&self) -> usize {
        self.frame.decoded_length
    }

    pub fn end_frame(&mut self) {
        // Each pass is short, so the processor overlaps its cache misses.
        let ids = Vec::from_iter(self.frame_keys.iter().map(|key| self.key_ids.get(key).copied()));
        let frame_index = self.frames.len();
        let assign_id = |(key, id): (Key, Option<u32>)| {
            id.unwrap_or_else(|| {
                *self.key_ids.entry(key).or_insert_with(|| {
                    self.keys.push(KeyEntry { key, first_frame_index: frame_index, use_count: 0, is_shared: false });
                    self.keys.len() as u32 - 1
                })
            })
        };
        let ids = Vec::from_iter(self.frame_keys.drain(..).zip(ids).map(assign_id));
        for &id in &ids {
            let entry = &mut self.keys[id as usize];
            entry.use_count += 1;
            entry.is_shared |= entry.first_frame_index != frame_index;
        }
        for bytes in self.frame.list_key_fields() {
            *bytes = ids.get(u32::from_le_bytes(*bytes) as usize).unwrap_or(&FIRST_KEY_ID).to_le_bytes();
        }
        // The frames of a pack stay in memory.
        self.frame.columns.iter_mut().for_each(|column| column.bytes = column.bytes.to_vec());
        self.frames.push(std::mem::take(&mut self.frame));
        self.selector = ColumnSelector::default();
    }

    #[inline]
    fn push_field(&mut self, field: &[u8]) {
        let index = self.selector.select_column(field.len());
        if index == self.frame.columns.len() {
            self.frame.columns.push(Column { field_length: field.len(), bytes: Vec::new() });
        }
        self.frame.lengths.push(field.len() as u8);
        self.frame.decoded_length += field.len();
        match Key::try_from(field) {
            Ok(key) => {
                let id = self.register_key(key);
                self.frame.columns[index].bytes.extend_from_slice(&id.to_le_bytes());
            }
            Err(_) => self.frame.columns[index].bytes.extend_from_slice(field),
        }
    }

    fn register_key(&mut self, key: Key) -> u32 {
        if self.first_key == Some(key) {
            return FIRST_KEY_ID;
        }
        self.first_key.get_or_insert(key);
        self.frame_keys.push(key);
        self.frame_keys.len() as u32 - 1
    }

    /// Encodes the ended frames. Equal records give equal bytes.
    pub fn encode_frames(self) -> EncodedFrames {
        let Self { keys, frames, key_ids, .. } = self;
        drop(key_ids);
        let mut shared_ids = Vec::from_iter((0..keys.len()).filter(|id| keys[*id].is_shared));
        shared_ids.sort_by_key(|id| Reverse(keys[*id].use_count));
        let mut codes = vec![NEW_KEY_CODE; keys.len()];
        shared_ids.iter().zip(FIRST_INDEX_CODE..).for_each(|(id, code)| codes[*id] = code);
        let encode = |mut frame: RawFrame| {
            let mut own_keys = Vec::new();
            for bytes in frame.list_key_fields() {
                let id = u32::from_le_bytes(*bytes);
                let code = if id == FIRST_KEY_ID { FIRST_KEY_CODE } else { codes[id as usize] };
                if code == NEW_KEY_CODE {
                    codes[id as usize] = FIRST_INDEX_CODE + (shared_ids.len() + own_keys.len()) as u32;
                    own_keys.push(keys[id as usize].key);
                }
                *bytes = code.to_le_bytes();
            }
            compress_frame(&frame, &own_keys).expect("encoding into memory cannot fail")
        };
        let frames = frames.into_iter().map(encode).collect();
        EncodedFrames { shared_keys: shared_ids.iter().map(|id| keys[*id].key).collect(), frames }
    }
}

fn compress_frame(frame: &RawFrame, own_keys: &[Key]) -> io::Result<Vec<u8>> {
    let counts = borsh::to_vec(&(frame.lengths.len() as u32, own_keys.len() as u32))?;
    let mut encoder = zstd::Encoder::new(counts, COMPRESSION_LEVEL)?;
    encoder.window_log(WINDOW_LOG)?;
    let mut write_plane = |plane: &[u8]| {
        let is_separate = plane.len() >= MIN_SEPARATE_PLANE_BYTES;
        is_separate.then(|| encoder.flush()).transpose()?;
        encoder.write_all(plane)?;
        is_separate.then(|| encoder.flush()).transpose().map(drop)
    };
    write_plane(&frame.lengths)?;
    write_plane(own_keys.as_flattened())?;
    for column in &frame.columns {
        match column.count_planes() {
            1 => write_plane(&column.bytes)?,
            count => (0..count).try_for_each(|index| {
                write_plane(&Vec::from_iter(column.bytes.chunks_exact(count).map(|field| field[index])))
            })?,
        }
    }
    // The output has grown by doubling.
    encoder.finish().map(|bytes| bytes.to_vec())
}

struct FieldSink<'a>(&'a mut FrameWriter);

impl Write for FieldSink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    /// A field is shorter than 128 bytes, so that its length class has three bits.
    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        bytes.chunks(127).for_each(|field| self.0.push_field(field));
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
