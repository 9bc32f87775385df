//! Decoders that refuse a length above its limit before they allocate for it.

use std::{error::Error, io};

use borsh::BorshDeserialize;

pub fn convert_error(error: impl Error + Send + Sync + 'static) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error)
}

pub fn decode_length<E: Error + Send + Sync + 'static>(
    reader: &mut impl io::Read,
    limit: usize,
    create_error: fn(usize) -> E,
) -> io::Result<usize> {
    let length = u32::deserialize_reader(reader)? as usize;
    if length <= limit { Ok(length) } else { Err(convert_error(create_error(length))) }
}

pub fn decode_list<T: BorshDeserialize, E: Error + Send + Sync + 'static>(
    reader: &mut impl io::Read,
    limit: usize,
    create_error: fn(usize) -> E,
) -> io::Result<Vec<T>> {
    let length = decode_length(reader, limit, create_error)?;
    let mut values = Vec::with_capacity(length);
    for _ in 0..length {
        values.push(T::deserialize_reader(reader)?);
    }
    Ok(values)
}
