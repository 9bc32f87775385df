//! What the reader of pain.001 accepts and refuses.

use std::io::{Read, repeat};

use jiff::tz::{TimeZone, offset};
use nilvara_iso20022::{
    AccountId, Decimal, is_xml,
    pain001::{CreditTransfer, Group, read_message},
};

const DOCUMENT: &str = r#"<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>M1</MsgId><NbOfTxs>2</NbOfTxs><CtrlSum>0.30</CtrlSum></GrpHdr>
<PmtInf><PmtInfId>P1</PmtInfId><PmtMtd>TRF</PmtMtd><NbOfTxs>02</NbOfTxs><CtrlSum>0.3</CtrlSum>
<ReqdExctnDt><Dt>2027-01-31</Dt></ReqdExctnDt><DbtrAcct><Id><IBAN>DE00</IBAN></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><EndToEndId>A-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">0.1</InstdAmt></Amt>
<CdtrAcct><Id><IBAN>FR00</IBAN></Id></CdtrAcct><RmtInf><Ustrd>März &amp; April</Ustrd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>A-2</EndToEndId></PmtId><Amt><InstdAmt Ccy="USD">0.2</InstdAmt></Amt>
<CdtrAgt><FinInstnId><BICFI>BANKUS33</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><Othr><Id>007</Id></Othr></Id></CdtrAcct>
<RmtInf><Strd><CdtrRefInf><Ref>RF18</Ref></CdtrRefInf><AddtlRmtInf>Order 5</AddtlRmtInf></Strd></RmtInf></CdtTrfTxInf>
</PmtInf></CstmrCdtTrfInitn></Document>"#;

fn read_transfers(input: impl Read) -> Result<Vec<(Group, CreditTransfer)>, String> {
    let mut transfers = Vec::new();
    let result = read_message(input, &TimeZone::fixed(offset(1)), |group, transfer| {
        transfers.push((group.clone(), transfer));
        Ok(())
    });
    result.map(|_| transfers).map_err(|error| format!("{error:#}"))
}

#[track_caller]
fn edit_document(old: &str, new: &str) -> String {
    assert!(DOCUMENT.contains(old), "{old}");
    DOCUMENT.replacen(old, new, 1)
}

#[track_caller]
fn assert_refused(input: impl Read, expected: &str) {
    let error = read_transfers(input).expect_err(expected);
    assert!(error.contains(expected) && error.len() < 300, "{error}");
}

#[test]
fn transfers_have_their_accounts_amounts_and_remittance() {
    let [(group, first), (_, second)] = &read_transfers(DOCUMENT.as_bytes()).unwrap()[..] else { panic!() };
    assert_eq!(group.debtor.id, Some(AccountId::Iban("DE00".into())));
    assert_eq!((&*first.end_to_end_id, &*first.currency, &*first.remittance), ("A-1", "EUR", "März & April"));
    assert_eq!((first.amount.to_minor_units(2), second.amount.to_minor_units(6)), (Some(10), Some(200_000)));
    assert_eq!(second.creditor.id.as_ref().unwrap().to_string(), "BANKUS33/007");
    assert_eq!(second.remittance, "RF18 Order 5");
}

#[test]
fn equivalent_documents_have_equal_transfers() {
    let encode_utf16 =
        |text: &str, to_bytes: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(to_bytes));
    let long_declaration = edit_document("UTF-8\"", &format!("ISO-8859-1\"{}standalone='yes'", " ".repeat(80)));
    let (declaration, body) = DOCUMENT.split_once('\n').unwrap();
    let prefixed = body.replace('<', "<p:").replace("<p:/", "</p:").replace("xmlns", "xmlns:p");
    let envelope = "<SplmtryData><Envlp><x:a xmlns:x='x'>text<x:b/></x:a></Envlp></SplmtryData></CdtTrfTxInf>";
    let texts = [
        format!("\u{feff}{DOCUMENT}"),
        format!("\n{body}\n<!-- end -->\n"),
        format!("{declaration}{prefixed}"),
        DOCUMENT.replace('>', ">\r\n\t"),
        edit_document("UTF-8", "utf-16"),
        edit_document("März &amp;", "M&#xe4;<!-- -->rz</Ustrd><Ustrd><![CDATA[&]]>\n"),
        edit_document("</CdtTrfTxInf>", envelope),
        edit_document(">0.1<", ">+.10000<"),
        edit_document("<Dt>2027-01-31</Dt>", "2027-01-31").replace(".09", ".03").replace("BICFI", "BIC"),
        edit_document("urn:iso:std:iso:20022:tech:xsd:pain.001.001.09", "http://example.org/pain.001.001.03.ch.02.xsd"),
    ];
    let encodings = [
        encode_utf16(&format!("\u{feff}{DOCUMENT}"), u16::to_le_bytes),
        encode_utf16(&format!("\u{feff}{body}"), u16::to_be_bytes),
        encode_utf16(&edit_document("UTF-8", "UTF-16"), u16::to_le_bytes),
        long_declaration.chars().map(|character| character as u8).collect(),
    ];
    let expected = read_transfers(DOCUMENT.as_bytes());
    for (index, bytes) in texts.map(String::into_bytes).into_iter().chain(encodings).enumerate() {
        assert!(is_xml(&bytes), "variant {index}");
        assert_eq!(read_transfers(&bytes[..]), expected, "variant {index}");
    }
    assert!(!is_xml(b"recipient,asset\n<a>,USD"));
}

