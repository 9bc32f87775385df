//! Signing policies as cells, and the check of a transaction's signers against them.
//!
//! [`Field::POLICY`] holds the threshold and the key count. Each key is a row of the account table, and a further cell
//! holds its index.

use nilvara_types::{ApprovalList, Content, PublicKey, SigningPolicy, Transaction};

use crate::{
    cell::TipDifferences,
    tables::{AccountIndex, CellKey, Field, Tables},
};

/// Returns the fields and values that store `policy`, whose keys have the rows `key_indexes`.
pub fn encode_policy(
    policy: &SigningPolicy,
    key_indexes: Vec<AccountIndex>,
) -> impl Iterator<Item = (Field, u64)> + use<> {
    let keys = (0..).zip(key_indexes).map(|(position, index)| (Field::from_key_position(position), index.into()));
    std::iter::once((Field::POLICY, u64::from(policy.threshold) | (policy.keys.len() as u64) << 8)).chain(keys)
}

/// The policies at the tip, or those of the final state if `tip` is `None`.
#[derive(Clone, Copy)]
pub struct Policies<'a> {
    pub tables: &'a Tables,
    pub tip: Option<&'a TipDifferences>,
}

impl Policies<'_> {
    /// Returns `None` if the account has never set a policy.
    #[inline]
    pub fn find_policy(self, address: &PublicKey) -> Option<SigningPolicy> {
        self.decode_policy(*self.tables.policy_accounts.get(address)?)
    }

    /// Returns whether the keys of `approvals` control the account. Without approvals, the signer is `address` itself.
    #[inline]
    pub fn is_authorized(self, address: &PublicKey, approvals: Option<&ApprovalList>) -> bool {
        let is_address_key =
            approvals.is_none_or(|list| matches!(list.0.as_slice(), [approval] if approval.key == *address));
        (is_address_key && !self.tables.policy_accounts.contains_key(address))
            || self.satisfies_policy(address, approvals)
    }

    #[inline(never)]
    fn satisfies_policy(self, address: &PublicKey, approvals: Option<&ApprovalList>) -> bool {
        let signers = approvals.filter(|list| !list.is_empty()).map_or_else(|| vec![*address], ApprovalList::list_keys);
        self.find_policy(address).unwrap_or_else(|| SigningPolicy::from_key(*address)).is_satisfied_by(&signers)
    }

    /// Returns whether the signers of `transaction` control its sender and any fee payer.
    #[inline]
    pub fn is_transaction_authorized(self, transaction: &Transaction) -> bool {
        match transaction.content() {
            Content::Plain(plain) => self.is_authorized(&plain.body.sender, plain.approvals().map(|list| &list.sender)),
            Content::Batch(signed) => {
                self.is_authorized(&signed.batch.sender, Some(&signed.sender_approvals))
                    && signed
                        .batch
                        .fee_payer
                        .is_none_or(|key| self.is_authorized(&key, Some(&signed.fee_payer_approvals)))
            }
        }
    }

    fn decode_policy(self, account: AccountIndex) -> Option<SigningPolicy> {
        let find_value = |field| {
            let index = self.tables.find_cell(CellKey { account, field })?;
            let cell = &self.tables.cells[index];
            Some(self.tip.map_or(cell.final_value, |tip| tip.compute_tip_value(index, cell)))
        };
        let [threshold, key_count, ..] = find_value(Field::POLICY).filter(|&value| value != 0)?.to_le_bytes();
        let indexes = (0..key_count).filter_map(|position| find_value(Field::from_key_position(position)));
        let rows = indexes.filter_map(|index| self.tables.accounts.iter_from(index as usize).next());
        Some(SigningPolicy { threshold, keys: rows.map(|row| row.key).collect() })
    }
}
