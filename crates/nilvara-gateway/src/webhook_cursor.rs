//! The file that stores where webhook delivery resumes.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{self, PathBuf},
};

use anyhow::{Result, ensure};
use nilvara_api::Cursor;
use nilvara_client::VersionedFile;
use nilvara_types::PublicKey;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

#[derive(Serialize, Deserialize)]
struct Content {
    version: u32,
    account: PublicKey,
    /// The receiver has acknowledged every event before it.
    cursor: Cursor,
}

impl VersionedFile for Content {
    const NAME: &str = "webhook cursor file";
    const VERSION: u32 = 1;
    const MAX_BYTES: usize = 1 << 10;
}

#[derive(Clone)]
pub struct CursorFile {
    pub path: PathBuf,
    pub account: PublicKey,
}

impl CursorFile {
    pub fn read_cursor(&self) -> Result<Option<Cursor>> {
        let content = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => Content::from_json(&result?)?,
        };
        ensure!(
            content.account == self.account,
            "it is for the account {}, expected {}",
            content.account,
            self.account
        );
        Ok(Some(content.cursor))
    }

    /// A crash leaves this cursor or an earlier one.
    pub fn write_cursor(&self, cursor: Cursor) -> io::Result<()> {
        let directory = path::absolute(&self.path)?.with_file_name("");
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(Content { version: Content::VERSION, account: self.account, cursor }.to_json().as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        File::open(directory)?.sync_all()
    }
}
