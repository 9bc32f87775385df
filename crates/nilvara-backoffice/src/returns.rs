//! Returns of received payments. The id of a return derives from its original, so the ledger settles it at most once.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{Cursor, ErrorCode, Event, PaymentState, PaymentStatus, TransferKind, TransferView};
use nilvara_client::{Client, PaymentError, PaymentFailure, PaymentResult, RequestError, WaitOptions, Wallet};
use nilvara_types::{Action, Domain, Hash, Payment, PaymentId, PublicKey, Transfer};

const REFERENCE_PREFIX: &str = "RETURN ";
const CONCURRENT_REQUEST_COUNT: usize = 8;

/// An ISO 20022 return reason code.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReturnReason(pub(crate) String);

impl FromStr for ReturnReason {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_valid = text.len() == 4 && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        is_valid.then(|| Self(text.into())).ok_or("expected four capital letters or digits, such as AC04")
    }
}

/// The original of a verified return.
pub struct ReturnedPayment {
    pub payment_id: PaymentId,
    pub reference: String,
    pub reason: ReturnReason,
}

/// By the height, transaction index and operation index of the return.
pub(crate) type Returns = HashMap<(u64, u32, usize), ReturnedPayment>;

/// The ledger stores the result, so its derivation never changes.
fn compute_return_id(sender: &PublicKey, payment_id: PaymentId) -> PaymentId {
    Hash::compute(Domain::ReturnId, &(sender, payment_id)).into()
}

/// Returns the payment by which `recipient` returns the payment `payment_id` of `sender` in full.
///
/// If a return has settled, the result has that one's reason, so that sending it reports its outcome.
pub async fn prepare_return(
    client: &Client,
    recipient: &PublicKey,
    sender: &PublicKey,
    payment_id: PaymentId,
    reason: &ReturnReason,
) -> Result<Payment> {
    let original = find_transfer(client, sender, payment_id, recipient)
        .await
        .context("cannot look up the payment")?
        .with_context(|| {
            format!("the final blocks have no transfer from {sender} to {recipient} with the id {payment_id}")
        })?;
    ensure!(sender != recipient, "the payment is from the account to itself");
    let id = compute_return_id(sender, payment_id);
    let earlier_return =
        find_transfer(client, recipient, id, sender).await.context("cannot look up earlier returns")?;
    let earlier_reason = earlier_return.and_then(|transfer| parse_claim(&transfer)).map(|(_, reason)| reason);
    let transfer = Transfer {
        recipient: *sender,
        asset: client.genesis().parse_asset(&original.asset)?,
        amount: original.amount,
        reference: format!("{REFERENCE_PREFIX}{payment_id} {}", earlier_reason.as_ref().unwrap_or(reason).0),
    };
    Ok(Payment::new(id, None, Action::Transfer(transfer)))
}

/// Sends the result of [`prepare_return`]. If a concurrent call has returned the payment with another reason, reports that outcome.
pub async fn return_payment(
    wallet: &Wallet,
    sender: &PublicKey,
    payment_id: PaymentId,
    reason: &ReturnReason,
    options: WaitOptions,
) -> Result<PaymentResult> {
    let send_return = async || {
        let payment = prepare_return(wallet.client(), &wallet.address(), sender, payment_id, reason).await?;
        Ok(wallet.send_payment(payment, options.into()).await)
    };
    match send_return().await? {
        Err(PaymentError { cause: PaymentFailure::KeyReuse(_), .. }) => send_return().await,
        result => Ok(result),
    }
}

/// Returns the settled payment `payment_id` of `sender`, if it is a transfer to `recipient`.
async fn find_transfer(
    client: &Client,
    sender: &PublicKey,
    payment_id: PaymentId,
    recipient: &PublicKey,
) -> Result<Option<TransferView>, RequestError> {
    read_transfer(client, sender, &client.look_up_payments(sender, &[payment_id], None).await?.results[0], recipient)
        .await
}

async fn read_transfer(
    client: &Client,
    sender: &PublicKey,
    status: &PaymentStatus,
    recipient: &PublicKey,
) -> Result<Option<TransferView>, RequestError> {
    let Some(position) = status.position.filter(|_| status.status == PaymentState::Final) else { return Ok(None) };
    let cursor = Cursor::new(position.height, position.index).with_network(client.network_id());
    let events = client.read_history_events(recipient, cursor, position.height, 1).await?.events;
    let transfers =
        events.into_iter().filter(|event| event.position.index == position.index).flat_map(|event| event.transfers);
    let is_match = |transfer: &TransferView| {
        (transfer.kind, transfer.payment_id) == (TransferKind::Transfer, Some(status.payment_id))
            && (transfer.sender, transfer.recipient) == (*sender, *recipient)
    };
    Ok(transfers.into_iter().find(is_match))
}

/// Returns the payment id and the reason, if `transfer` has the id and the reference of a return.
fn parse_claim(transfer: &TransferView) -> Option<(PaymentId, ReturnReason)> {
    let (payment_id, reason) = transfer.reference.strip_prefix(REFERENCE_PREFIX)?.split_once(' ')?;
    let (payment_id, reason) = (payment_id.parse().ok()?, reason.parse().ok()?);
    let has_return_id = transfer.payment_id == Some(compute_return_id(&transfer.recipient, payment_id));
    (has_return_id && transfer.kind == TransferKind::Transfer).then_some((payment_id, reason))
}

/// A sender chooses its ids and references freely, so each claim is compared with its original.
pub(crate) async fn verify_returns(client: &Client, events: &[Event]) -> Result<Returns, RequestError> {
    let mut claims = HashMap::<PublicKey, Vec<_>>::default();
    for (position, transfer) in
        events.iter().flat_map(|event| event.transfers.iter().map(|transfer| (event.position, transfer)))
    {
        if let Some((payment_id, reason)) = parse_claim(transfer) {
            claims.entry(transfer.recipient).or_default().push((position, transfer, payment_id, reason));
        }
    }
    // One request refutes a page of claims without an original.
    let look_ups = stream::iter(claims).map(async |(sender, claims)| {
        let ids = Vec::from_iter(claims.iter().map(|&(_, _, payment_id, _)| payment_id));
        let statuses =
            ignore_missing_history(client.look_up_payments(&sender, &ids, None).await.map(|list| list.results))?;
        Ok::<_, RequestError>(claims.into_iter().zip(statuses))
    });
    let claims: Vec<_> = look_ups.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
    let results =
        stream::iter(claims.into_iter().flatten()).map(async |((position, transfer, payment_id, reason), status)| {
            let is_earlier =
                status.position.is_some_and(|other| (other.height, other.index) < (position.height, position.index));
            let original =
                ignore_missing_history(read_transfer(client, &transfer.recipient, &status, &transfer.sender).await)?;
            let original = original.filter(|original| {
                is_earlier && (&original.asset, original.amount) == (&transfer.asset, transfer.amount)
            });
            let key = (position.height, position.index, transfer.operation_index);
            Ok(original.map(|TransferView { reference, .. }| (key, ReturnedPayment { payment_id, reference, reason })))
        });
    results.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_filter_map(async |entry| Ok(entry)).try_collect().await
}

/// A claim whose original no node stores stays an ordinary transfer, or anyone could make a statement fail.
fn ignore_missing_history<T: Default>(result: Result<T, RequestError>) -> Result<T, RequestError> {
    match result {
        Err(RequestError::IncompleteIndex { .. }) => Ok(T::default()),
        Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Ok(T::default()),
        result => result,
    }
}
