//! `nilvara instruction`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use nilvara_api::{InstructionPage, InstructionQuery, PaymentState};
use nilvara_client::{Cancellation, PaymentOutcome, Wallet};
use nilvara_config::parse_written_amount;
use nilvara_types::{Genesis, PaymentId, PublicKey};
use serde_json::json;

use crate::{
    client_arguments::{
        AccountArguments, HistoryArguments, NodeArguments, PaymentArguments, WaitArguments, parse_time_ms,
    },
    commands::cancel::report_cancellation,
    key_source::KeySource,
    outcome::{Rejection, UnresolvedOutcome, mark_unresolved, print_outcome, report_outcome},
    output::{Fields, Output, format_amount, format_fields, format_time, list_freshness_fields, list_outcome_fields},
};

#[derive(clap::Args)]
#[command(after_help = "`transfer --queue`, `transfer --hold` and `exchange offer --queue` create instructions.")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prints what an account must pay in, and a page of its open queued transfers, trades and holds.
    List {
        #[command(flatten)]
        account: AccountArguments,
        /// Ignores the instructions with a later deadline, such as 2027-03-01T16:00:00Z.
        #[arg(long = "deadline", value_name = "TIME", value_parser = parse_time_ms)]
        deadline_ms: Option<u64>,
        /// The number at which the page starts.
        #[arg(long, value_name = "NUMBER")]
        from_number: Option<u64>,
        /// The largest number of instructions to print, up to 4096.
        #[arg(long, default_value_t = 100)]
        limit: usize,
        #[command(flatten)]
        nodes: NodeArguments,
    },
    /// Pays a hold to its recipient, and releases the rest. The recipient can post any part, and the sender only the whole.
    #[command(
        after_help = "Exit codes: 0 this amount is posted, 1 this run has not posted it, 3 not known (repeat the command)."
    )]
    Post {
        #[command(flatten)]
        target: TargetArguments,
        /// In major units, such as 1250.00.
        #[arg(long, allow_negative_numbers = true)]
        amount: String,
        /// The hold's currency.
        #[arg(long, value_name = "CODE")]
        asset: String,
    },
    /// Voids a hold as its recipient, or consents to voiding a trade, which needs both parties.
    #[command(after_help = "Exit codes: 0 it never moves funds, 1 it has settled, 3 it can still settle.")]
    Void(TargetArguments),
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("target").required(true).args(["idempotency_key", "payment_id"])))]
struct TargetArguments {
    /// The deciding account's key file or PKCS#11 URI.
    #[arg(long = "key", value_name = "KEY")]
    key_source: KeySource,
    /// The instruction's sender, which is the maker of a trade. Default: the deciding account.
    #[arg(long, value_name = "ADDRESS")]
    sender: Option<PublicKey>,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    wait: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
}

