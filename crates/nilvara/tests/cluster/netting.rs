//! Nodes find and settle a set by themselves, and a node that was down replays it.

use std::time::Duration;

use nilvara_api::{InstructionQuery, PaymentLookupRequest, PaymentState, WaitQuery};
use nilvara_client::NodeClient;
use nilvara_testbed::{AccountSet, DevnetOptions};
use nilvara_types::*;

use crate::{process::start_devnet, wait_until};

const TIMEOUT: Duration = Duration::from_secs(240);
const CYCLE_LENGTH: u64 = 3;
/// Exceeds every balance, so that only the whole cycle can settle.
const AMOUNT: Amount = 1 << 60;
const ID: PaymentId = PaymentId([1; 16]);

async fn get_state(client: &NodeClient, sender: &PublicKey) -> Option<PaymentState> {
    let request = PaymentLookupRequest { ids: vec![ID], ..Default::default() };
    Some(client.look_up_payments(sender, &request, WaitQuery::default()).await.ok()?.results[0].status)
}

#[tokio::test]
async fn an_unfunded_cycle_settles_after_a_restart_and_reaches_a_node_that_was_down() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = start_devnet(&DevnetOptions { account_count: 8, ..DevnetOptions::new(directory.path(), 4) }).await;
    let (accounts, client) = (AccountSet::read(directory.path()).unwrap(), devnet.create_client(0).unwrap());
    let network = client.get_network().await.unwrap();
    let get_address = |index: u64| accounts.derive_key(index % CYCLE_LENGTH).public_key();
    let queue_transfer = async |index: u64| {
        let (sender, recipient) = (get_address(index), get_address(index + 1));
        let transfer = Transfer { recipient, asset: 1.into(), amount: AMOUNT + index, reference: String::new() };
        let action = Action::Queue(Instruction { not_before_ms: 0, terms: Terms::Transfer(transfer) }.into());
        wait_until("the transfer has an outcome", TIMEOUT, async || {
            let state = get_state(&client, &sender).await;
            if let (Some(PaymentState::NotFound), Ok(status)) = (state, client.get_status().await) {
                let batch = Batch {
                    sender,
                    fee_payer: None,
                    // No attempt has an outcome at this height, unless the open instruction skips this one.
                    checked_height: status.final_height.saturating_sub(100),
                    fee: 1_000,
                    nonce: 0,
                    is_atomic: false,
                    is_long_lived: false,
                    payments: vec![Payment::new(ID, Some(u64::MAX), action.clone())],
                };
                client
                    .submit_transactions(&[batch.sign(&network.network_id, &accounts.derive_key(index)).unwrap()])
                    .await
                    .ok();
            }
            matches!(state, Some(PaymentState::Queued | PaymentState::Final))
        })
        .await;
    };
    let read_balances = async |client: &NodeClient| {
        let mut balances = Vec::new();
        for index in 0..CYCLE_LENGTH {
            balances.push(client.get_account(&get_address(index)).await.ok()?.balances["USD"]);
        }
        Some(balances)
    };
    queue_transfer(0).await;
    queue_transfer(1).await;
    let opening_balance = |index: usize| accounts.accounts[index].balances.iter().find(|entry| entry.0 == 1).unwrap().1;
    let expected_balances = vec![opening_balance(0) + 2, opening_balance(1) - 1, opening_balance(2) - 1];

    // The solvers must find the first two instructions in the stored state.
    (0..4).for_each(|index| devnet.kill_node(index).unwrap());
    devnet.restart_nodes(&[0, 1, 2, 3], &[]).await.unwrap();
    let late_client = devnet.create_client(3).unwrap();
    wait_until("node 3 lists both instructions", TIMEOUT, async || {
        let page = late_client.get_instructions(&get_address(1), &InstructionQuery::default()).await;
        page.is_ok_and(|page| page.instruction_count == 2)
    })
    .await;
    wait_until("every node signs", TIMEOUT, async || {
        let statuses = (0..4).map(async |index| devnet.create_client(index).unwrap().get_status().await);
        futures::future::join_all(statuses).await.into_iter().all(|status| status.is_ok_and(|status| status.is_signing))
    })
    .await;
    devnet.kill_node(3).unwrap();
    queue_transfer(2).await;
    wait_until("the cycle settles", TIMEOUT, async || {
        get_state(&client, &get_address(0)).await == Some(PaymentState::Final)
    })
    .await;
    devnet.restart_node(3).await.unwrap();
    for client in [&client, &late_client] {
        wait_until("the node has the net amounts and the outcome", TIMEOUT, async || {
            read_balances(client).await.as_ref() == Some(&expected_balances)
                && get_state(client, &get_address(1)).await == Some(PaymentState::Final)
        })
        .await;
    }
}
