//! `nilvara exchange`.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::ArgAction;
use nilvara_api::{PaymentState, Reason};
use nilvara_client::{
    Client, Error, Offer, OfferError, OfferLeg, OfferRequest, PlainOffer, TradeSchedule, WaitOptions, Wallet,
};
use nilvara_config::parse_written_amount;
use nilvara_types::{Genesis, PaymentId, PublicKey};
use serde_json::{Value, json};

use crate::{
    client_arguments::{HistoryArguments, NodeArguments, QueueArguments, WaitArguments, parse_validity},
    commands::cancel::{EXIT_CODES_HELP, report_cancellation},
    draft_output::describe_trade,
    files::{create_versioned_file, read_versioned_file},
    key_source::KeySource,
    outcome::{AmbiguousPayment, classify_repetition_error, mark_request_failure, report_outcome},
    output::{
        Fields, Output, format_amount, format_fields, format_time, list_freshness_fields, list_payment_fields,
        list_status_fields,
    },
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Signs an offer to one taker, and writes it to a file. With --queue it is a trade, whose acceptance binds both parties.
    Offer(OfferArguments),
    /// Verifies an offer, and prints its terms and its status.
    Show {
        /// The offer file.
        file: PathBuf,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Settles both legs of an offer, as its taker. Repeating the command never settles it twice.
    #[command(
        after_help = "Exit codes: 0 final, 1 not settled, 3 outcome unknown (repeat the command), 4 this run sent nothing, because of its file, its key or --binding."
    )]
    Accept {
        /// The offer file.
        file: PathBuf,
        /// The taker's key file or PKCS#11 URI.
        #[arg(long = "key", value_name = "KEY")]
        key_source: KeySource,
        /// Confirms that the offer is a trade, which binds the taker until its deadline unless both parties void it.
        #[arg(long)]
        binding: bool,
        /// Exits with 0 once the trade is queued, before it settles.
        #[arg(long, requires = "binding")]
        no_wait: bool,
        #[command(flatten)]
        history: HistoryArguments,
        #[command(flatten)]
        wait: WaitArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Withdraws an offer, as its maker, and reports whether the taker accepted it first.
    #[command(after_help = EXIT_CODES_HELP)]
    Withdraw {
        /// The offer file.
        file: PathBuf,
        /// The maker's key file or PKCS#11 URI.
        #[arg(long = "key", value_name = "KEY")]
        key_source: KeySource,
        #[command(flatten)]
        wait: WaitArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
}

#[derive(clap::Args)]
struct OfferArguments {
    /// The maker's key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    #[command(flatten)]
    terms: TermsArguments,
    /// Names the deal. Offers with one key settle at most once in total.
    #[arg(long, value_name = "KEY", value_parser = PaymentId::from_idempotency_key)]
    idempotency_key: Option<PaymentId>,
    #[command(flatten)]
    history: HistoryArguments,
    /// The offer file to create.
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[derive(clap::Args)]
pub struct TermsArguments {
    /// The only account that can accept the offer.
    #[arg(long, value_name = "ADDRESS")]
    taker: PublicKey,
    /// What the maker pays, in major units, such as `--pay 1000.00 USD`.
    #[arg(long, required = true, action = ArgAction::Set, num_args = 2, value_names = ["AMOUNT", "CODE"])]
    pay: Vec<String>,
    /// What the maker receives, such as `--receive 920.50 EUR`.
    #[arg(long, required = true, action = ArgAction::Set, num_args = 2, value_names = ["AMOUNT", "CODE"])]
    receive: Vec<String>,
    /// A payment reference of up to 140 bytes.
    #[arg(long, default_value = "")]
    reference: String,
    /// How long the taker can accept the offer.
    #[arg(long, value_parser = parse_validity, default_value = "10m")]
    expires_in: Duration,
    #[command(flatten)]
    queue: QueueArguments,
}

impl TermsArguments {
    /// Returns `None` unless the offer is a trade.
    pub fn to_schedule(&self) -> Option<TradeSchedule> {
        Some(TradeSchedule { not_before_ms: self.queue.get_not_before_ms()?, acceptance_period: self.expires_in })
    }

    pub fn to_request(&self, genesis: &Genesis) -> Result<OfferRequest> {
        let parse_payment = |values: &[String]| parse_written_amount(genesis, &values[1], &values[0]);
        Ok(OfferRequest {
            taker: self.taker,
            maker_pays: parse_payment(&self.pay)?,
            taker_pays: parse_payment(&self.receive)?,
            reference: self.reference.clone(),
            validity: self.queue.queue.unwrap_or(self.expires_in),
        })
    }
}

enum OfferFile {
    Batch(Offer),
    Plain(PlainOffer),
}

impl OfferFile {
    fn read(path: &Path) -> Result<Self> {
        read_versioned_file(path).map(Self::Plain).or_else(|_| read_versioned_file(path).map(Self::Batch))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    match command {
        Command::Offer(arguments) => create_offer(arguments, output).await,
        Command::Show { file, nodes } => {
            let (offer, client) = (OfferFile::read(&file)?, nodes.connect_client().await?);
            match offer {
                OfferFile::Batch(offer) => {
                    print_offer(output, &client, &offer, false).await.map_err(mark_request_failure)
                }
                OfferFile::Plain(offer) => print_plain_offer(output, &client, &offer).await,
            }
        }
        Command::Withdraw { file, key_source, wait, nodes } => {
            let withdraw_offer = async {
                let (offer, key) = (OfferFile::read(&file)?, key_source.load_key()?);
                let client = nodes.connect_client().await?;
                Ok(match offer {
                    OfferFile::Batch(offer) => client.withdraw_offer(&key, &offer, wait.to_options()).await?,
                    OfferFile::Plain(offer) => client.withdraw_plain_offer(&key, &offer, wait.to_options()).await?,
                })
            };
            report_cancellation(output, withdraw_offer.await)
        }
        Command::Accept { file, key_source, binding, no_wait, history, wait, nodes } => {
            let read_inputs = || {
                let offer = OfferFile::read(&file)?;
                match matches!(offer, OfferFile::Batch(Offer { not_before_ms: Some(_), .. })) {
                    true => ensure!(binding, "the offer is a trade, which needs --binding"),
                    false => ensure!(!binding, "the offer is no trade, so omit --binding"),
                }
                Ok((offer, key_source.load_key()?))
            };
            let (offer, key) = read_inputs().map_err(|error| {
                AmbiguousPayment(format!("{error:#}\nThis run has sent nothing, and has not affected any earlier one."))
            })?;
            let accept_offer = async {
                let client = history.configure_client(nodes.connect_client().await?);
                let transaction = match offer {
                    OfferFile::Batch(offer) => client.sign_acceptance(&key, &offer).await?,
                    OfferFile::Plain(offer) => offer.sign_acceptance(client.genesis(), &key).await?,
                };
                eprintln!("Sending transaction {}", transaction.id());
                let result = match no_wait {
                    true => client.queue_trade(&transaction, wait.to_options()).await,
                    false => client.settle_transaction(&transaction, wait.to_options()).await,
                };
                report_outcome(output, result)
            };
            // Any run may be a repetition, because the offer alone determines the transaction.
            accept_offer
                .await
                .map_err(|error| if is_offer_unusable(&error) { error } else { classify_repetition_error(error) })
        }
    }
}

/// Returns whether `error` shows that no run with this offer and key can have settled.
fn is_offer_unusable(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(Error::Offer(error)) => !matches!(error, OfferError::WrongNetwork { .. }),
        Some(Error::Parse(_) | Error::Format(_) | Error::InvalidAddress(_) | Error::ClosedPayment(..)) => true,
        _ => false,
    }
}

async fn create_offer(arguments: OfferArguments, output: Output) -> Result<()> {
    let OfferArguments { key_source, terms, idempotency_key, history, output_file, nodes } = arguments;
    let (key, client) = (key_source.load_key()?, history.configure_client(nodes.connect_client().await?));
    let (request, schedule) = (terms.to_request(client.genesis())?, terms.to_schedule());
    let action = request.build_action(terms.queue.get_not_before_ms());
    let is_repeated = |offer: &Offer| {
        Some(offer.payment_id) == idempotency_key
            && offer
                .verify(client.genesis())
                .is_ok_and(|batch| batch.sender == key.address() && batch.payments[0].action == action)
    };
    let earlier_offer = read_versioned_file(&output_file).ok().filter(is_repeated);
    let is_new = earlier_offer.is_none();
    let offer = match earlier_offer {
        Some(offer) => offer,
        None => {
            Wallet::new(client.clone(), key)
                .sign_terms(idempotency_key, request, schedule, WaitOptions::default())
                .await?
        }
    };
    create_versioned_file(&output_file, &offer)?;
    print_offer(output, &client, &offer, is_new).await
}

/// `is_new` tells that this run has signed the offer, so that nobody can have accepted it.
async fn print_offer(output: Output, client: &Client, offer: &Offer, is_new: bool) -> Result<()> {
    let batch = offer.verify(client.genesis())?;
    let (id, content_hash) = (batch.compute_id(), batch.payments[0].action.compute_content_hash());
    let from_height = offer.checked_height.saturating_add(1);
    let (maker, payment_id) = (&offer.maker.address, &offer.payment_id);
    // The status is read afterwards, so it shows any outcome before the retention's height.
    let earlier =
        client.call_any_node(|node| async move { node.get_payment(maker, payment_id, from_height).await }).await?;
    let look_up = || client.look_up_payments(maker, std::slice::from_ref(payment_id), Some(from_height));
    let mut list = look_up().await?;
    // The output names a reason for which the node withholds finality.
    if !is_new && list.withheld_reason.is_none() {
        list = client.confirm_answer(look_up).await?;
    }
    let retention = earlier.retention.filter(|_| list.checked_height >= earlier.checked_height);
    let expiry_ms = offer.acceptance_deadline_ms.unwrap_or(offer.deadline_ms);
    let has_left_window = retention.is_some_and(|retention| offer.checked_height < retention.min_checked_height);
    let mut status = list.results.remove(0);
    let is_decided = status.status == PaymentState::Final
        || status.position.is_some_and(|position| position.height > offer.checked_height);
    let is_expired =
        (expiry_ms < list.ledger_time_ms || (has_left_window && !is_decided)) && status.status != PaymentState::Queued;
    // The resolution of a trade is another transaction, which its receipt needs.
    let is_same_trade = offer.not_before_ms.is_some()
        && is_decided
        && status.status != PaymentState::Queued
        && status.content_hash == Some(content_hash)
        && status.queuing_id.is_none_or(|queuing_id| queuing_id == id);
    let id = status.transaction_id.filter(|_| is_same_trade).unwrap_or(id);
    (status.status, status.reason) = match status.status {
        PaymentState::Cancelled => (status.status, None),
        _ if status.transaction_id == Some(id) && (is_decided || !is_expired) => (status.status, status.reason),
        _ if is_decided => (PaymentState::Rejected, Some(Reason::Duplicate)),
        _ if is_expired => (PaymentState::Expired, Some(Reason::Expired)),
        _ => (PaymentState::Unknown, Some(Reason::NotSeen)),
    };
    status.transaction_id = Some(id);
    let has_outdated_fee = offer.fee < list.operation_fee;
    let mut transaction = json!(status);
    transaction["id"] = json!(id);
    // Without a retention record until its deadline, an offer ends with the later of that record and the ledger's window.
    let last_height = batch.get_last_window_height();
    let limit = match retention.map(|retention| retention.expiry_ms) {
        _ if is_expired => " (expired)".into(),
        Some(None) if !is_decided => format!(", but no later than height {last_height}"),
        Some(Some(time_ms)) if time_ms < expiry_ms && !is_decided => {
            format!(", but no later than {} or height {last_height}, whichever is last", format_time(time_ms))
        }
        _ => String::new(),
    };
    let expiry = format!("{}{limit}", format_time(expiry_ms));
    let mut fields =
        [vec![("Reference", format!("{:?}", offer.reference)), ("Expiry", expiry)], list_payment_fields(&status)]
            .concat();
    if let Some(time_ms) = offer.not_before_ms {
        fields.splice(..0, [("Trade", describe_trade(time_ms)), ("Deadline", format_time(offer.deadline_ms))]);
    }
    for (_, text) in fields.iter_mut().filter(|(name, _)| *name == "Status" && status.status == PaymentState::Unknown) {
        *text = match has_outdated_fee {
            true => format!(
                "open, but no block accepts its fee of {} while operation_fee is {}",
                offer.fee, list.operation_fee
            ),
            false => "open".into(),
        };
    }
    let result = json!({ "offer": offer, "is_expired": is_expired, "has_outdated_fee": has_outdated_fee, "transaction": transaction });
    print_terms(output, client, [&offer.maker, &offer.taker], &offer.list_signers(), fields, result).await
}

async fn print_plain_offer(output: Output, client: &Client, offer: &PlainOffer) -> Result<()> {
    let status = client.get_transaction(&offer.verify(client.genesis())?.compute_id()).await?;
    let is_expired = client.get_status().await?.tip_height >= offer.expiry_height;
    let expiry = format!("height {}{}", offer.expiry_height, if is_expired { " (expired)" } else { "" });
    let fields =
        [vec![("Reference", format!("{:?}", offer.reference)), ("Expiry", expiry)], list_status_fields(&status)]
            .concat();
    let result = json!({ "offer": offer, "is_expired": is_expired, "transaction": status });
    print_terms(output, client, [&offer.maker, &offer.taker], &offer.list_signers(), fields, result).await
}

async fn print_terms(
    output: Output,
    client: &Client,
    [maker, taker]: [&OfferLeg; 2],
    signers: &[PublicKey],
    status_fields: Fields,
    mut result: Value,
) -> Result<()> {
    let mut fields = Vec::new();
    for (party, leg) in [("Maker", maker), ("Taker", taker)] {
        let payment = format_amount(client.genesis(), &leg.pays_asset, leg.pays_amount)?;
        fields.extend([(party, leg.address.to_string()), ("  Pays", payment)]);
    }
    let account = client.get_account(&maker.address).await?;
    let is_authorized = account.signing_policy.is_satisfied_by(signers);
    let signers =
        if is_authorized { "the maker's current keys" } else { "keys that do NOT control the maker's account now" };
    fields.push(("Signed by", signers.into()));
    result["is_authorized"] = json!(is_authorized);
    result["withheld_reason"] = json!(account.freshness.withheld_reason);
    output.print_result(
        &result,
        &format_fields(&[fields, status_fields, list_freshness_fields(&account.freshness)].concat()),
    )
}
