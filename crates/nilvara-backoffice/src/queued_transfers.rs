//! The open instructions of a sender, which a look-up by reference does not find.

use anyhow::{Context, Result};
use foldhash::HashMap;
use nilvara_api::{
    ErrorCode, InstructionQuery, InstructionView, MAX_REFERENCE_HASH_COUNT, hash_reference, strip_non_ascii,
    strip_placeholders,
};
use nilvara_client::Client;
use nilvara_types::{Amount, PaymentId, PublicKey, Transfer};

use crate::{PaymentFile, PaymentRow, compute_row_id};

pub(crate) struct QueuedTransfers {
    /// The payment id of a queued transfer or hold, by its [`compute_row_id`].
    payment_ids: HashMap<PaymentId, PaymentId>,
    /// Likewise, by that of its reference without non-ASCII characters, and by its amount.
    lossy_payment_ids: HashMap<(PaymentId, Amount), PaymentId>,
    /// The lowest and the highest final height of the pages.
    pub heights: (u64, u64),
}

impl QueuedTransfers {
    /// Refuses a row that an instruction with another id may pay.
    pub fn check_row(&self, row: &PaymentRow) -> Result<(), String> {
        let PaymentRow { keyless_id, transfer, key_name, .. } = row;
        let find_lossy_match = || {
            let stripped = strip_placeholders(&transfer.reference);
            let row_id =
                stripped.map_or(*keyless_id, |reference| compute_row_id(&Transfer { reference, ..transfer.clone() }));
            self.lossy_payment_ids.get(&(row_id, transfer.amount)).map(|id| (id, ", with further non-ASCII characters"))
        };
        let Some((id, difference)) = self.payment_ids.get(keyless_id).map(|id| (id, "")).or_else(find_lossy_match)
        else {
            return Ok(());
        };
        Err(format!(
            "reference {:?} is queued for this recipient as payment {id}{difference}; if that is this row, restore its {key_name} \
             and reference, and otherwise give it a key and pass --allow-repeated-references",
            transfer.reference
        ))
    }
}

impl PaymentFile {
    /// Returns at least the instructions with the references of the rows at `indexes`. Omits those that have the id of a row.
    pub(crate) async fn read_queued_transfers(
        &self,
        client: &Client,
        sender: &PublicKey,
        indexes: impl Iterator<Item = usize>,
    ) -> Result<QueuedTransfers> {
        let references = indexes.map(|index| &self.rows[index].transfer.reference);
        let hashes = references
            .flat_map(|text| [Some(hash_reference(text)), strip_placeholders(text).as_deref().map(hash_reference)]);
        let hashes = Vec::from_iter(hashes.flatten().take(MAX_REFERENCE_HASH_COUNT + 1));
        let mut reference_hashes = (hashes.len() <= MAX_REFERENCE_HASH_COUNT).then(|| hashes.concat());
        let (mut payment_ids, mut heights, mut next_number) = (HashMap::default(), (u64::MAX, 0), Some(0));
        let mut lossy_payment_ids = HashMap::default();
        while next_number.is_some() {
            let query = &InstructionQuery {
                from_number: next_number,
                limit: Some(nilvara_api::MAX_BATCH_LENGTH),
                page_only: Some(true),
                reference_hashes: reference_hashes.clone(),
                ..InstructionQuery::default()
            };
            let page = match client.list_instructions(sender, query).await {
                // A node of an earlier release lacks the filter.
                Err(error)
                    if error.get_code() == Some(ErrorCode::MalformedRequest) && reference_hashes.take().is_some() =>
                {
                    continue;
                }
                result => result.context("cannot read the account's queued payments")?,
            };
            (heights, next_number) = ((heights.0.min(page.height), heights.1.max(page.height)), page.next_number);
            for InstructionView { sender: owner, payment_id, legs, .. } in page.instructions {
                if let Ok([leg]) = <[_; 1]>::try_from(legs)
                    && owner == *sender
                    && !self.indexes.contains_key(&payment_id)
                {
                    let asset = client.genesis().parse_asset(&leg.asset)?;
                    let transfer =
                        Transfer { recipient: leg.recipient, asset, amount: leg.amount, reference: leg.reference };
                    payment_ids.insert(compute_row_id(&transfer), payment_id);
                    if let Some(reference) = strip_non_ascii(&transfer.reference) {
                        lossy_payment_ids
                            .insert((compute_row_id(&Transfer { reference, ..transfer }), leg.amount), payment_id);
                    }
                }
            }
        }
        Ok(QueuedTransfers { payment_ids, lossy_payment_ids, heights })
    }
}
