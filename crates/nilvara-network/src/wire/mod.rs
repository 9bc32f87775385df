//! The frames and their encodings. Nothing here knows the state of the protocol.

pub mod batch;
pub mod bitmap;
pub mod compact;
pub mod decoding;
pub mod dictionary;
pub mod frame;
pub mod manifest;
pub mod signature_batch;
pub mod small_message;
pub mod vote_codec;
