//! The last blocks of a replaced network.

use std::{fs, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{BlockHeader, Domain, ExecutedBlock, Hash, NetworkId, encode};

/// A binary file: a line with its format and version, the content, and a checksum.
pub trait ChecksummedFile: BorshSerialize + BorshDeserialize {
    const FORMAT_LINE: &str;

    fn encode_file(&self) -> Vec<u8> {
        [Self::FORMAT_LINE.as_bytes(), &encode(&(self, Hash::compute(Domain::FileChecksum, self)))].concat()
    }

    fn decode_file(bytes: &[u8]) -> Result<Self> {
        decode_content(bytes, Self::FORMAT_LINE)
    }

    fn read_file(path: &Path) -> Result<Self> {
        let read_file = || Self::decode_file(&fs::read(path)?);
        read_file().with_context(|| path.display().to_string())
    }
}

fn decode_content<T: BorshSerialize + BorshDeserialize>(bytes: &[u8], format_line: &str) -> Result<T> {
    let content = (bytes.strip_prefix(format_line.as_bytes()))
        .with_context(|| format!("expected a file that starts with {format_line:?}"))?;
    let (file, checksum): (T, Hash) = borsh::from_slice(content).context("the file is corrupt")?;
    ensure!(checksum == Hash::compute(Domain::FileChecksum, &file), "the file is corrupt");
    Ok(file)
}

/// The end of a replaced network, which its own nodes may never report as final.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct AdoptedBlocks {
    pub network_id: NetworkId,
    /// The block whose state the successor starts from.
    pub last_header: BlockHeader,
    /// Consecutive blocks up to `last_header`, or none if that block was final.
    pub blocks: Vec<ExecutedBlock>,
}

impl ChecksummedFile for AdoptedBlocks {
    const FORMAT_LINE: &str = "nilvara adopted blocks 1\n";
}
