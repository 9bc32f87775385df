use nilvara_types::{Amount, Currency, MAX_DECIMALS};

fn create_currency(decimals: u8) -> Currency {
    Currency { code: "USD".into(), decimals }
}

#[test]
fn amounts_round_trip_exactly_at_every_precision() {
    for currency in (0..=MAX_DECIMALS).map(create_currency) {
        for amount in [0, 1, 10, 999, (1 << 53) + 1, Amount::MAX] {
            assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
        }
    }
}

#[test]
fn decimals_convert_into_minor_units() {
    let currency = create_currency(2);
    for (text, expected) in [("12", 1200), ("12.5", 1250), ("0.0100", 1), ("90071992547409.93", (1 << 53) + 1)] {
        assert_eq!(currency.parse_amount(text), Ok(expected));
    }
    assert_eq!(currency.format_amount(5), "0.05");
}

#[test]
fn malformed_inexact_and_oversized_amounts_name_their_cause() {
    let get_cause = |text| create_currency(2).parse_amount(text).unwrap_err().cause;
    for text in ["", ".", "1.", ".5", "-1", "+1", "1,000", "1e3", "1.2.3", "١"] {
        assert!(get_cause(text).contains("is not digits"), "{text:?}");
    }
    assert!(get_cause("0.001").contains("more than the 2 decimals of USD"));
    assert!(get_cause("184467440737095516.16").contains("exceeds the maximum of 184467440737095516.15"));
}