#[test]
fn execution_time_uses_its_offset_or_else_the_time_zone() {
    for (date, expected) in [
        ("<Dt>2027-01-31</Dt>", "2027-01-30T23:00:00Z"),
        ("<Dt>2027-01-31Z</Dt>", "2027-01-31T00:00:00Z"),
        ("<Dt>2027-01-31-05:00</Dt>", "2027-01-31T05:00:00Z"),
        ("<DtTm>2027-01-31T10:30:00</DtTm>", "2027-01-31T09:30:00Z"),
        ("<DtTm>2027-01-31T10:30:00.5+09:00</DtTm>", "2027-01-31T01:30:00.5Z"),
    ] {
        let transfers = read_transfers(edit_document("<Dt>2027-01-31</Dt>", date).as_bytes()).unwrap();
        assert_eq!(transfers[0].0.execution_time.to_string(), expected);
    }
}

#[test]
fn invalid_documents_are_refused_with_their_cause() {
    let doctype = "<!DOCTYPE Document [<!ENTITY a SYSTEM 'payments.txt'>]><Document";
    for (old, new, expected) in [
        (">2<", ">3<", "GrpHdr: NbOfTxs is 3, but the number of transactions is 2"),
        (">02<", ">1<", "PmtInf \"P1\": NbOfTxs is 1, but"),
        (">0.30<", ">0.30000000000000004<", "GrpHdr: CtrlSum is 0.30000000000000004, but the amounts add up to 0.3"),
        (">0.3<", ">3<", "PmtInf \"P1\": CtrlSum is 3, but"),
        (">0.3<", "><", "CtrlSum is \"\""),
        ("<NbOfTxs>2</NbOfTxs>", "", "GrpHdr has no NbOfTxs"),
        (">0.1<", ">0,1<", "line 7: InstdAmt is \"0,1\": expected digits"),
        (">0.1<", ">-0.1<", "expected digits"),
        (">0.1<", ">1e-1<", "expected digits"),
        (">0.1<", ">0.<b/>1<", "expected an element, but found the text"),
        (" Ccy=\"EUR\"", "", "no attribute Ccy"),
        (" Ccy=\"EUR\"", " Ccy=\"EUR\" Ccy=\"USD\"", "malformed XML"),
        ("</Amt>", "</Amt><Amt/>", "more than one Amt"),
        ("</Amt>", "<EqvtAmt/></Amt>", "EqvtAmt in Amt is not supported"),
        ("</Amt>", "</Amt><InstrForDbtrAgt>hold</InstrForDbtrAgt>", "InstrForDbtrAgt in CdtTrfTxInf is not supported"),
        ("</Amt>", "</Amt><RmtInf xmlns='other'/>", "RmtInf has the namespace"),
        ("</Amt>", "</amt>", "malformed XML"),
        ("</PmtInf>", "<CtrlSum>1</CtrlSum></PmtInf>", "found CtrlSum, expected CdtTrfTxInf"),
        ("TRF", "CHK", "PmtMtd is \"CHK\""),
        ("A-1", "", "EndToEndId \"\" has 0 characters"),
        ("A-1", &"A".repeat(36), "has 36 characters"),
        ("A-1", "&a;", "the entity &a; is undefined"),
        ("2027-01-31", "31.01.2027", "expected a date"),
        ("2027-01-31", "2027-02-30", "expected a date"),
        ("pain.001.001.09", "pain.008.001.02", "expected pain.001.001.03 to pain.001.001.13"),
        ("pain.001.001.09", "pain.001.001.14", "expected pain.001.001.03 to"),
        ("UTF-8", "EBCDIC", "unknown encoding"),
        ("<Document", doctype, "DTDs and entity definitions are not allowed"),
        ("</Document>", &format!("</Document>{DOCUMENT}"), "more than one message"),
        ("</Document>", "</Document>text", "found the text"),
    ] {
        assert_refused(edit_document(old, new).as_bytes(), expected);
    }
    assert_refused(&Vec::from_iter(DOCUMENT.chars().map(|character| character as u8))[..], "not valid UTF-8");
}

#[test]
fn every_truncation_is_refused() {
    for length in 0..DOCUMENT.len() {
        assert!(read_transfers(&DOCUMENT.as_bytes()[..length]).is_err(), "{length} bytes");
    }
}

#[test]
fn endless_input_is_refused() {
    let (start, _) = DOCUMENT.split_once("A-1").unwrap();
    for opening in ["", "<!--", "<![CDATA[", "<a b='"] {
        assert_refused(start.as_bytes().chain(opening.as_bytes()).chain(repeat(b'x')), "exceeds the limit of 1048576");
    }
    assert_refused(repeat(b' '), "exceeds the limit of 1048576");
    assert_refused(format!("{start}{}", "<a/>".repeat(300_000)).as_bytes(), "exceeds the limit of 1048576");
    assert_refused(format!("{start}{}", "<a>".repeat(100_000)).as_bytes(), "deeper than 32 levels");
}

#[test]
fn decimals_never_round() {
    let convert = |text: &str, decimals| text.parse::<Decimal>().ok()?.to_minor_units(decimals);
    assert_eq!(convert("184467440737095516.15", 2), Some(u64::MAX));
    assert_eq!((convert("5.", 0), convert("0.000000000000000001", 18)), (Some(5), Some(1)));
    for text in ["184467440737095516.16", "1.005", ".", "", &"9".repeat(40)] {
        assert_eq!(convert(text, 2), None, "{text}");
    }
}
