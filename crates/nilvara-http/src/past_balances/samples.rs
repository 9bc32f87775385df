//! Records the balances of a few accounts of each block. An account's share of the samples follows its share of the
//! transactions, so few of its rows lie between any height and its next sample.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_api::list_legs;
use nilvara_types::{Amount, PublicKey};

use super::{SPAN_LENGTH, get_span};
use crate::{balances::name_balances, context::Context, error::Result};

const VALUE_KIND: &str = "balances-1";
const BYTES_PER_SAMPLED_TRANSACTION: u64 = 64 << 10;
const MAX_SAMPLED_TRANSACTION_COUNT: u64 = 16;
/// An account with `n` times as many currencies is sampled at every `n`th height, which bounds the size of the samples.
const BALANCE_COUNT_PER_HEIGHT: usize = 32;

/// The positive balances of `account` after the block at `height`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub account: PublicKey,
    pub height: u64,
    pub balances: Vec<(String, Amount)>,
}

impl Sample {
    pub fn read_ledger(context: &Context, account: PublicKey) -> Self {
        let state = context.backend.ledger().get_account(&account);
        let balances = name_balances(context, &state).into_iter().filter(|balance| balance.1 > 0).collect();
        Self { account, height: state.final_height, balances }
    }
}

/// The samples that the blocks of the newest span have caused. A restart loses them.
#[derive(Default)]
pub struct RecentSamples {
    last_height: u64,
    samples: Vec<Sample>,
}

/// Samples some accounts of the block at `height`. Heights must ascend.
pub fn sample_block(context: &Context, height: u64) -> Result<()> {
    let store = context.backend.store();
    let Some(summary) = store.read_summary(height)?.into_option() else { return Ok(()) };
    let transaction_count = u64::from(summary.transaction_count);
    let sample_count = summary.encoded_length.unwrap_or(0).div_ceil(BYTES_PER_SAMPLED_TRANSACTION);
    let sample_count = sample_count.min(MAX_SAMPLED_TRANSACTION_COUNT).min(transaction_count);
    let seed = u64::from_le_bytes(*summary.hash.0.first_chunk().expect("a hash has 32 bytes")) / 2;
    let mut accounts = BTreeSet::new();
    for sample_index in 0..sample_count {
        let index = (seed + sample_index * transaction_count / sample_count) % transaction_count;
        let Some(transaction) = store.read_transaction(height, index as u32)?.into_option() else { continue };
        let legs: Vec<_> = list_legs(&transaction).collect();
        let leg = legs.get((seed / transaction_count) as usize % legs.len().max(1));
        accounts.extend(
            leg.into_iter().flat_map(|leg| [leg.sender, leg.recipient]).chain([*transaction.get_paying_account()]),
        );
    }
    let samples = accounts.into_iter().map(|account| Sample::read_ledger(context, account));
    let is_due =
        |sample: &Sample| height.is_multiple_of(sample.balances.len().div_ceil(BALANCE_COUNT_PER_HEIGHT).max(1) as u64);
    let samples: Vec<_> = samples.filter(is_due).collect();

    let last_height = *get_span(height, SPAN_LENGTH).end();
    let mut recent = context.recent_samples.lock();
    if recent.last_height == last_height {
        recent.samples.extend(samples);
        return Ok(());
    }
    let completed = std::mem::replace(&mut *recent, RecentSamples { last_height, samples });
    drop(recent);
    if !completed.samples.is_empty() {
        store.write_span_value(VALUE_KIND, &get_span(completed.last_height, SPAN_LENGTH), &completed.samples);
    }
    Ok(())
}

/// Returns the lowest sample of `account` at or above `min_height` among those of the span that contains `span_height`.
pub fn find_sample(context: &Context, account: &PublicKey, span_height: u64, min_height: u64) -> Option<Sample> {
    let select_sample = |samples: &[Sample]| {
        samples.iter().find(|sample| sample.account == *account && sample.height >= min_height).cloned()
    };
    let (span, recent) = (get_span(span_height, SPAN_LENGTH), context.recent_samples.lock());
    if recent.last_height == *span.end() {
        return select_sample(&recent.samples);
    }
    drop(recent);
    select_sample(&context.backend.store().read_span_value::<Vec<Sample>>(VALUE_KIND, &span)?)
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Asset, IssuedCurrency, Transfer};

    use super::*;
    use crate::test_node::{TestNode, create_transfer, create_unsigned_transfers, derive_address};

    #[tokio::test]
    async fn an_account_with_many_currencies_is_sampled_less_often() {
        let node = TestNode::start();
        let (context, account) = (node.create_context(), derive_address(1));
        let sign_issue = |sequence| {
            let currency = IssuedCurrency::new(&format!("C{sequence}"), derive_address(2)).unwrap();
            node.sign_transfer(2, sequence, Transfer { asset: Asset::Issued(currency.into()), ..create_transfer(1, 1) })
        };
        node.finalize_transactions(&Vec::from_iter((0..40).map(sign_issue)));
        for transaction in create_unsigned_transfers(5) {
            sample_block(&context, node.finalize_transactions(&[transaction]).block.height()).unwrap();
        }
        let samples = (2..=6).filter_map(|height| find_sample(&context, &account, height, height));
        let samples: Vec<_> = samples.map(|sample| (sample.height, sample.balances.len())).collect();
        assert_eq!(samples, [2, 4, 4, 6, 6].map(|height| (height, 43)));
    }

    #[tokio::test]
    async fn samples_of_a_completed_span_survive_a_restart() {
        let node = TestNode::start();
        let (context, account, mut expected_samples) = (node.create_context(), derive_address(1), Vec::new());
        for transaction in create_unsigned_transfers(SPAN_LENGTH + 2) {
            sample_block(&context, node.finalize_transactions(&[transaction]).block.height()).unwrap();
            expected_samples.push(Sample::read_ledger(&context, account));
        }
        let list_samples = |context: &Context| -> Vec<_> {
            (1..=SPAN_LENGTH + 2).filter_map(|height| find_sample(context, &account, height, height)).collect()
        };
        assert_eq!(list_samples(&context), expected_samples);
        assert_eq!(list_samples(&node.create_context()), expected_samples[..SPAN_LENGTH as usize]);
        assert_eq!(find_sample(&context, &derive_address(2), 1, 0), None);
    }
}
