//! Turns plans into signed transactions.

use nilvara_types::{
    Action, Approval, ApprovalList, Batch, Content, Operation, Payment, PaymentId, Role, SignedBatch, Transaction,
    TransactionBody,
};

use super::{
    plan::{Environment, Plan, Slot},
    tracker::Renewal,
};

impl Environment {
    /// The ids of a batch are random, so no look-up is needed for `checked_height`.
    pub fn sign_plan(&self, plan: Plan, checked_height: u64) -> Transaction {
        let Plan { sender_offset, slot, transfers, signed, .. } = plan;
        let account = &self.account_set.get_account(sender_offset);
        let (sender, unit_count) = (account.address, transfers.len() as u64);
        let sign_transfers = || {
            let Some(Slot { lane_offset, sequence }) = slot else {
                let create_payment = |transfer| Payment {
                    id: PaymentId(rand::random()),
                    secondary_id: None,
                    acceptance_deadline_ms: None,
                    deadline_ms: None,
                    action: Action::Transfer(transfer),
                };
                let payments = Vec::from_iter(transfers.into_iter().map(create_payment));
                let is_atomic = payments.len() > 1;
                let batch = Batch {
                    sender,
                    fee_payer: None,
                    checked_height,
                    fee: self.compute_max_fee(unit_count),
                    nonce: 0,
                    is_atomic,
                    is_long_lived: false,
                    payments,
                };
                return self.sign_batch(sender_offset, batch);
            };
            let (lane, operations) =
                (self.first_lane + u16::from(lane_offset), transfers.into_iter().map(Operation::Transfer).collect());
            let fee = *self.plain_fee.read() * unit_count;
            self.sign_body(
                sender_offset,
                TransactionBody { sender, lane, sequence, expiry_height: u64::MAX, fee, operations, nonce: None },
            )
        };
        signed.get_or_init(sign_transfers).clone()
    }

    fn sign_body(&self, sender_offset: usize, body: TransactionBody) -> Transaction {
        let (index, sender) = (self.account_set.describe_account(sender_offset).index, body.sender);
        body.sign_with(&self.network_id, |message| self.account_set.sign_message(index, &sender, message))
            .expect("a workload yields well-formed transfers")
    }

    pub fn sign_renewal(&self, renewal: &Renewal) -> Transaction {
        let Renewal { checked_height, fee, sender_offset, .. } = *renewal;
        match renewal.previous.content() {
            Content::Batch(signed) => {
                let fee = self.compute_max_fee(renewal.previous.count_fee_units());
                self.sign_batch(sender_offset, Batch { checked_height, fee, ..signed.batch.clone() })
            }
            Content::Plain(plain) => self.sign_body(sender_offset, TransactionBody { fee, ..plain.body.clone() }),
        }
    }

    /// Replaces the nonce of `batch`.
    fn sign_batch(&self, sender_offset: usize, batch: Batch) -> Transaction {
        let batch = Batch { nonce: rand::random(), ..batch };
        let message = Role::Sender.compute_signing_hash(&self.network_id, &batch.compute_id());
        let signature = self.account_set.sign_message(
            self.account_set.describe_account(sender_offset).index,
            &batch.sender,
            &message,
        );
        let sender_approvals = ApprovalList(vec![Approval { key: batch.sender, signature }]);
        Transaction::from_batch(SignedBatch { sender_approvals, ..batch.into() })
            .expect("a workload yields well-formed payments")
    }
}
