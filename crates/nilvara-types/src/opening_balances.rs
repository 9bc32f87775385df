//! The opening balances of a genesis as a stream, because they need not fit in memory.

use std::io;

use sha2::{Digest, Sha256};

use crate::{Domain, Hash, OpeningBalance};

pub trait OpeningBalances: Send + Sync {
    fn count_entries(&self) -> io::Result<u32>;

    /// Passes all entries to `visit`, in order.
    fn visit_entries(&self, visit: &mut dyn FnMut(&[OpeningBalance]) -> io::Result<()>) -> io::Result<()>;

    /// Passes each entry to `inspect`, and returns their [hash](crate::compute_opening_balances_hash).
    fn hash_entries(&self, inspect: &mut dyn FnMut(&OpeningBalance)) -> io::Result<Hash> {
        let mut hasher =
            Sha256::new_with_prefix([Domain::OpeningBalances as u8]).chain_update(self.count_entries()?.to_le_bytes());
        self.visit_entries(&mut |entries| {
            for entries in entries.chunks(1_024) {
                hasher.update(&borsh::to_vec(entries)?[size_of::<u32>()..]);
                entries.iter().for_each(&mut *inspect);
            }
            Ok(())
        })?;
        Ok(Hash(hasher.finalize().into()))
    }
}

impl OpeningBalances for Vec<OpeningBalance> {
    fn count_entries(&self) -> io::Result<u32> {
        self.len().try_into().map_err(io::Error::other)
    }

    fn visit_entries(&self, visit: &mut dyn FnMut(&[OpeningBalance]) -> io::Result<()>) -> io::Result<()> {
        visit(self)
    }
}
