//! Empty files beside the entries of the payment journal. The Python SDK shares them. All need the directory's lock.
//!
//! `CALL.AMOUNT.RETRY.retry` states that the retry with the id `RETRY` has started while call `CALL` ran, and has not
//! reported the payment. The caller then no longer listens to `CALL`, whose entry must outlast its own report. `AMOUNT`
//! is in minor units. Until the retry has the genesis, it is `x` and the amount's significant digits.
//!
//! `RETRY` is `ambiguous` if a retry could belong to either `CALL` or another call. No retry withdraws that marker.
//! It is `cancel` if a cancellation has reported the payment as final, so that the call's own retry may still follow.
//!
//! `CALL.reported` states that the call has reported the payment, or that a retry has taken it over. The entry then
//! counts only while it has a `retry` marker.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use nilvara_types::{Amount, Transaction};

use crate::get_sole_transfer;

/// The markers that concern one journal entry.
pub(crate) struct Markers<'a> {
    directory: &'a Path,
    call_id: &'a str,
}

impl<'a> Markers<'a> {
    pub fn from_entry(path: &'a Path) -> Self {
        Self { directory: path.parent().unwrap_or(path), call_id: get_call_id(path) }
    }

    /// `amount` is in minor units.
    pub fn add_retry(&self, amount: Amount, retry_path: &Path) -> io::Result<()> {
        self.create_retry_file(&amount.to_string(), retry_path)
    }

    /// `amount` is in any unit and notation.
    pub fn add_early_retry(&self, amount: &str, retry_path: &Path) -> io::Result<()> {
        self.create_retry_file(&format_significant_digits(amount), retry_path)
    }

    pub fn mark_ambiguous(&self, amount: Amount) -> io::Result<()> {
        File::create(self.format_ambiguity_path(amount)).map(drop)
    }

    pub fn is_ambiguous(&self, amount: Amount) -> io::Result<bool> {
        self.format_ambiguity_path(amount).try_exists()
    }

    fn format_ambiguity_path(&self, amount: Amount) -> PathBuf {
        self.directory.join(format!("{}.{amount}.ambiguous.retry", self.call_id))
    }

    /// Returns the ids of the retries that have marked the entry, for any amount.
    pub fn list_retry_ids(&self) -> io::Result<Vec<String>> {
        let paths = list_paths(self.directory, self.call_id, &[".retry"])?;
        Ok(paths.iter().filter_map(|path| Some(path.file_stem()?.to_str()?.rsplit('.').next()?.to_owned())).collect())
    }

    /// Makes the entry of a running call obsolete, because a retry's entry holds its transaction.
    pub fn mark_superseded(&self) -> io::Result<()> {
        self.remove_all().and_then(|()| self.mark_reported())
    }

    fn create_retry_file(&self, amount: &str, retry_path: &Path) -> io::Result<()> {
        File::create(self.directory.join(format!("{}.{amount}.{}.retry", self.call_id, get_call_id(retry_path))))
            .map(drop)
    }

    /// Returns whether a retry awaits the entry, which holds `transaction`.
    pub fn has_retry(&self, transaction: &Transaction) -> io::Result<bool> {
        let amount = get_sole_transfer(transaction).map_or(0, |transfer| transfer.amount).to_string();
        let list_markers = |amount| list_paths(self.directory, &format!("{}.{amount}.", self.call_id), &[".retry"]);
        Ok(!(list_markers(format_significant_digits(&amount))?.is_empty() && list_markers(amount)?.is_empty()))
    }

    /// Removes the markers that this call, as a retry, has added to other entries.
    pub fn withdraw_retry(&self) -> io::Result<()> {
        list_paths(self.directory, "", &[&format!(".{}.retry", self.call_id)])?.iter().try_for_each(fs::remove_file)
    }

    pub fn mark_reported(&self) -> io::Result<()> {
        File::create(self.format_report_path()).map(drop)
    }

    pub fn is_reported(&self) -> io::Result<bool> {
        self.format_report_path().try_exists()
    }

    pub fn remove_all(&self) -> io::Result<()> {
        list_paths(self.directory, self.call_id, &[".retry", ".reported"])?.iter().try_for_each(fs::remove_file)
    }

    fn format_report_path(&self) -> PathBuf {
        self.directory.join(format!("{}.reported", self.call_id))
    }
}

pub(crate) fn format_significant_digits(amount: &str) -> String {
    format!("x{}", amount.chars().filter(char::is_ascii_digit).collect::<String>().trim_matches('0'))
}

/// Returns the random digits that end the stem of an entry's name.
pub(crate) fn get_call_id(path: &Path) -> &str {
    path.file_prefix().and_then(|stem| stem.to_str()?.rsplit('-').next()).unwrap_or_default()
}

pub(crate) fn list_paths(directory: &Path, prefix: &str, suffixes: &[&str]) -> io::Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| {
        entry
            .file_name()
            .to_str()
            .is_some_and(|name| name.starts_with(prefix) && suffixes.iter().any(|suffix| name.ends_with(suffix)))
    });
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}
