//! Describes a draft from its signed bytes alone, so that a signer sees exactly what it approves.

use anyhow::{Context, Result};
use nilvara_api::ActionKind;
use nilvara_client::{Draft, DraftBody, DraftKind};
use nilvara_types::{
    Action, Amount, Asset, Batch, Genesis, Operation, PublicKey, Retention, SigningPolicy, Terms, Trade,
    TransactionBody, Transfer,
};
use serde_json::{Value, json};

use crate::output::{Fields, Output, format_fields, format_time};

struct Description<'a> {
    genesis: &'a Genesis,
    fields: Fields,
    result: Value,
}

pub fn print_draft(output: Output, draft: &Draft) -> Result<()> {
    let (genesis, body, signers) = (draft.genesis(), draft.body(), draft.verify_signers()?);
    let (network_id, id, threshold) = (genesis.compute_network_id(), body.compute_id(), draft.policy().threshold);
    let fields = vec![
        ("Network", format!("{} ({network_id})", genesis.name.escape_debug())),
        ("Account", draft.get_account().to_string()),
    ];
    let transfers: Vec<_> = body.list_legs().into_iter().map(|leg| leg.to_view(genesis)).collect();
    let result = json!({
        "kind": draft.kind(), "network_id": network_id, "account": draft.get_account(), "id": id,
        "transfers": transfers, "fee": body.get_fee().to_string(), "signers": signers, "threshold": threshold,
    });
    let mut description = Description { genesis, fields, result };
    match body {
        DraftBody::Plain(body) => description.add_plain_body(&body.0)?,
        DraftBody::Batch(batch) => description.add_batch(draft.kind(), &batch.0)?,
    }
    let Description { mut fields, result, .. } = description;
    fields.extend([
        ("Maximum fee", format_funds(genesis, &Asset::NATIVE, body.get_fee())?),
        ("Transaction", id.to_string()),
        ("Signatures", format!("{} of {threshold}", signers.len())),
    ]);
    fields.extend(signers.iter().map(|key| ("  Signed by", key.to_string())));
    output.print_result(&result, &format_fields(&fields))
}

