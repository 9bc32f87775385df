//! What a key and its operator have decided about recoveries. It lies beside the key's markers, so it outlasts the data directory.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use nilvara_consensus::RecoveryPromise;
use nilvara_storage::{get_key_state_path, has_seal, read_optional_value_file, write_seal, write_value_file};
use nilvara_types::{ConfirmedRecoveries, Domain, Hash, NetworkId, PublicKey};

/// The default has no files, and stores nothing.
#[derive(Default)]
pub struct KeyRecoveries {
    /// Those of `key_file`, and then those of `previous_key_file`.
    paths: Vec<KeyPaths>,
    pub promise: RecoveryPromise,
    pub confirmed_hashes: ConfirmedRecoveries,
}

struct KeyPaths {
    promise_file: PathBuf,
    /// Has one empty file per hash.
    confirmation_directory: PathBuf,
}

impl KeyPaths {
    /// The seal shows that `promise_file` is neither missing nor from a backup.
    fn get_seal_file(&self) -> PathBuf {
        self.promise_file.with_extension("recovery-seal-1")
    }

    fn read_promise(&self) -> Result<RecoveryPromise> {
        let promise: RecoveryPromise = read_optional_value_file(&self.promise_file)?.unwrap_or_default();
        Ok(RecoveryPromise { is_incomplete: !has_seal(&self.get_seal_file(), compute_hash(&promise))?, ..promise })
    }

    fn write_promise(&self, promise: &RecoveryPromise) -> Result<()> {
        self.promise_file.parent().map(std::fs::create_dir_all).transpose()?;
        if self.promise_file.exists() || compute_hash(promise) != compute_hash(&RecoveryPromise::default()) {
            write_value_file(&self.promise_file, promise)?;
        }
        Ok(write_seal(&self.get_seal_file(), if promise.is_incomplete { Hash::ZERO } else { compute_hash(promise) })?)
    }
}

fn compute_hash(promise: &RecoveryPromise) -> Hash {
    Hash::compute(Domain::RecoveryProposal, promise)
}

fn read_hashes(directory: &Path) -> Result<ConfirmedRecoveries> {
    if !directory.exists() {
        return Ok(ConfirmedRecoveries::new());
    }
    let entries = directory.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", directory.display()))?;
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

fn write_hash(directory: &Path, hash: Hash) -> std::io::Result<()> {
    std::fs::create_dir_all(directory)?;
    File::create(directory.join(hash.to_string()))?;
    directory.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
}

impl KeyRecoveries {
    /// `keys` are the current key and the one that it replaces, each with its `key_state_directory`. The first inherits the
    /// files of the second.
    pub fn open<'a>(keys: impl IntoIterator<Item = (PublicKey, &'a PathBuf)>, network_id: NetworkId) -> Result<Self> {
        let paths = Vec::from_iter(keys.into_iter().map(|(key, directory)| KeyPaths {
            promise_file: get_key_state_path(directory, &key, network_id).with_extension("recovery-promise-1"),
            confirmation_directory: directory.join(format!("{key}.confirmed-recoveries")),
        }));
        let read_files =
            |paths: &KeyPaths| anyhow::Ok((paths.read_promise()?, read_hashes(&paths.confirmation_directory)?));
        let (promise, confirmed_hashes) = read_files(&paths[0])?;
        let (previous_promise, previous_hashes) = paths.get(1).map(read_files).transpose()?.unzip();
        let inherited_promise = previous_promise.filter(|_| !paths[0].promise_file.exists());
        let mut recoveries = Self { paths, promise, confirmed_hashes };
        inherited_promise.into_iter().try_for_each(|promise| recoveries.store_promise(promise))?;
        previous_hashes.into_iter().flatten().try_for_each(|hash| recoveries.store_confirmation(hash))?;
        Ok(recoveries)
    }

    /// Is durable when it returns.
    pub fn store_confirmation(&mut self, hash: Hash) -> Result<()> {
        for KeyPaths { confirmation_directory, .. } in
            self.paths.iter().filter(|_| !self.confirmed_hashes.contains(&hash))
        {
            write_hash(confirmation_directory, hash)
                .with_context(|| format!("cannot write to {}", confirmation_directory.display()))?;
        }
        self.confirmed_hashes.insert(hash);
        Ok(())
    }

    /// Is durable when it returns.
    pub fn store_promise(&mut self, promise: RecoveryPromise) -> Result<()> {
        self.paths.iter().filter(|_| promise != self.promise).try_for_each(|paths| paths.write_promise(&promise))?;
        self.promise = promise;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nilvara_types::RecoveryProposal;

    use super::*;

    #[test]
    fn a_new_key_inherits_the_promise_and_the_confirmations() {
        let directory = tempfile::tempdir().unwrap();
        let directories = ["old", "new"].map(|name| directory.path().join(name));
        let open_keys = |indexes: &[usize]| {
            let keys = indexes.iter().map(|&index| (PublicKey([index as u8; 32]), &directories[index]));
            KeyRecoveries::open(keys, NetworkId::default()).unwrap()
        };
        let promise = RecoveryPromise { approvals: vec![RecoveryProposal::default()], ..RecoveryPromise::default() };
        let mut old_key = open_keys(&[0]);
        old_key.store_confirmation(Hash([7; 32])).unwrap();
        old_key.store_promise(promise.clone()).unwrap();
        for indexes in [&[1, 0][..], &[1]] {
            let new_key = open_keys(indexes);
            assert_eq!((&new_key.promise, new_key.confirmed_hashes), (&promise, [Hash([7; 32])].into()));
        }
    }

    #[test]
    fn a_missing_or_restored_promise_is_incomplete_until_the_engine_completes_it() {
        let directory = tempfile::tempdir().unwrap();
        let open_key = |name: &str| {
            KeyRecoveries::open([(PublicKey([1; 32]), &directory.path().join(name))], NetworkId::default()).unwrap()
        };
        let back_up_files = |name: &str, is_link: bool| {
            std::fs::create_dir(directory.path().join(name)).unwrap();
            for entry in directory.path().join("original").read_dir().unwrap().map(Result::unwrap) {
                let path = directory.path().join(name).join(entry.file_name());
                let copy_file = || std::fs::copy(entry.path(), &path).map(drop);
                if is_link { std::fs::hard_link(entry.path(), &path) } else { copy_file() }.unwrap();
            }
        };
        let mut promise = open_key("original").promise;
        for (index, is_incomplete) in (0..).zip([true, false]) {
            assert!(open_key("original").promise.is_incomplete);
            promise.abandoned_hashes.insert(Hash([index; 32]));
            promise.is_incomplete = is_incomplete;
            open_key("original").store_promise(promise.clone()).unwrap();
        }
        back_up_files("copy", false);
        back_up_files("link", true);
        assert!(open_key("copy").promise.is_incomplete);
        promise.approvals.push(RecoveryProposal::default());
        open_key("original").store_promise(promise.clone()).unwrap();
        assert_eq!(open_key("original").promise, promise);
        assert!(open_key("link").promise.is_incomplete);
    }
}
