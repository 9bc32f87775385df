//! Returns of received payments. The id of a return derives from its original, so the ledger settles it at most once.

use std::{
    str::FromStr,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result, bail, ensure};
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
/// Fails if the sender has used the id again, up to the highest height that `client` has seen. If a return has settled, the result
/// has that one's reason, so that sending it reports its outcome.
pub async fn prepare_return(
    client: &Client,
    recipient: &PublicKey,
    sender: &PublicKey,
    payment_id: PaymentId,
    reason: &ReturnReason,
) -> Result<Payment> {
    let list = client.look_up_payments(sender, &[payment_id], None).await.context("cannot look up the payment")?;
    match (list.results[0].status, list.withheld_reason) {
        (PaymentState::Final, _) => {}
        (_, Some(reason)) => bail!(RequestError::WithheldFinality(reason)),
        // A node that was just cut off keeps a payment pending that is final elsewhere.
        (PaymentState::Pending, None) => {
            bail!(anyhow::Error::new(RequestError::Unconfirmed).context(format!("payment {payment_id} is pending")))
        }
        (_, None) => {}
    }
    let (status, id) = (&list.results[0], compute_return_id(sender, payment_id));
    let earlier_return =
        find_transfer(client, recipient, id, sender).await.context("cannot look up earlier returns")?;
    let reuse_height = find_reuse(client, sender, recipient, status, list.checked_height).await;
    if let Some((first, height)) = status.position.zip(reuse_height.context("cannot check that the id is unique")?) {
        bail!(
            "the sender has used the id {payment_id} at the heights {} and {height}, so it names no single payment{}; return the \
             amount of the statement's row with `nilvara transfer` and an idempotency key",
            first.height,
            if earlier_return.is_some() { ". The first one is returned" } else { "" }
        );
    }
    ensure!(
        status.status != PaymentState::Final || status.transaction_id.is_none_or(|id| id.is_batch()),
        "payment {payment_id} is final, but an earlier release has made it without an id, so no return can name it; use \
         `nilvara transfer` with an idempotency key"
    );
    let original = read_transfer(client, sender, status, recipient).await.context("cannot look up the payment")?;
    let original = original.with_context(|| {
        format!("the final blocks have no transfer from {sender} to {recipient} with the id {payment_id}")
    })?;
    ensure!(sender != recipient, "the payment is from the account to itself");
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
    // A node that is behind could lack the payment that the caller means, and have an earlier one with its id.
    wallet.client().confirm_answer(|| wallet.client().get_account(sender)).await?;
    let send_return = async || {
        let payment = prepare_return(wallet.client(), &wallet.address(), sender, payment_id, reason).await?;
        Ok(wallet.send_payment(payment, options.into()).await)
    };
    match send_return().await? {
        Err(PaymentError { cause: PaymentFailure::KeyReuse(_), .. }) => send_return().await,
        result => Ok(result),
    }
}

/// Returns a height at which `sender` has used an id again after its permanent `status`. The ledger allows that, because a sender
/// asserts its own checked height. The history of `recipient` covers the heights that the look-up has not checked.
async fn find_reuse(
    client: &Client,
    sender: &PublicKey,
    recipient: &PublicKey,
    status: &PaymentStatus,
    checked_height: u64,
) -> Result<Option<u64>, RequestError> {
    let is_permanent = matches!(status.status, PaymentState::Final | PaymentState::Cancelled);
    let Some(first) = status.position.filter(|_| is_permanent && status.reuse_height.is_none()) else {
        return Ok(status.reuse_height);
    };
    let (from_height, mut reuse_height) =
        (if status.is_reuse_checked { checked_height } else { first.height } + 1, None);
    let visit_event = |event: Event| {
        let payments = event.payments.iter().map(|payment| (payment.payment_id, payment.status));
        let mut outcomes = payments.chain(event.instructions.iter().map(|view| (view.payment_id, view.status)));
        if event.sender == *sender
            && outcomes.any(|(id, state)| id == status.payment_id && state != PaymentState::Cancelled)
        {
            reuse_height = Some(event.position.height);
        }
        Ok::<_, RequestError>(())
    };
    client.scan_history(recipient, from_height, client.get_seen_height().max(checked_height), visit_event).await?;
    Ok(reuse_height)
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

/// A sender chooses its ids and references freely, so each claim is compared with its original. Also returns whether a claim
/// is unverified, because no node stores what may be its original. That is no error, or anyone could make a statement fail.
pub(crate) async fn verify_returns(client: &Client, events: &[Event]) -> Result<(Returns, bool), RequestError> {
    let is_unverified = &AtomicBool::new(false);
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
        let statuses = ignore_missing_history(
            client.look_up_payments(&sender, &ids, None).await.map(|list| list.results),
            is_unverified,
        )?;
        Ok::<_, RequestError>(claims.into_iter().zip(statuses))
    });
    let claims: Vec<_> = look_ups.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_collect().await?;
    let results =
        stream::iter(claims.into_iter().flatten()).map(async |((position, transfer, payment_id, reason), status)| {
            let is_earlier =
                status.position.is_some_and(|other| (other.height, other.index) < (position.height, position.index));
            if !is_earlier {
                return Ok::<_, RequestError>(None);
            }
            let original = read_transfer(client, &transfer.recipient, &status, &transfer.sender).await;
            let original = ignore_missing_history(original, is_unverified)?
                .filter(|original| (&original.asset, original.amount) == (&transfer.asset, transfer.amount));
            let key = (position.height, position.index, transfer.operation_index);
            Ok(original.map(|TransferView { reference, .. }| (key, ReturnedPayment { payment_id, reference, reason })))
        });
    let returns = results.buffer_unordered(CONCURRENT_REQUEST_COUNT).try_filter_map(async |entry| Ok(entry));
    Ok((returns.try_collect().await?, is_unverified.load(Ordering::Relaxed)))
}

fn ignore_missing_history<T: Default>(
    result: Result<T, RequestError>,
    is_missing: &AtomicBool,
) -> Result<T, RequestError> {
    match result {
        Err(error)
            if matches!(error, RequestError::IncompleteIndex { .. })
                || error.get_code() == Some(ErrorCode::HistoryUnavailable) =>
        {
            is_missing.store(true, Ordering::Relaxed);
            Ok(T::default())
        }
        result => result,
    }
}