impl Description<'_> {
    fn add_plain_body(&mut self, body: &TransactionBody) -> Result<()> {
        for operation in &body.operations {
            let (action, terms) = match operation {
                Operation::Exchange(exchange) => ("Accepts", &exchange.terms),
                Operation::WithdrawOffer(terms) => ("Withdraws", &**terms),
                Operation::Transfer(transfer) => {
                    self.add_transfer(transfer)?;
                    continue;
                }
                Operation::SetPolicy(policy) => {
                    self.add_policy(policy);
                    continue;
                }
                Operation::Noop => {
                    let id = body.compute_id().to_string();
                    self.fields.push(("Cancels", format!("any transaction whose id starts with {id:.48}")));
                    continue;
                }
                Operation::Guard(_) => {
                    self.fields.push(("Guard", "of an earlier release; the draft can no longer settle".into()));
                    continue;
                }
            };
            let maker = (terms.maker, &terms.maker_asset, terms.maker_amount);
            self.add_exchange(action, &terms.reference, maker, (terms.taker, &terms.taker_asset, terms.taker_amount))?;
        }
        self.fields.push((
            "Slot",
            format!("lane {}, sequence {}, which no other transaction can then use", body.lane, body.sequence),
        ));
        (self.result["lane"], self.result["sequence"]) = (json!(body.lane), json!(body.sequence));
        self.fields.extend(body.find_policy_height().map(|height| ("Checked height", height.to_string())));
        self.fields.push(match body.find_deadline_ms() {
            Some(time_ms) => (
                "Deadline",
                format!("{}, if the network has block version 5, which `draft check` confirms", format_time(time_ms)),
            ),
            None => ("Expiry height", body.expiry_height.to_string()),
        });
        self.result["deadline_ms"] = json!(body.find_deadline_ms());
        self.result["checked_height"] = json!(body.find_policy_height());
        self.result["expiry_height"] = json!(body.expiry_height.to_string());
        Ok(())
    }

    fn add_batch(&mut self, kind: DraftKind, batch: &Batch) -> Result<()> {
        let payment = &batch.payments[0];
        match &payment.action {
            Action::Transfer(transfer) => self.add_transfer(transfer)?,
            Action::Exchange(trade) => self.add_offer(kind, batch.sender, trade)?,
            Action::Queue(instruction) => {
                let (start, time_ms) = (format_time(instruction.not_before_ms), instruction.not_before_ms);
                let field = match &instruction.terms {
                    Terms::Trade(trade) => {
                        self.add_offer(kind, batch.sender, trade).map(|()| ("Trade", describe_trade(time_ms)))
                    }
                    Terms::Transfer(transfer) => self
                        .add_transfer(transfer)
                        .map(|()| ("Queued", format!("settles once it is funded, from {start} on"))),
                    Terms::Hold(transfer) => self
                        .add_transfer(transfer)
                        .map(|()| ("Hold", "locks the amount, which the recipient can take".into())),
                };
                self.fields.push(field?);
                self.result["not_before_ms"] = json!(time_ms);
            }
            Action::Decide(decision) => {
                let target = format!("instruction {} of {}", decision.payment_id, decision.sender);
                self.fields.push(match decision.posted_amount {
                    0 => ("Voids", format!("{target}; a trade also needs the other party's consent")),
                    amount => ("Posts", format!("{amount} minor units of {target}")),
                });
                self.result["decision"] = json!({
                    "sender": decision.sender, "payment_id": decision.payment_id, "posted_amount": decision.posted_amount.to_string(),
                });
            }
            Action::SetPolicy(policy) => self.add_policy(policy),
            Action::Cancel => self.fields.push(("Cancels", "the payment or offer with the id below".into())),
            Action::Close => self.fields.push(("Closes", "the open attempts with the id below".into())),
            Action::Retain(retention) => {
                let Retention { account, id, duration_seconds } = retention;
                self.fields.push(("Retains", format!("payment {id} of {account} for {duration_seconds} s")))
            }
            Action::Resolve(_) | Action::Outline(_) => anyhow::bail!("the draft has a resolution, which nobody signs"),
        }
        self.fields.push(("Payment", payment.id.to_string()));
        self.fields.push(("Checked height", batch.checked_height.to_string()));
        self.fields.extend(payment.deadline_ms.map(|time_ms| ("Deadline", format_time(time_ms))));
        if let Some(time_ms) = payment.acceptance_deadline_ms {
            self.fields.push(("Accept by", format_time(time_ms)));
            self.result["acceptance_deadline_ms"] = json!(time_ms);
        }
        if !batch.is_long_lived {
            self.fields.push(("Last height", batch.get_last_window_height().to_string()));
            self.result["last_height"] = json!(batch.get_last_window_height());
        }
        self.result["action"] = json!(ActionKind::from(&payment.action));
        self.result["payment_id"] = json!(payment.id);
        self.result["checked_height"] = json!(batch.checked_height);
        self.result["deadline_ms"] = json!(payment.deadline_ms);
        Ok(())
    }

    fn add_transfer(&mut self, transfer: &Transfer) -> Result<()> {
        self.fields.extend([
            ("Transfers", format_funds(self.genesis, &transfer.asset, transfer.amount)?),
            ("  To", transfer.recipient.to_string()),
            ("  Reference", format!("{:?}", transfer.reference)),
        ]);
        Ok(())
    }

    fn add_offer(&mut self, kind: DraftKind, maker: PublicKey, trade: &Trade) -> Result<()> {
        self.add_exchange(
            if kind == DraftKind::Offer { "Offers" } else { "Accepts" },
            &trade.reference,
            (maker, &trade.maker_asset, trade.maker_amount),
            (trade.taker, &trade.taker_asset, trade.taker_amount),
        )
    }

    fn add_policy(&mut self, policy: &SigningPolicy) {
        self.fields.push(("Gives control to", format!("any {} of these keys", policy.threshold)));
        self.fields.extend(policy.keys.iter().map(|key| ("  Key", key.to_string())));
        self.result["new_policy"] = json!(policy);
    }

    fn add_exchange(
        &mut self,
        action: &'static str,
        reference: &str,
        maker: (PublicKey, &Asset, Amount),
        taker: (PublicKey, &Asset, Amount),
    ) -> Result<()> {
        self.fields.push((action, format!("an exchange with the reference {reference:?}")));
        for (name, (party, asset, amount)) in [("  Maker", maker), ("  Taker", taker)] {
            self.fields.push((name, format!("{party} pays {}", format_funds(self.genesis, asset, amount)?)));
        }
        Ok(())
    }
}

pub fn describe_trade(not_before_ms: u64) -> String {
    let start = if not_before_ms > 0 { format!(", from {} on", format_time(not_before_ms)) } else { String::new() };
    format!("BINDING until its deadline unless both parties void it; settles once it is funded{start}")
}

fn format_funds(genesis: &Genesis, asset: &Asset, amount: Amount) -> Result<String> {
    let currency = genesis.find_currency(asset).context("the draft names an asset that its genesis does not define")?;
    Ok(format!("{} {}", currency.format_amount(amount), currency.code.escape_debug()))
}
