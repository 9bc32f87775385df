//! Mutation tests of the public decoders. Network frames, sync requests and storage files have theirs in their crates.

mod binary;
mod engine;
mod files;
mod http;
mod queries;

use nilvara_types::Genesis;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Returns the value at the JSON pointer `path` in the SDKs' shared vectors.
fn read_vector<T: DeserializeOwned>(path: &str) -> T {
    let vectors: Value = include_str!("../../../../sdk/test-vectors.json").parse().unwrap();
    serde_json::from_value(vectors.pointer(path).unwrap().clone()).unwrap()
}

fn read_genesis_vector() -> Genesis {
    read_vector("/genesis")
}
