use std::{fmt::Debug, fs, path::Path, str::FromStr};

use nilvara_api::Cursor;
use nilvara_backoffice::PaymentFile;
use nilvara_client::{Offer, PlainOffer, Receipt, TrustAnchor, VersionedFile};
use nilvara_config::*;
use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_types::{Hash, PublicKey, SecretKey, TransactionId};
use serde_json::Value;

use crate::{engine::start_engine, read_genesis_vector, read_vector};

fn fuzz_text_form<T: FromStr<Err: Debug> + ToString + PartialEq + Debug>(sample: String) {
    fuzz_decoder(std::any::type_name::<T>(), Format::Text, &[sample], |bytes| {
        let parsed = String::from_utf8_lossy(bytes).parse::<T>();
        parsed.map(|value| assert_eq!(value.to_string().parse::<T>().unwrap(), value)).is_ok()
    });
}

fn fuzz_file(name: &str, format: Format, samples: &[impl AsRef<[u8]>], read_file: impl Fn(&Path) -> bool) {
    fuzz_decoder(name, format, samples, |bytes| {
        let mut file = tempfile::NamedTempFile::new().unwrap();
        std::io::Write::write_all(&mut file, bytes).unwrap();
        read_file(file.path())
    });
}

fn capture_file(write_file: impl FnOnce(&Path) -> Result<(), FileError>) -> Vec<u8> {
    let directory = tempfile::tempdir().unwrap();
    write_file(&directory.path().join("file")).unwrap();
    fs::read(directory.path().join("file")).unwrap()
}

#[test]
fn parsed_identifiers_and_amounts_survive_a_round_trip() {
    fuzz_text_form::<PublicKey>(read_vector("/address"));
    fuzz_text_form::<Hash>(read_vector("/network_id"));
    fuzz_text_form::<TransactionId>(read_vector("/transactions/0/id"));
    fuzz_text_form::<Cursor>("120-7".into());
    let genesis = read_genesis_vector();
    fuzz_decoder("amount", Format::Text, &["1,234,567.89", "12.5", "184467440737095516.15"], |bytes| {
        let (text, currency) = (String::from_utf8_lossy(bytes), &genesis.currencies[1]);
        let written_amount = parse_written_amount(&genesis, &currency.code, &text).ok().map(|(_, amount)| amount);
        let list_digits = |text: &str| text.matches(|digit: char| digit.is_ascii_digit()).collect::<String>();
        for amount in written_amount.into_iter().chain(currency.parse_amount(&text)) {
            assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
            assert_eq!(amount.to_string().trim_matches('0'), list_digits(&text).trim_matches('0'));
        }
        written_amount.is_some()
    });
}

#[test]
fn mutated_csv_files_cause_no_panic() {
    let (genesis, address): (_, String) = (read_genesis_vector(), read_vector("/address"));
    let text = format!(
        "address,recipient,asset,amount,reference,weight\n\
         {address},{address},USD,12.50,\"a, \"\"b\"\"\",3\r\n{address},{address},EUR,7,=1+1,1\n"
    );
    let exported_text = format!("\u{feff}Payments\n\n{}", text.replace(',', ";"));
    let samples =
        [exported_text.encode_utf16().flat_map(u16::to_le_bytes).collect(), exported_text.into_bytes(), text.into()];
    fuzz_file("founders table", Format::Text, &samples, |path| read_founders_table(path, Default::default()).is_ok());
    fuzz_file("balances table", Format::Text, &samples, |path| {
        read_balances_table(path, Default::default(), &genesis).is_ok()
    });
    fuzz_file("payment table", Format::Text, &samples, |path| {
        PaymentFile::read(path, &Default::default(), &genesis).is_ok()
    });
}

#[test]
fn mutated_node_files_cause_no_panic() {
    fuzz_file("genesis", Format::Json, &[read_vector::<Value>("/genesis").to_string()], |path| {
        read_genesis(path)
            .is_ok_and(|genesis| nilvara_risk::check_genesis(&genesis).is_ok() && start_engine(genesis, None))
    });
    let sample = capture_file(|path| NodeConfig::default().write(path));
    fuzz_file("configuration", Format::Text, &[sample], |path| NodeConfig::read(path).is_ok());
    let key = SecretKey::derive_insecure("fuzz", 0);
    fuzz_file("key", Format::Json, &[capture_file(|path| write_key_file(path, &key))], |path| {
        read_key_file(path).map(|parsed| assert_eq!(parsed.public_key(), key.public_key())).is_ok()
    });
}

#[test]
fn only_unchanged_receipts_and_offers_verify() {
    let (genesis, receipt, offer): (_, Receipt, PlainOffer) =
        (read_genesis_vector(), read_vector("/receipts/0"), read_vector("/offer"));
    let anchor = TrustAnchor::from_genesis(genesis.clone());
    fuzz_decoder("receipt", Format::Json, &[receipt.to_json()], |bytes| {
        Receipt::from_json(bytes).map(|parsed| assert_eq!(parsed.verify(&anchor).is_ok(), parsed == receipt)).is_ok()
    });
    fuzz_decoder("offer", Format::Json, &[offer.to_json()], |bytes| {
        let check_terms = |body| assert_eq!(body, offer.verify(&genesis).unwrap());
        PlainOffer::from_json(bytes).map(|parsed| parsed.verify(&genesis).map(check_terms).ok()).is_ok()
    });
    let offer: Offer = read_vector("/offer_v2");
    fuzz_decoder("offer of version 2", Format::Json, &[offer.to_json()], |bytes| {
        let check_terms = |batch| assert_eq!(batch, offer.verify(&genesis).unwrap());
        Offer::from_json(bytes).map(|parsed| parsed.verify(&genesis).map(check_terms).ok()).is_ok()
    });
    fuzz_decoder("checkpoint", Format::Json, &[anchor.to_json()], |bytes| {
        TrustAnchor::from_json(bytes).map(|parsed| receipt.verify(&parsed).ok()).is_ok()
    });
}
