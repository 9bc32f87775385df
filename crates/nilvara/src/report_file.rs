//! The results files and statements that commands write.

use std::{fs::File, io::Read, path::Path};

use anyhow::{Context, Result, ensure};
use nilvara_backoffice::ReferenceFormat;

use crate::files::{create_temporary_file, replace_file};

#[derive(clap::Args)]
pub struct ReferenceArguments {
    /// Writes references unchanged and no byte order mark, for programs. Off because a spreadsheet may run a
    /// reference as a formula. See journal/bulk-payments.md.
    #[arg(long)]
    raw_references: bool,
}

impl ReferenceArguments {
    pub fn to_format(&self) -> ReferenceFormat {
        if self.raw_references { ReferenceFormat::Raw } else { ReferenceFormat::Spreadsheet }
    }
}

/// A writable path that is free, or holds an earlier output of the same kind.
pub struct ReportFile<'a>(&'a Path);

impl<'a> ReportFile<'a> {
    /// Refuses an existing file that does not start with `expected_prefix`, which could be a key or the input.
    pub fn check_path(path: &'a Path, expected_prefix: &str) -> Result<Self> {
        let check_file = || {
            if path.try_exists()? {
                ensure!(path.is_file(), "the path is not a regular file");
                let (mut prefix, mark) = (Vec::new(), "\u{feff}".as_bytes());
                File::open(path)?.take((mark.len() + expected_prefix.len()) as u64).read_to_end(&mut prefix)?;
                ensure!(
                    prefix.is_empty()
                        || prefix.strip_prefix(mark).unwrap_or(&prefix).starts_with(expected_prefix.as_bytes()),
                    "the file exists and is not an unedited output of this command; move it or choose another path"
                );
            }
            create_temporary_file(path).map(|_| Self(path))
        };
        check_file().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replaces the file atomically.
    pub fn replace_content(self, write_content: impl FnOnce(&File) -> Result<()>) -> Result<()> {
        replace_file(self.0, write_content).with_context(|| format!("cannot write {}", self.0.display()))
    }
}
