//! Helpers for decoders.

use std::io;

use borsh::BorshDeserialize;

/// Decodes a list of at most `MAX_LENGTH` elements.
pub fn read_list<const MAX_LENGTH: usize, T: BorshDeserialize, R: io::Read>(reader: &mut R) -> io::Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length > MAX_LENGTH {
        return Err(create_data_error(format!("a list has {length} elements, the limit is {MAX_LENGTH}")));
    }
    (0..length).map(|_| T::deserialize_reader(reader)).collect()
}

pub fn create_data_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
