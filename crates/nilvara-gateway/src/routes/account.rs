//! The account's balances and events.

use std::{collections::BTreeMap, time::Duration};

use axum::{Json, extract::State};
use nilvara_api::{Account, Cursor, Freshness, HistoryQuery, Position};
use nilvara_client::WaitOptions;
use nilvara_types::{Amount, PublicKey};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::{EmptyQuery, SharedContext};
use crate::{
    error::{ErrorResponse, Result},
    events::{AccountEvent, EventType, list_account_events},
    extract::{Caller, Query, deserialize_max_risk, deserialize_wait},
    tokens::Scope,
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[serde_as]
#[derive(Serialize, ToSchema)]
pub struct Balances {
    #[schema(value_type = String)]
    address: PublicKey,
    /// The balances contain exactly the events up to this height.
    height: u64,
    /// Lists the events after `height`.
    #[schema(value_type = String)]
    cursor: Cursor,
    /// In minor units, by currency code, or by `CODE:ISSUER` for an issued currency.
    #[serde_as(as = "BTreeMap<_, DisplayFromStr>")]
    #[schema(value_type = BTreeMap<String, String>)]
    balances: BTreeMap<String, Amount>,
    /// The part of the native balance that can pay only fees.
    #[serde_as(as = "DisplayFromStr")]
    #[schema(value_type = String)]
    reserve: Amount,
    #[serde(flatten)]
    freshness: Freshness,
}

/// The final balances. Scope: `read`.
#[utoipa::path(
    get,
    path = "/v1/balances",
    responses(
        (status = OK, description = "The balances", body = Balances),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn get_balances(
    State(context): SharedContext,
    Caller(token): Caller,
    _: Query<EmptyQuery>,
) -> Result<Json<Balances>> {
    token.check_scope(&[Scope::Read])?;
    let _permit = context.reads.acquire_permit(1)?;
    let Account { address, height, balances, reserve, freshness, .. } =
        context.query_nodes(context.client().get_account(&context.wallet.address())).await?;
    let cursor = Cursor::from_height(height + 1).with_network(context.client().network_id());
    Ok(Json(Balances { address, height, cursor, balances, reserve, freshness }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// A `next_cursor`, or the `cursor` of the balances, from any gateway. Default: the start of the history.
    #[param(value_type = Option<String>)]
    cursor: Option<Cursor>,
    /// Lists only the events of this type.
    #[serde(rename = "type")]
    event_type: Option<EventType>,
    /// The last height to include.
    to_height: Option<u64>,
    /// How long to wait for an event, such as `30s`. Default `0s`, at most `120s`.
    #[serde(default, deserialize_with = "deserialize_wait")]
    #[param(value_type = Option<String>)]
    wait: Option<Duration>,
    /// Ends the page before the first event whose risk is above this, from 1e-30 to 1.
    #[serde(default, deserialize_with = "deserialize_max_risk")]
    max_risk: Option<f64>,
}

#[derive(Serialize, ToSchema)]
pub struct EventList {
    /// Oldest first, up to about 5,000. May be empty while `has_more` is true.
    events: Vec<AccountEvent>,
    /// Store it atomically with the effects of `events`.
    #[schema(value_type = String)]
    next_cursor: Cursor,
    /// Whether more of the history up to `to_height`, or else of what is available now, remains.
    has_more: bool,
    #[serde(flatten)]
    freshness: Freshness,
}

/// Incoming payments, the outcomes of outgoing payments, and fees. Scope: `read`.
#[utoipa::path(
    get,
    path = "/v1/events",
    params(EventQuery),
    responses(
        (status = OK, description = "A page of events", body = EventList),
        (status = "default", description = "Error", body = ErrorResponse),
    )
)]
pub async fn list_events(
    State(context): SharedContext,
    Caller(token): Caller,
    Query(EventQuery { cursor, event_type, to_height, wait, max_risk }): Query<EventQuery>,
) -> Result<Json<EventList>> {
    token.check_scope(&[Scope::Read])?;
    let _permit = context.reads.acquire_permit(1)?;
    let (client, address, deadline) =
        (context.client(), context.wallet.address(), Instant::now() + wait.unwrap_or_default());
    let mut query = HistoryQuery { cursor, to_height, limit: None };
    loop {
        let mut page = context.query_nodes(client.get_current_history(&address, &query)).await?;
        if let Some(index) = page.events.iter().position(|event| !event.risk.is_within(max_risk.unwrap_or(1.0))) {
            let Position { height, index: transaction_index, .. } = page.events[index].position;
            (page.next_cursor.height, page.next_cursor.index, page.has_more) = (height, transaction_index, false);
            // A node that neither signs nor mines lowers the risk only for a request with `max_risk`.
            let (ids, options) = ([page.events[index].id], WaitOptions { timeout: POLL_INTERVAL, max_risk });
            client.wait_for_outcomes(&ids, options).await.ok();
            page.events.truncate(index);
        }
        let mut events = list_account_events(&context, &page.events).await?;
        events.retain(|event| event_type.is_none_or(|other| other == event.event_type));
        // The node's final height may be below `to_height`.
        let has_more = to_height.map_or(page.has_more, |height| page.next_cursor.height <= height);
        let is_complete = to_height.is_some() && !has_more;
        if !events.is_empty() || is_complete || Instant::now() >= deadline || context.shutdown.is_cancelled() {
            return Ok(Json(EventList { events, next_cursor: page.next_cursor, has_more, freshness: page.freshness }));
        }
        query.cursor = Some(page.next_cursor);
        if !page.has_more {
            sleep(POLL_INTERVAL).await;
        }
    }
}
