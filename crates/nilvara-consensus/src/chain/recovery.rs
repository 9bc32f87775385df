//! Rule G6: what a recovery changes in the chain state.

use std::{borrow::Cow, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Genesis, Hash, PublicKey, RecoveryCertificate, RecoveryProposal};

use super::{
    ChainState, LeaderDraw,
    error::{BlockError, ensure},
    lost_work::LostWork,
    weights::WeightWindow,
};

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryLog {
    /// Of all recoveries of the chain.
    pub proposal_hashes: Arc<Vec<Hash>>,
    /// Of the current epoch, whose proofs carry them.
    pub certificates: Arc<Vec<RecoveryCertificate>>,
    /// The base of the first recovery that has needed a confirmation.
    pub first_confirmed_height: Option<u64>,
    /// The last such recovery. Its hash shows a node whose operator has confirmed it that the lower hash rate is genuine.
    pub last_confirmed: Option<Arc<RecoveryProposal>>,
}

impl RecoveryLog {
    pub fn count(&self) -> u32 {
        self.proposal_hashes.len() as u32
    }

    /// Returns the `boundary` of the statements of the epoch that starts at the block `boundary`.
    pub(super) fn derive_boundary(&self, boundary: Hash) -> Hash {
        self.certificates.iter().fold(boundary, |hash, certificate| certificate.proposal.derive_boundary(hash))
    }
}

impl ChainState {
    pub fn recoveries(&self) -> &RecoveryLog {
        &self.recoveries
    }

    /// In the epoch of a recovery, votes up to its base earn only the reporters weight. Few other votes may follow, and the
    /// lost keys would keep their share of that epoch.
    pub(super) fn earns_weight(&self, vote_height: u64, miner: &PublicKey) -> bool {
        self.recoveries.certificates.last().is_none_or(|certificate| {
            vote_height > certificate.proposal.base_height || self.table.find_index(miner).is_some()
        })
    }

    /// Returns the state on which a child with `certificates` builds. Verifies no signature.
    pub fn apply_recoveries<'a>(
        &self,
        genesis: &Genesis,
        certificates: impl IntoIterator<Item = &'a RecoveryCertificate>,
    ) -> Result<Cow<'_, Self>, BlockError> {
        let mut state = Cow::Borrowed(self);
        for certificate in certificates {
            let (proposal, state) = (&certificate.proposal, state.to_mut());
            let error = BlockError::Recovery(proposal.compute_hash());
            let expected = (state.recoveries.count() + 1, self.height(), self.block_hash());
            ensure!((proposal.number, proposal.base_height, proposal.base_hash) == expected, error);
            let table = state.build_checkpoint(genesis).apply_recovery(certificate).map_err(|_| error)?.table;
            state.leader_draw = Arc::new(LeaderDraw::for_recovery(proposal.base_hash, &table));
            state.weights = WeightWindow::new(&table);
            state.table = Arc::new(table);
            state.replace_lost_work(LostWork::for_recovery(&genesis.parameters, &state.table, certificate));
            Arc::make_mut(&mut state.recoveries.proposal_hashes).push(proposal.compute_hash());
            if proposal.needs_confirmation {
                state.recoveries.first_confirmed_height.get_or_insert(proposal.base_height);
                state.recoveries.last_confirmed = Some(proposal.clone().into());
            }
            Arc::make_mut(&mut state.recoveries.certificates).push(certificate.clone());
        }
        Ok(state)
    }
}
