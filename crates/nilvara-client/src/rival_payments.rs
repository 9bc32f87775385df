//! Finds the other transaction that has made the payment of a rejected one.

use nilvara_api::{Event, Reason, Status, TransactionStatus};
use nilvara_types::{Operation, PublicKey, Transaction, TransactionId, Transfer};

use crate::{Client, Error, FIRST_BULK_LANE, FIRST_EXCHANGE_LANE, PaymentKey, RequestError, is_same_payment};

impl Client {
    /// Returns whether `status` is a rejection after which `transfer`, `pay` or a wallet makes the payment, or finds it,
    /// under another id.
    pub async fn may_have_other_id(&self, status: &TransactionStatus) -> Result<bool, RequestError> {
        let Some(id) = &status.conflicting_id else { return Ok(status.reason == Some(Reason::GuardConflict)) };
        let winner = self.call_with_retries(|node| async move { node.get_transaction_content(id).await }).await?;
        Ok((FIRST_BULK_LANE..FIRST_EXCHANGE_LANE).contains(&winner.lane) && !winner.transfers.is_empty())
    }

    /// If `status` is the `guard_conflict` of `transaction`, returns a transaction of `nilvara pay` that has paid the
    /// recipient, asset and reference of one of its transfers. `None` means that the conflict was with unrelated rows.
    pub async fn find_paying_row(
        &self,
        transaction: &Transaction,
        status: &TransactionStatus,
    ) -> Result<Option<TransactionId>, Error> {
        let body = transaction.body();
        let (Some(Reason::GuardConflict), Some(guard), Some(position)) =
            (status.reason, body.find_guard(), status.position)
        else {
            return Ok(None);
        };
        for operation in &body.operations {
            let Operation::Transfer(transfer) = operation else { continue };
            match self.find_concurrent_row(&body.sender, transfer, guard.read_height, position.height).await {
                Ok(None) => {}
                Err(Error::ReferenceReuse(id)) => return Ok(Some(id)),
                result => return result,
            }
        }
        Ok(None)
    }

    /// Returns the transaction of a bulk payment that has paid `transfer` above `read_height`.
    pub(crate) async fn find_concurrent_row(
        &self,
        sender: &PublicKey,
        transfer: &Transfer,
        read_height: u64,
        to_height: u64,
    ) -> Result<Option<TransactionId>, Error> {
        let (key, mut found_id) = (PaymentKey::from_transfer(transfer), None);
        let inspect_event = |event: Event| {
            for row in self.list_transfers(&event).filter(|_| event.status == Status::Final) {
                if is_same_payment(&row, transfer) {
                    found_id = Some(event.id);
                } else if row.asset == transfer.asset && PaymentKey::from_transfer(&row) == key {
                    return Err(Error::ReferenceReuse(event.id));
                }
            }
            Ok(())
        };
        let locks = Vec::from_iter(PaymentKey::list_versions(transfer).iter().map(|key| key.compute_lock(true)));
        self.scan_filtered_history(sender, read_height + 1, to_height, &locks, inspect_event).await?;
        Ok(found_id)
    }
}
