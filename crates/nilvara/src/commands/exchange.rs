//! `nilvara exchange`.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ArgAction;
use nilvara_client::{Client, Error, Offer, OfferError, OfferRequest};
use nilvara_config::{parse_written_amount, read_key_file};
use nilvara_types::{Genesis, PublicKey};
use serde_json::json;

use crate::{
    client_arguments::{NodeArguments, WaitArguments, parse_validity},
    commands::cancel::{EXIT_CODES_HELP, report_cancellation},
    files::{create_versioned_file, read_versioned_file},
    outcome::{mark_unresolved, report_outcome},
    output::{Output, format_amount, format_fields, list_freshness_fields, list_status_fields},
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
    /// Signs an offer to one taker, and writes it to a file.
    Offer(OfferArguments),
    /// Verifies an offer, and prints its terms and its status.
    Show {
        /// The offer file.
        file: PathBuf,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Settles both legs of an offer, as its taker. Repeating the command never settles it twice.
    #[command(after_help = "Exit codes: 0 final, 1 not settled, 3 outcome unknown (repeat the command).")]
    Accept {
        /// The offer file.
        file: PathBuf,
        /// The taker's key file.
        #[arg(long = "key", value_name = "FILE")]
        key_file: PathBuf,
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
        /// The maker's key file.
        #[arg(long = "key", value_name = "FILE")]
        key_file: PathBuf,
        #[command(flatten)]
        wait: WaitArguments,
        #[command(flatten)]
        nodes: NodeArguments,
    },
}

#[derive(clap::Args)]
struct OfferArguments {
    /// The maker's key file.
    #[arg(long = "key", value_name = "FILE")]
    key_file: PathBuf,
    #[command(flatten)]
    terms: TermsArguments,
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
}

impl TermsArguments {
    pub fn to_request(&self, genesis: &Genesis) -> Result<OfferRequest> {
        let parse_payment = |values: &[String]| parse_written_amount(genesis, &values[1], &values[0]);
        Ok(OfferRequest {
            taker: self.taker,
            maker_pays: parse_payment(&self.pay)?,
            taker_pays: parse_payment(&self.receive)?,
            reference: self.reference.clone(),
            validity: self.expires_in,
        })
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    match command {
        Command::Offer(arguments) => create_offer(arguments, output).await,
        Command::Show { file, nodes } => {
            let offer = read_versioned_file(&file)?;
            print_offer(output, &nodes.connect_client().await?, &offer).await
        }
        Command::Withdraw { file, key_file, wait, nodes } => {
            let withdraw_offer = async {
                let (offer, key) = (read_versioned_file(&file)?, read_key_file(&key_file)?);
                Ok(nodes.connect_client().await?.withdraw_offer(&key, &offer, wait.to_options()).await?)
            };
            report_cancellation(output, withdraw_offer.await)
        }
        Command::Accept { file, key_file, wait, nodes } => {
            let (offer, key) = (read_versioned_file(&file)?, read_key_file(&key_file)?);
            let accept_offer = async {
                let client = nodes.connect_client().await?;
                let transaction = client.sign_acceptance(&key, &offer).await?;
                eprintln!("Sending transaction {}", transaction.id());
                report_outcome(output, client.settle_transactions(&[transaction], wait.to_options(), |_| {}).await)
            };
            // Any run may be a repetition, because the offer alone determines the transaction.
            accept_offer.await.map_err(|error| if is_offer_unusable(&error) { error } else { mark_unresolved(error) })
        }
    }
}

/// Returns whether `error` shows that no run with this offer and key can have settled.
fn is_offer_unusable(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(Error::Offer(error)) => !matches!(error, OfferError::WrongNetwork { .. }),
        Some(Error::Parse(_) | Error::Format(_) | Error::InvalidAddress(_)) => true,
        _ => false,
    }
}

async fn create_offer(arguments: OfferArguments, output: Output) -> Result<()> {
    let key = read_key_file(&arguments.key_file)?;
    let client = arguments.nodes.connect_client().await?;
    let offer = client.sign_offer(&key, arguments.terms.to_request(client.genesis())?).await?;
    create_versioned_file(&arguments.output_file, &offer)?;
    print_offer(output, &client, &offer).await
}

async fn print_offer(output: Output, client: &Client, offer: &Offer) -> Result<()> {
    let genesis = client.genesis();
    let status = client.get_transaction(&offer.verify(genesis)?.compute_id()).await?;
    let rate = client.get_height_rate().await?;
    let remaining_heights = offer.expiry_height.saturating_sub(rate.tip_height);
    let remaining_seconds = remaining_heights.saturating_mul(rate.height_interval_ms).div_ceil(1000);
    let expiry = match remaining_seconds {
        0 => "expired".into(),
        seconds => format!("in about {}", humantime::format_duration(Duration::from_secs(seconds))),
    };
    let mut fields = Vec::new();
    for (party, leg) in [("Maker", &offer.maker), ("Taker", &offer.taker)] {
        let payment = format_amount(genesis, &leg.pays_asset, leg.pays_amount)?;
        fields.extend([(party, leg.address.to_string()), ("  Pays", payment)]);
    }
    fields.push(("Reference", format!("{:?}", offer.reference)));
    fields.push(("Expiry", format!("height {} ({expiry})", offer.expiry_height)));
    let account = client.get_account(&offer.maker.address).await?;
    let is_authorized = account.signing_policy.is_satisfied_by(&offer.list_signers());
    let signers =
        if is_authorized { "the maker's current keys" } else { "keys that do NOT control the maker's account now" };
    fields.push(("Signed by", signers.into()));
    fields.extend(list_status_fields(&status));
    fields.extend(list_freshness_fields(&account.freshness));
    let result = json!({
        "offer": offer,
        "is_expired": remaining_heights == 0,
        "is_authorized": is_authorized,
        "transaction": status,
        "withheld_reason": account.freshness.withheld_reason,
    });
    output.print_result(&result, &format_fields(&fields))
}
