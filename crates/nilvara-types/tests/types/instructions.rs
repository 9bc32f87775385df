//! The formats of instructions and of their resolutions.

use nilvara_types::*;

fn derive_address(index: u64) -> PublicKey {
    SecretKey::derive_insecure("instructions", index).address()
}

fn create_hold(asset: Asset, not_before_ms: u64) -> Instruction {
    let transfer = Transfer { recipient: derive_address(1), asset, amount: 5, reference: String::new() };
    Instruction { not_before_ms, terms: Terms::Hold(transfer) }
}

/// Has the greatest length of all.
fn create_trade() -> Instruction {
    let asset = Asset::from(IssuedCurrency::new("USD", derive_address(2)).unwrap());
    let (maker_asset, taker, reference) = (asset.clone(), derive_address(1), "r".repeat(MAX_REFERENCE_BYTES));
    let trade = Trade { maker_asset, maker_amount: 1, taker, taker_asset: asset, taker_amount: 2, reference };
    Instruction { not_before_ms: 9, terms: Terms::Trade(trade) }
}

fn resolve_trade(number: u8) -> Payment {
    let resolution =
        Resolution { number: number.into(), instruction: create_trade(), result: InstructionResult::Posted(1) };
    Payment::new(PaymentId([number; 16]), Some(9), Action::Resolve(resolution.into()))
}

fn create_batch(payments: Vec<Payment>) -> Batch {
    Batch::from_resolutions(derive_address(0), 8, payments)
}

#[test]
fn each_format_rule_refuses_its_violation() {
    let queue_instruction = |deadline_ms, instruction: Instruction| {
        Payment::new(PaymentId([9; 16]), deadline_ms, Action::Queue(instruction.into()))
    };
    let (hold, own_currency) =
        (queue_instruction(Some(1), create_hold(1.into(), 0)), IssuedCurrency::new("USD", derive_address(0)).unwrap());
    assert_eq!(create_batch(vec![hold.clone()]).check_format(), Ok(()));
    for (payments, expected) in [
        (vec![queue_instruction(None, create_hold(1.into(), 0))], TransactionFormatError::InstructionDeadline(0)),
        (vec![queue_instruction(Some(1), create_hold(1.into(), 2))], TransactionFormatError::InstructionDeadline(2)),
        (vec![queue_instruction(Some(1), create_hold(1.into(), 1))], TransactionFormatError::HoldStart(1)),
        (vec![queue_instruction(Some(1), create_hold(Asset::NATIVE, 0))], TransactionFormatError::HoldAsset),
        (vec![queue_instruction(Some(1), create_hold(own_currency.into(), 0))], TransactionFormatError::HoldAsset),
        (
            vec![Payment { secondary_id: Some(hold.id), ..hold.clone() }],
            TransactionFormatError::RepeatedPaymentId(hold.id),
        ),
        (vec![queue_instruction(Some(9), create_trade())], TransactionFormatError::ExchangeFeePayer(derive_address(1))),
        (
            vec![Payment { acceptance_deadline_ms: Some(1), ..hold.clone() }],
            TransactionFormatError::AcceptanceDeadline(1),
        ),
        (
            vec![Payment { acceptance_deadline_ms: Some(10), ..queue_instruction(Some(9), create_trade()) }],
            TransactionFormatError::AcceptanceDeadline(10),
        ),
        (vec![Payment { acceptance_deadline_ms: Some(1), ..resolve_trade(1) }], TransactionFormatError::Resolution),
        (vec![hold.clone(), resolve_trade(1)], TransactionFormatError::Resolution),
        (vec![resolve_trade(1), hold], TransactionFormatError::Resolution),
        (vec![resolve_trade(2), resolve_trade(1)], TransactionFormatError::Resolution),
    ] {
        assert_eq!(create_batch(payments).check_format(), Err(expected));
    }
    let (network_id, key) = (borsh::from_slice(&[0; 32]).unwrap(), SecretKey::derive_insecure("instructions", 0));
    assert_eq!(create_batch(vec![resolve_trade(1)]).sign(&network_id, &key), Err(TransactionFormatError::Resolution));
}

/// A relay could otherwise make the payload of a valid block fail.
#[test]
fn both_forms_of_a_resolution_share_a_witness_hash_that_covers_every_bit() {
    let full = Transaction::from_batch(create_batch(vec![resolve_trade(1), resolve_trade(6)]).into()).unwrap();
    let outline = full.to_outline();
    assert_eq!((outline.witness_hash(), outline.id()), (full.witness_hash(), full.id()));
    assert_eq!([full.is_outline(), outline.is_outline()], [false, true]);
    for bytes in [&full, &outline].map(encode) {
        for bit_index in 0..8 * bytes.len() {
            let mut altered = bytes.clone();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            let decoded = borsh::from_slice::<Transaction>(&altered);
            assert!(!decoded.is_ok_and(|decoded| decoded.witness_hash() == full.witness_hash()), "bit {bit_index}");
        }
    }
    assert_eq!((MAX_SET_LENGTH * encode(&resolve_trade(1)).len()) as u64, MAX_EXPANSION_BYTES);
}
