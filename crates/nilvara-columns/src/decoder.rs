//! Restores the records of an untrusted frame, in memory proportional to a stated limit.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use crate::{
    Column, ColumnSelector, FIRST_INDEX_CODE, FIRST_KEY_CODE, KEY_BYTES, KEY_CODE_BYTES, Key, NEW_KEY_CODE, WINDOW_LOG,
};

/// The Borsh encodings of the records of one frame.
pub struct Records {
    bytes: Vec<u8>,
    end_offsets: Vec<u32>,
}

impl Records {
    pub fn count_records(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn get_record(&self, index: usize) -> Option<&[u8]> {
        let end = *self.end_offsets.get(index)?;
        let start = index.checked_sub(1).map_or(0, |previous_index| self.end_offsets[previous_index]);
        Some(&self.bytes[start as usize..end as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..).map_while(|index| self.get_record(index))
    }

    pub fn decode_all<T: BorshDeserialize>(&self) -> io::Result<Vec<T>> {
        self.iter().map(borsh::from_slice).collect()
    }
}

fn create_error(cause: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.into())
}

/// Allocates only as much as `reader` yields.
fn read_bytes(reader: &mut impl Read, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length.min(1 << 20));
    let is_complete = reader.take(length as u64).read_to_end(&mut bytes)? == length;
    is_complete.then_some(bytes).ok_or_else(|| create_error("the frame ends early"))
}

/// Fails if the records have over `max_length` bytes together.
pub fn decode_frame(mut frame: &[u8], shared_keys: &[Key], max_length: usize) -> io::Result<Records> {
    let [length_count, key_count] = <[u32; 2]>::deserialize(&mut frame)?.map(|count| count as usize);
    let max_length = max_length.min(u32::MAX as usize);
    let create_size_error = || create_error(format!("the frame's records exceed the limit of {max_length} bytes"));
    if length_count > max_length || key_count > max_length / KEY_BYTES {
        return Err(create_size_error());
    }
    let mut decoder = zstd::Decoder::with_buffer(frame)?;
    decoder.window_log_max(WINDOW_LOG)?;
    let lengths = read_bytes(&mut decoder, length_count)?;
    let decoded_length: usize = lengths.iter().map(|length| usize::from(*length)).sum();
    let record_count = lengths.iter().filter(|length| **length == 0).count();
    // An empty record takes the memory of its offset.
    if decoded_length > max_length || record_count > max_length / size_of::<u32>() {
        return Err(create_size_error());
    }
    if lengths.iter().any(|length| *length >= 128) || lengths.last().is_some_and(|length| *length != 0) {
        return Err(create_error("the frame has an invalid field length"));
    }
    let own_keys = read_bytes(&mut decoder, key_count * KEY_BYTES)?;
    let columns = read_columns(&mut decoder, &lengths, FIRST_INDEX_CODE + shared_keys.len() as u32)?;
    let get_key = |code: u32| {
        let index = code.checked_sub(FIRST_INDEX_CODE)? as usize;
        shared_keys.get(index).or_else(|| own_keys.as_chunks().0.get(index - shared_keys.len()))
    };

    let mut records = Records { bytes: Vec::with_capacity(decoded_length), end_offsets: Vec::new() };
    let mut remainders = Vec::from_iter(columns.iter().map(|column| &column.bytes[..]));
    let (mut selector, mut first_key) = (ColumnSelector::default(), None);
    for length in lengths.into_iter().map(usize::from) {
        if length == 0 {
            records.end_offsets.push(records.bytes.len() as u32);
            selector.end_record();
            first_key = None;
            continue;
        }
        let remainder = &mut remainders[selector.select_column(length)];
        let field = if length == KEY_BYTES {
            let code = u32::deserialize(remainder)?;
            let key = if code == FIRST_KEY_CODE { first_key } else { get_key(code) };
            first_key = first_key.or(key);
            key.ok_or_else(|| create_error(format!("the frame lacks the key with code {code}")))?
        } else {
            remainder.split_off(..length).expect("the lengths have determined the size of each column")
        };
        records.bytes.extend_from_slice(field);
    }
    Ok(records)
}

/// Joins the planes, and numbers the frame's own keys from `next_key_code` on.
fn read_columns(reader: &mut impl Read, lengths: &[u8], mut next_key_code: u32) -> io::Result<Vec<Column>> {
    let (mut selector, mut sizes) = (ColumnSelector::default(), Vec::new());
    for length in lengths.iter().copied().map(usize::from) {
        if length == 0 {
            selector.end_record();
            continue;
        }
        let index = selector.select_column(length);
        if index == sizes.len() {
            sizes.push((length, 0));
        }
        sizes[index].1 += if length == KEY_BYTES { KEY_CODE_BYTES } else { length };
    }
    let read_column = |(field_length, byte_count)| {
        let mut column = Column { field_length, bytes: read_bytes(reader, byte_count)? };
        let plane_count = column.count_planes();
        if plane_count > 1 {
            let planes = column.bytes.clone();
            for (index, plane) in planes.chunks_exact(byte_count / plane_count).enumerate() {
                column.bytes.chunks_exact_mut(plane_count).zip(plane).for_each(|(field, byte)| field[index] = *byte);
            }
        }
        if field_length == KEY_BYTES {
            for code in column.bytes.as_chunks_mut().0.iter_mut().filter(|code| **code == NEW_KEY_CODE.to_le_bytes()) {
                *code = next_key_code.to_le_bytes();
                next_key_code += 1;
            }
        }
        Ok(column)
    };
    sizes.into_iter().map(read_column).collect()
}