impl TargetArguments {
    /// Also returns the instruction's sender and id.
    async fn open_wallet(&self) -> Result<(Wallet, PublicKey, PaymentId)> {
        let (key, client) = (self.key_source.load_key()?, self.nodes.connect_client().await?);
        let (sender, id) =
            (self.sender.unwrap_or(key.address()), self.payment.get_id().expect("clap requires a target"));
        Ok((Wallet::new(self.history.configure_client(client), key), sender, id))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    match command {
        Command::List { account, deadline_ms, from_number, limit, nodes } => {
            let (address, client) = (account.read_address()?, nodes.connect_client().await?);
            let query = InstructionQuery { deadline_ms, from_number, limit: Some(limit), ..Default::default() };
            let page = client.list_instructions(&address, &query).await?;
            output.print_result(&page, &format_fields(&list_page_fields(client.genesis(), &page)?))
        }
        Command::Post { target, amount, asset } => {
            post_hold(&target, &amount, &asset, output).await.map_err(mark_unresolved)
        }
        Command::Void(target) => {
            let (wallet, sender, id) = target.open_wallet().await.map_err(mark_unresolved)?;
            let result = wallet.void_instruction(sender, id, target.wait.to_options()).await;
            if let Some(outcome) = result.as_ref().ok().filter(|outcome| outcome.status == PaymentState::Queued) {
                print_outcome(output, outcome);
                bail!(UnresolvedOutcome(anyhow!("the decision is final, but a trade also needs the other party's")));
            }
            report_cancellation(output, result.map(Cancellation::from_outcome).map_err(Into::into))
        }
    }
}

async fn post_hold(target: &TargetArguments, amount: &str, code: &str, output: Output) -> Result<()> {
    let (wallet, sender, id) = target.open_wallet().await?;
    let genesis = wallet.client().genesis();
    let (asset, amount) = parse_written_amount(genesis, code, amount).map_err(|error| Rejection(error.to_string()))?;
    ensure!(amount > 0, Rejection("--amount is 0; `instruction void` releases a hold".into()));
    match wallet.post_hold(sender, id, (asset.clone(), amount), target.wait.to_options()).await {
        Ok(outcome) if outcome.status != PaymentState::Final => {
            print_outcome(output, &outcome);
            let advice = format!(
                "`nilvara find {sender} --payment-id {id}` shows whether the hold is open, void or posted otherwise"
            );
            bail!(Rejection(format!("the post is {}; {advice}", outcome.describe_state())))
        }
        Ok(outcome) => {
            let (currency, mut result) = (genesis.get_currency(&asset), json!(outcome));
            (result["posted_amount"], result["asset"]) = (json!(amount.to_string()), json!(currency.code));
            let mut fields = list_outcome_fields(&PaymentOutcome { posted_amount: None, ..outcome });
            fields.push(("Posted", format_amount(genesis, &currency.code, amount)?));
            // The exit code must reflect the result even if standard output is closed.
            let _ = output.print_result(&result, &format_fields(&fields));
            Ok(())
        }
        result => report_outcome(output, result),
    }
}

fn list_page_fields(genesis: &Genesis, page: &InstructionPage) -> Result<Fields> {
    let mut fields = vec![("Account", page.address.to_string())];
    fields.extend(list_freshness_fields(&page.freshness));
    for position in &page.positions {
        let currency = genesis.get_currency(&genesis.parse_asset(&position.asset)?);
        let totals = [
            ("  Pay in", position.pay_in),
            ("  Outgoing", position.outgoing),
            ("  Incoming", position.incoming),
            ("  Available", position.available.into()),
            ("  Held", position.held.into()),
        ];
        fields.push(("Currency", position.asset.clone()));
        for (name, total) in totals {
            fields.push((name, currency.format_total(total.try_into().context("a total exceeds 127 bits")?)));
        }
        fields.extend(position.deadline_ms.map(|time_ms| ("  First deadline", format_time(time_ms))));
    }
    fields.push(("Open instructions", page.instruction_count.to_string()));
    for instruction in &page.instructions {
        let action = serde_json::to_value(instruction.action)?;
        let (action, id) = (action.as_str().unwrap_or_default(), instruction.payment_id);
        fields.push(("Instruction", format!("{action} {id} of {}", instruction.sender)));
        for leg in &instruction.legs {
            let amount = format_amount(genesis, &leg.asset, leg.amount)?;
            fields.push(("  Leg", format!("{amount} from {} to {}, {:?}", leg.sender, leg.recipient, leg.reference)));
        }
        fields
            .extend((instruction.not_before_ms > 0).then(|| ("  Not before", format_time(instruction.not_before_ms))));
        fields.push(("  Deadline", format_time(instruction.deadline_ms)));
        fields.extend(instruction.void_requested_by.map(|party| ("  Void requested by", party.to_string())));
    }
    fields.extend(page.next_number.map(|number| ("Next page", format!("--from-number {number}"))));
    Ok(fields)
}
