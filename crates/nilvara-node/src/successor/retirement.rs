//! Retires a key, and builds its report from the data directory.

use anyhow::{Context as _, Result};
use nilvara_consensus::decode_signing_state;
use nilvara_types::{Certificate, ExecutedBlock, SecretKey};

use super::{CertifiedRange, RECENT_HEIGHT_COUNT, RetirementReport, StoppedNode};
use crate::{boundary_table::compute_next_table, upgrade::LegacyRecord};

impl StoppedNode {
    /// Durably ends this key's signing in this data directory, and returns its report. A second call changes nothing.
    pub fn retire_key(&mut self) -> Result<RetirementReport> {
        let (state, mut evidence) = decode_signing_state(self.recovered.signing_state.as_deref())?;
        let legacy_record = LegacyRecord::from_recovered(&self.recovered)?.filter(|_| state.is_none());
        evidence.extend(legacy_record.and_then(|record| record.certificate));
        let mut ranges = self.read_stored_ranges()?;
        ranges.extend(self.build_tentative_ranges(&evidence)?);
        self.store.retire_key()?;
        self.store.commit()?;
        let (final_height, final_hash) = self.recovered.final_block;
        Ok(RetirementReport {
            network_id: self.genesis.compute_network_id(),
            signer: self.key.public_key(),
            is_disk_trusted: self.recovered.is_disk_trusted && state.is_none_or(|state| state.is_trusted),
            final_height,
            final_hash,
            ranges,
            previous_signer: self.previous_key.as_ref().map(SecretKey::public_key),
            is_halted: self.recovered.conflict.is_some(),
            advertised_address: self.config.network.advertised_address.clone(),
        })
    }

    fn read_stored_ranges(&self) -> Result<Vec<CertifiedRange>> {
        let (reader, parameters) = (self.store.create_reader(), &self.genesis.parameters);
        let get_epoch = |executed: &ExecutedBlock| (executed.block.height() - 1) / parameters.epoch_length;
        let build_range = |blocks: &[ExecutedBlock]| {
            let height = blocks[blocks.len() - 1].block.height();
            let mut proof = (reader.read_finality_proof(height)?.into_option())
                .with_context(|| format!("the store lacks the proof of height {height}"))?;
            let closed_epoch = parameters.is_epoch_boundary(height).then(|| get_epoch(&blocks[0]));
            let next_checkpoint = closed_epoch.map(|epoch| self.read_checkpoint(epoch + 1)).transpose()?;
            Ok(CertifiedRange {
                blocks: blocks.to_vec(),
                later_headers: proof.headers.split_off(1),
                certificate: proof.certificate,
                next_table: next_checkpoint.map(|checkpoint| checkpoint.table),
            })
        };
        // Survivors that are behind can fetch final blocks from peers. Only the report may have a later one.
        let min_height = self.recovered.stored_height.saturating_sub(RECENT_HEIGHT_COUNT);
        let lost_height = (min_height + 1..=self.recovered.final_block.0).rfind(|height| {
            reader.read_executed_block(*height).is_err()
                || parameters.is_epoch_boundary(*height) && reader.read_finality_proof(*height).is_err()
        });
        let blocks = self.read_blocks_above(lost_height.unwrap_or(min_height))?;
        blocks.chunk_by(|left, right| get_epoch(left) == get_epoch(right)).map(build_range).collect()
    }

    /// A signer enters an epoch once its boundary is committed, and stores the boundary only once it is final. So the
    /// tentative blocks can span epochs.
    fn build_tentative_ranges(&self, evidence: &[Certificate]) -> Result<Vec<CertifiedRange>> {
        let (tentative_blocks, epoch_length) = (&self.recovered.tentative_blocks, self.genesis.parameters.epoch_length);
        let find_block = |hash| tentative_blocks.iter().find(|executed| executed.block.hash() == hash);
        let mut ranges: Vec<CertifiedRange> = Vec::new();
        for epoch in self.recovered.stored_height / epoch_length.. {
            let carried = tentative_blocks.iter().flat_map(|executed| &executed.block.body().certificates);
            let certified = (carried.chain(evidence).filter(|certificate| certificate.statement.epoch == epoch))
                .filter_map(|certificate| Some((certificate, find_block(certificate.statement.block)?)))
                .max_by_key(|(_, executed)| (executed.block.header().version, executed.block.height()));
            let Some((certificate, certified_block)) = certified else { break };
            let mut blocks: Vec<_> =
                std::iter::successors(Some(certified_block), |executed| find_block(executed.block.parent()))
                    .take_while(|executed| executed.block.height() > epoch * epoch_length)
                    .cloned()
                    .collect();
            blocks.reverse();
            let extension = blocks.extract_if(.., |executed| executed.block.height() > (epoch + 1) * epoch_length);
            let later_headers = extension.map(|executed| executed.block.header().clone()).collect();
            if let Some(index) = ranges.len().checked_sub(1) {
                let branch = Vec::from_iter(ranges.iter().flat_map(|range| &range.blocks));
                ranges[index].next_table = compute_next_table(&self.genesis, &self.store.create_reader(), &branch)?;
            }
            ranges.push(CertifiedRange { blocks, later_headers, certificate: certificate.clone(), next_table: None });
        }
        Ok(ranges)
    }
}
