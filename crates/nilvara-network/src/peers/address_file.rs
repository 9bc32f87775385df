//! Stores the address book as a version line followed by one address per line.

use std::{
    fs, io,
    path::PathBuf,
    thread::{self, JoinHandle},
    time::Duration,
};

use crate::address_scope::AddressScope;

const VERSION_LINE: &str = "nilvara-addresses 2";
/// Follows an address whose scope is [`AddressScope::Any`].
const ANY_SCOPE_SUFFIX: &str = " any";

fn parse_line(line: &str) -> (String, AddressScope) {
    match line.strip_suffix(ANY_SCOPE_SUFFIX) {
        Some(address) => (address.into(), AddressScope::Any),
        None => (line.into(), AddressScope::Public),
    }
}

/// The file only saves time, so a missing or damaged file counts as empty, and writes are not synced.
pub struct AddressFile {
    path: PathBuf,
    saved_text: String,
    save_time: Duration,
    writer: Option<JoinHandle<()>>,
}

impl AddressFile {
    pub fn open(path: PathBuf) -> (Self, Vec<(String, AddressScope)>) {
        let saved_text = fs::read_to_string(&path).unwrap_or_default();
        let mut lines = saved_text.lines();
        let addresses = if lines.next() == Some(VERSION_LINE) { lines.map(parse_line).collect() } else { Vec::new() };
        (Self { path, saved_text, save_time: Duration::ZERO, writer: None }, addresses)
    }

    /// Writes changed addresses from time to time, on another thread, because a slow disk must not delay votes.
    pub fn save_if_due<'a>(&mut self, now: Duration, addresses: impl Iterator<Item = (&'a str, AddressScope)>) {
        if now < self.save_time || self.writer.as_ref().is_some_and(|writer| !writer.is_finished()) {
            return;
        }
        self.save_time = now + (now / 8).clamp(Duration::from_millis(250), Duration::from_secs(5));
        let lines = addresses.flat_map(|(address, scope)| {
            [address, if scope == AddressScope::Any { ANY_SCOPE_SUFFIX } else { "" }, "\n"]
        });
        let text: String = [VERSION_LINE, "\n"].into_iter().chain(lines).collect();
        if text == self.saved_text {
            return;
        }
        self.saved_text.clone_from(&text);
        let (path, temporary_path) = (self.path.clone(), self.path.with_added_extension("tmp"));
        let report_error = |error: io::Error| tracing::warn!(%error, "cannot write the address file");
        let write_file = move || {
            fs::write(&temporary_path, text)
                .and_then(|()| fs::rename(temporary_path, path))
                .unwrap_or_else(report_error);
        };
        self.writer = thread::Builder::new().name("addresses".into()).spawn(write_file).map_err(report_error).ok();
    }
}
