//! Carries an account's payments from a replaced network to its successor. See `journal/successor-network.md`.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_client::{Client, NodeClient};
use nilvara_types::{
    BlockHeader, Domain, ExecutedBlock, Genesis, Hash, LaneKey, NetworkId, Operation, PublicKey, TransactionId, encode,
};

use crate::{
    sent_history::{SettledTransaction, scan_settled_transactions},
    truncation::has_unterminated_row,
};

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

/// Every transfer that one account paid on a replaced network.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PredecessorHistory {
    pub(crate) sender: PublicKey,
    last_hash: Hash,
    /// The `last_hash` of the network before, if the replaced network was itself a successor.
    earlier_last_hash: Option<Hash>,
    pub(crate) transactions: Vec<SettledTransaction>,
    /// The nonce of each of `transactions`. `None` in a file of version 1.
    pub(crate) nonces: Option<Vec<Option<u64>>>,
    /// The lane and the timestamp of each transaction without transfers. Empty in a file of version 1.
    pub(crate) cancellations: Vec<(u16, u64)>,
    /// The transactions whose last reference may be truncated. Empty in a file of version 1.
    pub(crate) unterminated_ids: BTreeSet<TransactionId>,
    /// `None` in a file of version 1.
    network_id: Option<NetworkId>,
}

impl ChecksummedFile for PredecessorHistory {
    const FORMAT_LINE: &str = "nilvara predecessor history 2\n";

    fn decode_file(bytes: &[u8]) -> Result<Self> {
        const FIRST_FORMAT_LINE: &str = "nilvara predecessor history 1\n";
        if !bytes.starts_with(FIRST_FORMAT_LINE.as_bytes()) {
            return decode_content(bytes, Self::FORMAT_LINE);
        }
        let (sender, last_hash, earlier_last_hash, transactions) = decode_content(bytes, FIRST_FORMAT_LINE)?;
        Ok(Self {
            sender,
            last_hash,
            earlier_last_hash,
            transactions,
            nonces: None,
            cancellations: Vec::new(),
            unterminated_ids: BTreeSet::new(),
            network_id: None,
        })
    }
}

impl PredecessorHistory {
    /// Joins the final history of the replaced network, which `client` serves, with `adopted`.
    pub async fn fetch(client: &Client, sender: PublicKey, adopted: &AdoptedBlocks, from_height: u64) -> Result<Self> {
        let (actual, expected) = (*client.network_id(), adopted.network_id);
        ensure!(actual == expected, "the node serves network {actual}, expected the replaced network {expected}");
        // A node without peers reports `syncing`. The height check replaces that guard.
        let read_account = |node: NodeClient| async move { node.get_stored_account(&sender).await };
        let account = client.call_any_node(read_account).await?;
        let final_height = adopted.last_header.height.saturating_sub(adopted.blocks.len() as u64);
        ensure!(
            account.height >= final_height,
            "the node's final height is {}, expected at least {final_height}",
            account.height
        );
        let next_height = adopted.last_header.height.saturating_add(1);
        ensure!(from_height <= next_height, "from_height is {from_height}, expected at most {next_height}");

        let (mut entries, mut cancellations, mut unterminated_ids) = (Vec::new(), Vec::new(), BTreeSet::new());
        let ranges = account.lanes.iter().map(|view| (view.lane, 0..view.next_sequence)).collect();
        scan_settled_transactions(client, &sender, ranges, from_height, |transaction, event| {
            cancellations.extend(event.transfers.is_empty().then_some((event.lane, event.timestamp_ms)));
            if has_unterminated_row(client.genesis(), event.fee, event.transfers.len()) {
                unterminated_ids.insert(event.id);
            }
            entries.extend((transaction.height <= final_height).then_some((transaction, event.nonce)));
        })
        .await?;
        for ExecutedBlock { block, payload, rejections } in &adopted.blocks {
            for (index, transaction) in (0..).zip(payload.iter()) {
                if transaction.body().sender == sender && rejections.find_reason(index).is_none() {
                    let transfers = transaction.body().operations.iter().filter_map(|operation| match operation {
                        Operation::Transfer(transfer) => Some(transfer.clone()),
                        _ => None,
                    });
                    let cancellation = (transaction.body().lane, block.header().timestamp_ms);
                    cancellations.extend(transfers.clone().next().is_none().then_some(cancellation));
                    let (id, height) = (*transaction.id(), block.height());
                    if has_unterminated_row(client.genesis(), transaction.body().fee, transfers.clone().count()) {
                        unterminated_ids.insert(id);
                    }
                    entries.push((
                        SettledTransaction { id, height, transfers: transfers.collect() },
                        transaction.body().nonce,
                    ));
                }
            }
        }
        let (transactions, nonces) = entries.into_iter().unzip();
        let earlier_last_hash = client.genesis().find_predecessor_hash();
        Ok(Self {
            sender,
            last_hash: adopted.last_header.compute_hash(),
            earlier_last_hash,
            transactions,
            nonces: Some(nonces),
            cancellations,
            unterminated_ids,
            network_id: Some(adopted.network_id),
        })
    }

