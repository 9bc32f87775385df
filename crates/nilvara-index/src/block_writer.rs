//! Derives the entries of one final block.

use std::collections::hash_map::Entry;

use borsh::BorshSerialize;
use foldhash::HashMap;
use nilvara_api::{ActionKind, TransactionResult, strip_non_ascii};
use nilvara_storage::BlockSummary;
use nilvara_types::{Action, Operation, Outcome, PublicKey, RETIRED_LANES, TransactionBody, encode};

use crate::{
    AccountCounts, IndexView, LaneEntry, Location, OutcomeEntry, ReferenceKey, Result, TransferEntry,
    has_reference_key, keys,
};

pub struct BlockWriter {
    view: IndexView,
    pub(crate) block: BlockSummary,
    transaction_count: u32,
    entries: Vec<(Vec<u8>, Vec<u8>)>,
    /// The answers of the ids that the block names, by key.
    answers: HashMap<Vec<u8>, OutcomeEntry>,
    added_counts: HashMap<PublicKey, AccountCounts>,
    added_lanes: HashMap<(PublicKey, u16), LaneEntry>,
}

impl BlockWriter {
    /// `view` is the current state of the index, which must not cover `block`.
    pub fn new(view: IndexView, block: BlockSummary) -> Self {
        let (entries, answers, added_counts, added_lanes) = Default::default();
        Self { view, block, transaction_count: 0, entries, answers, added_counts, added_lanes }
    }

    fn add_entry(&mut self, key: Vec<u8>, value: &impl BorshSerialize) {
        self.entries.push((key, encode(value)));
    }

    /// Adds the block's next transaction.
    pub fn add_transaction(&mut self, result: TransactionResult) -> Result<()> {
        let location =
            Location { height: self.block.height, transaction_index: self.transaction_count, operation_index: 0 };
        self.transaction_count += 1;
        let (transaction, sender) = (result.transaction, result.transaction.sender());
        let mut is_referenced = transaction.as_batch().is_some();
        for leg in result.list_settled_legs().filter(|leg| has_reference_key(transaction, leg)) {
            let create_key = |reference: &str| ReferenceKey::new(sender, &leg.recipient, leg.asset, reference);
            let exact_key = create_key(leg.reference);
            let lossy_key =
                strip_non_ascii(leg.reference).map(|text| create_key(&text)).filter(|key| *key != exact_key);
            let location = Location { operation_index: leg.operation_index as u8, ..location };
            for key in [exact_key].into_iter().chain(lossy_key) {
                let entry =
                    TransferEntry { amount: leg.amount, payment_id: leg.payment_id, is_lossy: key != exact_key };
                self.add_entry(keys::append_location(key.build_prefix(), location), &entry);
            }
            is_referenced = true;
        }
        for (operation_index, payment, outcome) in result.list_outcomes() {
            let (action, content_hash) = ((&payment.action).into(), payment.action.compute_content_hash());
            let entry =
                OutcomeEntry { location: Location { operation_index, ..location }, outcome, action, content_hash };
            self.add_outcome(keys::build_payment_key(sender, &payment.id), entry)?;
        }
        let counts = self.added_counts.entry(*sender).or_default();
        counts.outcome_count += transaction.as_batch().map_or(0, |batch| batch.payments.len() as u64);
        counts.plain_transaction_count += u64::from(transaction.as_plain().is_some());
        if let Some(plain) = transaction.as_plain().filter(|plain| RETIRED_LANES.contains(&plain.body.lane)) {
            self.add_legacy_payment(location, &plain.body, result.find_rejection().is_none())?;
            is_referenced = true;
        }
        if is_referenced {
            self.add_entry(keys::build_transaction_key(location), transaction.id());
        }
        Ok(())
    }

    /// Only a settlement counts, because those releases allowed a new attempt after any other result, also a cancellation.
    fn add_legacy_payment(&mut self, location: Location, body: &TransactionBody, is_settled: bool) -> Result<()> {
        // A transfer that pads the transaction precedes the payment.
        let transfer = body.operations.iter().rev().find_map(|operation| match operation {
            Operation::Transfer(transfer) => Some(transfer),
            _ => None,
        });
        let lane = self.added_lanes.entry((body.sender, body.lane)).or_default();
        lane.transaction_count += 1;
        if is_settled && transfer.is_none() {
            lane.cancellation_height = Some(location.height);
        }
        let (Some(nonce), Some(transfer), true) = (body.nonce, transfer, is_settled) else { return Ok(()) };
        let content_hash = Action::Transfer(transfer.clone()).compute_content_hash();
        let entry = OutcomeEntry { location, outcome: Outcome::Settled, action: ActionKind::Transfer, content_hash };
        self.add_outcome(keys::build_legacy_payment_key(&body.sender, body.lane, nonce), entry)
    }

    /// An outcome that is not the answer of `key` moves to a longer key, so the index keeps all of an account's hash chain.
    fn add_outcome(&mut self, key: Vec<u8>, mut entry: OutcomeEntry) -> Result<()> {
        let mut answer = match self.answers.entry(key) {
            Entry::Occupied(answer) => answer,
            Entry::Vacant(vacant) => match self.view.read_value(vacant.key())? {
                Some(stored_entry) => vacant.insert_entry(stored_entry),
                None => {
                    vacant.insert(entry);
                    return Ok(());
                }
            },
        };
        if entry.outranks(answer.get()) {
            entry = answer.insert(entry);
        }
        let key = keys::append_location(answer.key().clone(), entry.location);
        self.add_entry(key, &entry);
        Ok(())
    }

    /// Returns keys and values. No key occurs twice.
    pub(crate) fn into_entries(self) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut entries = self.entries;
        entries.extend(
            (self.transaction_count > 0).then(|| (keys::build_block_key(self.block.height), encode(&self.block))),
        );
        entries.extend(self.answers.into_iter().map(|(key, entry)| (key, encode(&entry))));
        for (account, added) in self.added_counts {
            let mut counts = self.view.read_account_counts(&account)?;
            counts.outcome_count += added.outcome_count;
            counts.plain_transaction_count += added.plain_transaction_count;
            entries.push((keys::build_account_key(&account), encode(&counts)));
        }
        for ((account, lane), added) in self.added_lanes {
            let mut entry = self.view.read_retired_lane(&account, lane)?;
            entry.transaction_count += added.transaction_count;
            entry.cancellation_height = entry.cancellation_height.max(added.cancellation_height);
            entries.push((keys::build_lane_key(&account, lane), encode(&entry)));
        }
        Ok(entries)
    }
}
