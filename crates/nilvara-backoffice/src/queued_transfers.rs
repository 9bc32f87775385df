//! The open instructions of a sender, which a look-up by reference does not find.

use anyhow::{Context, Result};
use foldhash::HashMap;
use nilvara_api::{InstructionQuery, InstructionView};
use nilvara_client::{Client, NodeClient};
use nilvara_types::{PaymentId, PublicKey, Transfer};

use crate::{PaymentFile, compute_row_id};

pub(crate) struct QueuedTransfers {
    /// The payment id of a queued transfer or hold, by its [`compute_row_id`].
    pub payment_ids: HashMap<PaymentId, PaymentId>,
    /// The lowest and the highest final height of the pages.
    pub heights: (u64, u64),
}

impl PaymentFile {
    /// Omits the instructions that have the id of a row.
    pub(crate) async fn read_queued_transfers(&self, client: &Client, sender: &PublicKey) -> Result<QueuedTransfers> {
        let (mut payment_ids, mut heights, mut next_number) = (HashMap::default(), (u64::MAX, 0), Some(0));
        while next_number.is_some() {
            let query = &InstructionQuery {
                from_number: next_number,
                limit: Some(nilvara_api::MAX_BATCH_LENGTH),
                page_only: Some(true),
                ..InstructionQuery::default()
            };
            let read_page = |node: NodeClient| async move { node.get_instructions(sender, query).await };
            let page =
                client.call_with_retries(read_page).await.context("cannot read the account's queued payments")?;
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
                }
            }
        }
        Ok(QueuedTransfers { payment_ids, heights })
    }
}