    pub(crate) fn list_cancelled_slots(&self) -> BTreeSet<(LaneKey, u64)> {
        let noops = self.transactions.iter().filter(|transaction| transaction.transfers.is_empty());
        noops.map(|noop| (noop.id.lane_key, noop.id.sequence)).collect()
    }

    pub fn count_transfers(&self) -> usize {
        self.transactions.iter().map(|transaction| transaction.transfers.len()).sum()
    }
}

/// The sender's payments on the networks that the current one has replaced.
#[derive(Default)]
pub struct Predecessors {
    pub histories: Vec<PredecessorHistory>,
    /// Needs no history of a replaced network. Off because rows that were paid there are then paid again. Turn it on
    /// if every row is newer than the missing networks. See `journal/successor-network.md`.
    pub allows_missing_history: bool,
}

impl Predecessors {
    /// Returns the histories that can be those of `network_id`. Only files of version 1 can yield more than one.
    pub(crate) fn list_histories(&self, network_id: NetworkId) -> Vec<&PredecessorHistory> {
        let known_id = Some(network_id).filter(|&id| self.histories.iter().any(|other| other.network_id == Some(id)));
        self.histories.iter().filter(|history| history.network_id == known_id).collect()
    }

    /// Checks that the histories are those of `sender` on each predecessor of `genesis`.
    pub(crate) fn check_coverage(&self, genesis: &Genesis, sender: &PublicKey) -> Result<()> {
        let mut unused: Vec<_> = self.histories.iter().collect();
        let mut next_hash = genesis.find_predecessor_hash();
        while let Some(index) = unused.iter().position(|history| Some(history.last_hash) == next_hash) {
            let history = unused.swap_remove(index);
            ensure!(history.sender == *sender, "a predecessor history is of {}, expected {sender}", history.sender);
            next_hash = history.earlier_last_hash;
        }
        if let Some(hash) = next_hash {
            ensure!(
                self.allows_missing_history,
                "this network continues one that ended at block {hash}, where rows may have been paid; create its \
                 history with `nilvara successor history`, and pass it as --predecessor-history"
            );
        }
        ensure!(unused.is_empty(), "a predecessor history is repeated, or is not of a predecessor of this network");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nilvara_http::test_node::{create_unsigned_transfers, derive_address};

    use super::*;

    #[test]
    fn history_of_version_1_is_read() {
        let id = *create_unsigned_transfers(1)[0].id();
        let transactions = vec![SettledTransaction { id, height: 7, transfers: Vec::new() }];
        let content = (derive_address(0), Hash::default(), None::<Hash>, transactions);
        let encoding = encode(&(&content, Hash::compute(Domain::FileChecksum, &content)));
        let history = PredecessorHistory::decode_file(&[b"nilvara predecessor history 1\n", &encoding[..]].concat());
        assert!(history.is_ok_and(|history| history.transactions[0].id == id && history.nonces.is_none()));
    }

    #[test]
    fn history_of_version_1_applies_only_to_a_network_without_a_history() {
        let content = (derive_address(0), Hash::default(), None::<Hash>, Vec::<SettledTransaction>::new());
        let encoding = encode(&(&content, Hash::compute(Domain::FileChecksum, &content)));
        let bytes = [b"nilvara predecessor history 1\n", &encoding[..]].concat();
        let [first, second] = [(); 2].map(|()| PredecessorHistory::decode_file(&bytes).unwrap());
        let [known_id, other_id] = [1, 2].map(|byte| borsh::from_slice::<NetworkId>(&[byte; 32]).unwrap());
        let histories = vec![first, PredecessorHistory { network_id: Some(known_id), ..second }];
        let predecessors = Predecessors { histories, allows_missing_history: false };
        for (network_id, expected) in [(known_id, Some(known_id)), (other_id, None)] {
            let histories = predecessors.list_histories(network_id);
            assert_eq!(Vec::from_iter(histories.iter().map(|history| history.network_id)), [expected]);
        }
    }
}
