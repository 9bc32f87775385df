//! Reads the draft of a payment file, and describes it from its signed bytes alone.

use std::{
    collections::{BTreeMap, HashSet},
    fs::File,
    io::{BufRead, BufReader, BufWriter, Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use nilvara_backoffice::{FileDraft, FileDraftKind, find_draft_transfer};
use nilvara_client::VersionedFile;
use nilvara_types::{Asset, PAYMENT_WINDOW_HEIGHTS, Payment, Transfer};
use serde_json::json;

use crate::{
    files::read_versioned_file,
    output::{Output, format_fields, format_time},
};

pub fn is_file_draft(path: &Path) -> bool {
    #[derive(serde::Deserialize)]
    struct Header {
        kind: FileDraftKind,
    }
    let read_header = || -> Result<Header> {
        let (mut reader, mark) =
            (BufReader::new(File::open(path)?.take(FileDraft::MAX_BYTES as u64)), "\u{feff}".as_bytes());
        if reader.fill_buf()?.starts_with(mark) {
            reader.consume(mark.len());
        }
        Ok(serde_json::from_reader(reader)?)
    };
    path.is_file() && read_header().is_ok_and(|header| header.kind == FileDraftKind::PaymentFile)
}

/// `paths` are one or more copies with different signatures.
pub fn read_file_draft(paths: &[PathBuf]) -> Result<FileDraft> {
    let mut draft: FileDraft = read_versioned_file(&paths[0])?;
    for path in &paths[1..] {
        draft.merge_signatures(read_versioned_file(path)?).with_context(|| path.display().to_string())?;
    }
    Ok(draft)
}

fn list_transfers(draft: &FileDraft) -> impl Iterator<Item = (&Payment, &Transfer, Option<u64>)> + Clone {
    draft
        .list_payments()
        .filter_map(|payment| find_draft_transfer(payment).map(|(transfer, start_ms)| (payment, transfer, start_ms)))
}

/// Prints the totals. With `lists_rows`, each payment precedes them on a line of its own.
pub fn print_file_draft(output: Output, draft: &FileDraft, lists_rows: bool) -> Result<()> {
    let (signers, genesis, first) = (draft.verify_signers()?, draft.genesis(), draft.get_first_batch()?);
    if lists_rows {
        print_rows(output, draft)?;
    }
    let format_funds = |asset: &Asset, amount: i128| {
        let currency = genesis.get_currency(asset);
        format!("{} {}", currency.format_total(amount), currency.code.escape_debug())
    };
    let (transfers, mut totals) = (list_transfers(draft), BTreeMap::<_, (i128, &Transfer)>::new());
    for (_, transfer, _) in transfers.clone() {
        let (total, largest) = totals.entry(&transfer.asset).or_insert((0, transfer));
        *total += i128::from(transfer.amount);
        *largest = if transfer.amount > largest.amount { transfer } else { largest };
    }
    let (network_id, digest, threshold) =
        (genesis.compute_network_id(), draft.compute_digest(), draft.policy().threshold);
    let recipient_count = HashSet::<_>::from_iter(transfers.clone().map(|(_, transfer, _)| transfer.recipient)).len();
    let (payment_count, queued_count) =
        (transfers.clone().count(), transfers.filter(|(.., start_ms)| start_ms.is_some()).count());
    let deadline_ms = draft.find_last_deadline_ms();
    let fee: i128 = draft.list_batches().map(|batch| i128::from(batch.fee)).sum();
    let last_height = (!first.is_long_lived).then(|| first.get_last_window_height());
    let mut fields = vec![
        ("Network", format!("{} ({network_id})", genesis.name.escape_debug())),
        ("Account", first.sender.to_string()),
        ("Payments", format!("{payment_count} to {recipient_count} recipients; `draft show --rows` lists them")),
    ];
    fields.extend((queued_count > 0).then(|| ("  Queued", format!("{queued_count}, for later dates"))));
    for (asset, (total, largest)) in &totals {
        fields.push(("Total", format_funds(asset, *total)));
        fields.push(("  Largest", format!("{} to {}", format_funds(asset, largest.amount.into()), largest.recipient)));
    }
    fields.extend([("Checked height", first.checked_height.to_string()), ("Deadline", format_time(deadline_ms))]);
    fields.extend(
        last_height.map(|height| ("Last height", format!("{height}, {PAYMENT_WINDOW_HEIGHTS} after its preparation"))),
    );
    fields.extend([
        ("Maximum fee", format_funds(&Asset::NATIVE, fee)),
        ("Digest", digest.to_string()),
        ("Signatures", format!("{} of {threshold}", signers.len())),
    ]);
    fields.extend(signers.iter().map(|key| ("  Signed by", key.to_string())));
    let totals = BTreeMap::from_iter(
        totals.iter().map(|(asset, (total, _))| (genesis.get_currency(asset).code.clone(), total.to_string())),
    );
    let result = json!({
        "kind": FileDraftKind::PaymentFile, "network_id": network_id, "account": first.sender, "digest": digest,
        "payment_count": payment_count, "queued_count": queued_count, "recipient_count": recipient_count, "totals": totals,
        "checked_height": first.checked_height, "last_height": last_height, "deadline_ms": deadline_ms,
        "fee": fee.to_string(), "signers": signers, "threshold": threshold,
    });
    output.print_result(&result, &format_fields(&fields))
}

fn print_rows(output: Output, draft: &FileDraft) -> Result<()> {
    let mut lines = BufWriter::new(std::io::stdout().lock());
    for (Payment { id, deadline_ms, .. }, Transfer { recipient, asset, amount, reference }, start_ms) in
        list_transfers(draft)
    {
        let currency = draft.genesis().get_currency(asset);
        if output.json {
            let row = json!({
                "payment_id": id, "recipient": recipient, "asset": currency.code, "amount": amount.to_string(),
                "reference": reference, "not_before_ms": start_ms, "deadline_ms": deadline_ms,
            });
            writeln!(lines, "{row}")?;
        } else {
            let period = start_ms.zip(*deadline_ms).map(|times_ms| <[_; 2]>::from(times_ms).map(format_time));
            let start = period.map(|[start, end]| format!(" from {start} until {end}")).unwrap_or_default();
            let (amount, code) = (currency.format_amount(*amount), currency.code.escape_debug());
            writeln!(lines, "{id} {recipient} {amount} {code} {reference:?}{start}")?;
        }
    }
    Ok(lines.flush()?)
}
