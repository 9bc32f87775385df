//! Describes a draft from its signed bytes alone, so that a signer sees exactly what it approves.

use anyhow::{Context, Result};
use nilvara_api::list_legs;
use nilvara_client::{Draft, DraftKind};
use nilvara_types::{Amount, Asset, ExchangeTerms, Genesis, Operation};
use serde_json::json;

use crate::output::{Output, format_fields};

type Fields = Vec<(&'static str, String)>;

pub fn print_draft(output: Output, draft: &Draft) -> Result<()> {
    let (genesis, body, signers) = (draft.genesis(), draft.body(), draft.verify_signers()?);
    let (network_id, id, threshold) = (genesis.compute_network_id(), body.compute_id(), draft.policy().threshold);
    let mut fields = vec![
        ("Network", format!("{} ({network_id})", genesis.name.escape_debug())),
        ("Account", draft.get_account().to_string()),
    ];
    // A maker signs only the terms.
    let expiry_height = body.find_exchange().map_or(body.expiry_height, |exchange| exchange.terms.expiry_height);
    let transfers: Vec<_> = list_legs(body).map(|leg| leg.to_view(genesis)).collect();
    let mut result = json!({
        "kind": draft.kind(), "network_id": network_id, "account": draft.get_account(), "id": id,
        "transfers": transfers, "fee": body.fee.to_string(), "expiry_height": expiry_height.to_string(),
        "signers": signers, "threshold": threshold,
    });
    for operation in &body.operations {
        match operation {
            Operation::Transfer(transfer) => fields.extend([
                ("Transfers", format_funds(genesis, &transfer.asset, transfer.amount)?),
                ("  To", transfer.recipient.to_string()),
                ("  Reference", format!("{:?}", transfer.reference)),
            ]),
            Operation::Exchange(exchange) => {
                let action = if draft.kind() == DraftKind::Offer { "Offers" } else { "Accepts" };
                fields.extend(list_terms_fields(genesis, action, &exchange.terms)?);
            }
            Operation::Noop => {
                fields.push(("Cancels", format!("any transaction whose id starts with {:.48}", id.to_string())))
            }
            Operation::WithdrawOffer(terms) => {
                fields.extend(list_terms_fields(genesis, "Withdraws", terms)?);
                result["withdrawn_offer"] = json!({ "taker": terms.taker, "reference": terms.reference });
            }
            Operation::Guard(guard) => fields
                .push(("Guard", format!("rejected after a conflicting payment above height {}", guard.read_height))),
            Operation::SetPolicy(policy) => {
                fields.push(("Gives control to", format!("any {} of these keys", policy.threshold)));
                fields.extend(policy.keys.iter().map(|key| ("  Key", key.to_string())));
                result["new_policy"] = json!(policy);
            }
        }
    }
    fields.extend([
        ("Fee", format_funds(genesis, &Asset::NATIVE, body.fee)?),
        ("Expiry height", expiry_height.to_string()),
        ("Transaction", id.to_string()),
        ("Signatures", format!("{} of {threshold}", signers.len())),
    ]);
    fields.extend(signers.iter().map(|key| ("  Signed by", key.to_string())));
    output.print_result(&result, &format_fields(&fields))
}

fn list_terms_fields(genesis: &Genesis, action: &'static str, terms: &ExchangeTerms) -> Result<Fields> {
    let format_leg =
        |party, asset, amount| anyhow::Ok(format!("{party} pays {}", format_funds(genesis, asset, amount)?));
    Ok(vec![
        (action, format!("an exchange with the reference {:?}", terms.reference)),
        ("  Maker", format_leg(terms.maker, &terms.maker_asset, terms.maker_amount)?),
        ("  Taker", format_leg(terms.taker, &terms.taker_asset, terms.taker_amount)?),
    ])
}

fn format_funds(genesis: &Genesis, asset: &Asset, amount: Amount) -> Result<String> {
    let currency = genesis.find_currency(asset).context("the draft names an asset that its genesis does not define")?;
    Ok(format!("{} {}", currency.format_amount(amount), currency.code.escape_debug()))
}
