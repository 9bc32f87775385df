//! An account's open instructions, and the settlement sets that clients offer.

use axum::{Json, extract::State};
use foldhash::HashSet;
use nilvara_api::{
    ErrorCode, ErrorResponse, InstructionPage, InstructionQuery, InstructionView, MAX_BATCH_LENGTH,
    MAX_REFERENCE_HASH_COUNT, NetPosition, REFERENCE_HASH_LENGTH, SettlementSetRequest, SettlementSetResponse,
    hash_reference, strip_non_ascii,
};
use nilvara_ledger::{InstructionFilter, InstructionTotals, Mark, OpenInstruction, SetError};
use nilvara_types::{Asset, Genesis, PublicKey, Terms, Transfer};

use super::SharedContext;
use crate::{
    balances::CURRENCY_ENTRY_BYTES,
    context::{Context, Pool},
    error::{HttpError, Result},
    extract::{Path, Query, RequestBody},
    history::validate_limit,
};

/// The number of instructions that one request compares with `reference_hashes`.
const SCAN_LENGTH: usize = 1 << 15;

/// The account's queued transfers, trades and holds, and how much of each currency it must pay in for them.
#[utoipa::path(get, path = "/v1/accounts/{address}/instructions", params(("address" = String, Path), InstructionQuery), responses(
    (status = OK, body = InstructionPage),
    (status = "default", body = ErrorResponse),
))]
pub async fn get_instructions(
    State(context): SharedContext,
    Path(address): Path<PublicKey>,
    Query(query): Query<InstructionQuery>,
) -> Result<Json<InstructionPage>> {
    if query.sender.is_some() && query.payment_id.is_none() {
        return Err(HttpError::from_malformed("sender needs a payment_id"));
    }
    let hashes = query.reference_hashes.as_deref().map(|text| parse_hashes(text, &query)).transpose()?;
    let filter = InstructionFilter {
        max_deadline_ms: query.deadline_ms.unwrap_or(u64::MAX),
        payment: query.payment_id.map(|id| (query.sender.unwrap_or(address), id)),
        first_number: query.from_number.unwrap_or(0),
        is_page_only: query.page_only == Some(true),
        max_count: if hashes.is_some() { SCAN_LENGTH } else { validate_limit(query.limit)? },
    };
    context.check_current()?;
    let read_list = move |context: &Context| {
        let mut list = context.backend.ledger().list_instructions(&address, filter);
        if let Some(hashes) = hashes {
            let has_hash = |reference: &str| hashes.contains(&hash_reference(reference));
            list.instructions.retain(|open| match &open.instruction.terms {
                Terms::Transfer(Transfer { reference, .. }) | Terms::Hold(Transfer { reference, .. }) => {
                    has_hash(reference) || strip_non_ascii(reference).is_some_and(|text| has_hash(&text))
                }
                Terms::Trade(_) => false,
            });
            list.next_number = list.instructions.get(MAX_BATCH_LENGTH).map(|open| open.number).or(list.next_number);
            list.instructions.truncate(MAX_BATCH_LENGTH);
            list.instruction_count = list.instructions.len() as u64;
        }
        Ok((context.read_timestamp_ms(list.final_height)?, list))
    };
    let (timestamp_ms, list) = context.run_blocking(Pool::Scans, read_list).await?;
    let _permit =
        context.reserve_response(size_of_val(&list.instructions[..]) + list.totals.len() * CURRENCY_ENTRY_BYTES)?;
    context.wait_until_reported(list.final_height).await?;
    context.check_not_withdrawn(list.final_height)?;
    let genesis = context.backend.genesis();
    let mut positions =
        Vec::from_iter(list.totals.iter().map(|(asset, totals)| convert_totals(genesis, asset, totals)));
    positions.sort_unstable_by(|left, right| left.asset.cmp(&right.asset));
    Ok(Json(InstructionPage {
        address,
        height: list.final_height,
        instruction_count: list.instruction_count,
        positions,
        instructions: list.instructions.iter().map(|open| convert_instruction(genesis, open)).collect(),
        next_number: list.next_number,
        freshness: context.build_freshness(list.final_height, timestamp_ms),
    }))
}

fn parse_hashes(text: &str, query: &InstructionQuery) -> Result<HashSet<String>> {
    let hashes = text.as_bytes().chunks(REFERENCE_HASH_LENGTH);
    if query.page_only != Some(true) || hashes.len() > MAX_REFERENCE_HASH_COUNT {
        let message = format!("reference_hashes needs page_only, and at most {MAX_REFERENCE_HASH_COUNT} hashes");
        return Err(HttpError::from_malformed(message));
    }
    Ok(hashes.map(|hash| String::from_utf8_lossy(hash).into()).collect())
}

fn convert_totals(genesis: &Genesis, asset: &Asset, totals: &InstructionTotals) -> NetPosition {
    let InstructionTotals { held, available, outgoing, incoming, pay_in, deadline_ms } = *totals;
    let asset = genesis.get_currency(asset).into_owned().code;
    let deadline_ms = deadline_ms.map(|time_ms| time_ms.min(nilvara_api::MAX_TIME_MS));
    NetPosition { asset, held, available, outgoing, incoming, pay_in, deadline_ms }
}

fn convert_instruction(genesis: &Genesis, open: &OpenInstruction) -> InstructionView {
    let view = InstructionView::new(genesis, open.sender, open.payment_id, open.deadline_ms, &open.instruction);
    let void_requested_by = if let Mark::VoidRequested(party) = open.mark { Some(party) } else { None };
    InstructionView {
        number: Some(open.number),
        void_requested_by,
        ..view.expect("the ledger admits only defined assets")
    }
}

/// Offers a set of instructions that can settle together. Nodes also find sets by themselves.
#[utoipa::path(post, path = "/v1/settlement-sets", request_body = SettlementSetRequest, responses(
    (status = OK, body = SettlementSetResponse),
    (status = "default", body = ErrorResponse),
))]
pub async fn offer_settlement_set(
    State(context): SharedContext,
    body: RequestBody,
) -> Result<Json<SettlementSetResponse>> {
    let SettlementSetRequest { numbers } = body.parse_json()?;
    context.check_current()?;
    let instruction_count = numbers.len() as u64;
    let offer_set = move |context: &Context| {
        context.backend.ledger().offer_settlement_set(numbers).map_err(|error| {
            let message = match &error {
                SetError::Overdraft { asset, .. } => {
                    format!("{error} of {}", context.backend.genesis().get_currency(asset).code)
                }
                _ => error.to_string(),
            };
            HttpError::new(ErrorCode::InvalidSettlementSet, message)
        })
    };
    let height = context.run_blocking(Pool::Scans, offer_set).await?;
    Ok(Json(SettlementSetResponse { height, instruction_count }))
}
