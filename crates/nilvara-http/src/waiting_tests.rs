//! What a request holds while it waits for a worker pool.

use std::{sync::Arc, time::Duration};

use axum::extract::State;
use futures::future::select_all;
use nilvara_api::{Cursor, ErrorCode, ReferenceLookupRequest, ReferenceQuery};
use nilvara_types::{Action, IssuedCurrency, MAX_OPERATIONS, Payment, PaymentId, Transfer};
use tokio::time::timeout;

use crate::{
    context::Pool,
    extract::{Path, Query},
    history::{AccountFilter, read_page},
    limits::{ActivityGuard, CONNECTION, ClientTable},
    payments::find_references,
    recent_events::read_recent_page,
    routes::{currencies::get_supply, instructions::get_instructions},
    test_node::{TestNode, create_transfer, derive_address},
};

#[tokio::test]
async fn a_finished_page_waits_for_no_point_read() {
    let (node, address) = (TestNode::start(), derive_address(0));
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 1))]);
    let (context, connection) =
        (Arc::new(node.create_context()), ClientTable::default().add_connection([127, 0, 0, 1].into()));
    connection.client.job_permits[Pool::PointReads as usize].forget_permits(usize::MAX);
    let read_pages = async {
        let currency: IssuedCurrency = format!("TOKEN:{address}").parse().unwrap();
        let page =
            read_page(&context, &AccountFilter::new([address]), Cursor::from_height(1), u64::MAX, None).await.unwrap();
        [
            page.freshness,
            read_recent_page(&context, address, Default::default()).await.unwrap().freshness,
            get_instructions(State(context.clone()), Path(address), Query(Default::default()))
                .await
                .unwrap()
                .0
                .freshness,
            get_supply(State(context.clone()), Path(currency), Query(Default::default())).await.unwrap().0.freshness,
        ]
    };
    let results = CONNECTION.scope(connection, timeout(Duration::from_secs(60), read_pages)).await;
    assert_eq!(results.expect("a page waits for a point read").map(|freshness| freshness.final_height), [1; 4]);
}

#[tokio::test]
async fn reference_look_ups_hold_only_their_pending_matches_and_count_by_them() {
    const BATCH_COUNT: u64 = 16;
    let (node, address) = (TestNode::start(), derive_address(0));
    node.finalize_mempool();
    let batches = Vec::from_iter((0..BATCH_COUNT).map(|batch_index| {
        let payments = (0..MAX_OPERATIONS).map(|index| {
            let id = PaymentId::from_idempotency_key(&format!("{batch_index}-{index}")).unwrap();
            Payment::new(id, None, Action::Transfer(Transfer { reference: "rent".into(), ..create_transfer(1, 1) }))
        });
        node.sign_batch(0, 1, payments.collect())
    }));
    node.propose_block(nilvara_ledger::Selection::Given(&batches));
    let context = Arc::new(node.create_context());
    let connection = ClientTable::default().add_connection([127, 0, 0, 1].into());
    let look_up = |reference: &str| {
        let query = ReferenceQuery {
            recipient: derive_address(1),
            asset: "USD".into(),
            reference: reference.into(),
            amount: None,
        };
        Box::pin(find_references(&context, address, ReferenceLookupRequest { queries: vec![query], from_height: None }))
    };
    let run_requests = async {
        let _request = ActivityGuard::begin_request();
        assert_eq!(look_up("rent").await.unwrap().results[0].len(), BATCH_COUNT as usize * MAX_OPERATIONS);
        // No search can start meanwhile, so each request holds its matches.
        let search_permits = CONNECTION.get().client.search_permits.clone();
        let permit_count = search_permits.forget_permits(usize::MAX);
        let requests = select_all((0..400).map(|_| look_up("rent")));
        let (result, ..) = timeout(Duration::from_secs(120), requests).await.expect("no request is refused");
        search_permits.add_permits(permit_count);
        assert_eq!(result.err().map(|error| error.0.code), Some(ErrorCode::Overloaded));
        for result in futures::future::join_all((0..400).map(|_| look_up("wages"))).await {
            assert_eq!(result.unwrap().results, [[]]);
        }
    };
    CONNECTION.scope(connection, run_requests).await;
}
