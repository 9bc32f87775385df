//! Completes the final history in the old data directory, which no quorum will extend any more.

use anyhow::Result;
use nilvara_types::{BlockRisk, FinalityProof, Phase};

use super::{RetirementReport, StoppedNode, Successor};

impl StoppedNode {
    /// Stores the adopted blocks for which `reports` have a commit certificate, and reports all stored blocks final. The
    /// ledger serves only the state of the last stored block, so any unreported one would block all account queries.
    pub fn finalize_adopted_blocks(mut self, successor: &Successor, reports: &[RetirementReport]) -> Result<()> {
        self.store.record_predecessor(&self.genesis, &successor.last_header.compute_hash())?;
        let end_height = successor.last_header.height + 1;
        self.store.record_adopted_heights(end_height - successor.adopted_blocks.len() as u64..end_height)?;
        if self.recovered.conflict.is_some() || reports.iter().any(|report| report.is_halted) {
            return Ok(());
        }
        let (reader, epoch_length) = (self.store.create_reader(), self.genesis.parameters.epoch_length);
        for range in reports.iter().flat_map(|report| &report.ranges) {
            let stored_height = reader.get_stored_height();
            let Some(last) = range.blocks.last().map(|executed| &executed.block) else { continue };
            let checkpoint = self.read_checkpoint(stored_height / epoch_length)?;
            let signer_risk = checkpoint.table.compute_reported_risk(&self.genesis);
            let blocks = (successor.adopted_blocks.iter())
                .filter(|executed| (stored_height + 1..=last.height()).contains(&executed.block.height()))
                .map(|executed| (executed.clone(), BlockRisk { vote_risk: None, signer_risk }));
            let blocks = Vec::from_iter(blocks);
            if range.certificate.statement.phase == Phase::Commit
                && blocks.last().is_some_and(|(executed, _)| executed.block.hash() == last.hash())
                && range.next_table.is_some() == last.header().next_table_hash.is_some()
                && range.verify_blocks(checkpoint).is_ok()
            {
                let headers = [last.header()].into_iter().chain(&range.later_headers).cloned().collect();
                let proof = FinalityProof::new(headers, range.certificate.clone());
                self.store.append_finalization(&blocks, &proof, range.next_table.as_ref())?;
                self.store.commit()?;
            }
        }
        self.store.append_reported_block(reader.get_stored_height(), self.store.get_last_hash())?;
        // With a finality risk, a backup can still lack blocks that its node had reported final before the restore.
        if successor.finality_risks.is_empty() || self.store.get_retirement_height().is_some() {
            self.store.record_last_block()?;
        }
        Ok(self.store.commit()?)
    }
}
