use super::*;

const RATE_CHANGE: ParameterChange = ParameterChange {
    reference_hash_rate: Some(HashRate(7)),
    block_version: None,
    operation_fee: None,
    votes_per_block: None,
    block_interval_ms: None,
    target_rate: None,
};

/// Returns the first block of epoch 1 of three equal founders, whose table the short window keeps.
fn create_tip() -> Tip {
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 2, window_epochs: 1, ..Profile::K51.to_parameters() };
    let founders = (0..3).map(|index| Signer { key: create_key(index), weight: 1 }).collect();
    let genesis = Genesis::new("test", 0, parameters, &[], founders, &[]);
    Tip { block: genesis.build_block(), state: ChainState::from_genesis(&genesis), genesis }.extend_chain(0, 3)
}

fn create_operation(sequence: u64, change: ParameterChange, last_epochs: &[u64]) -> ChainOperation {
    let approvals =
        last_epochs.iter().map(|&last_epoch| ParameterApproval { last_epoch, signature: Signature([0; 64]) });
    ChainOperation::Parameters(ParameterCertificate {
        proposal: ParameterProposal { sequence, change },
        approvals: (0..).zip(approvals).collect(),
    })
}

fn add_block(tip: &Tip, operations: Vec<ChainOperation>) -> Result<Tip, BlockError> {
    let body = BlockBody { operations, ..tip.assemble_child(0, &[]).body().clone() };
    tip.apply_block(tip.sign_draft(&BlockDraft::from_body(&tip.genesis, &tip.state, body)?))
}

#[test]
fn a_proposal_is_recorded_once_with_the_current_approvals_of_a_quorum() {
    let (tip, operation) = (create_tip(), create_operation(0, RATE_CHANGE, &[1, 1, 9]));
    for (operations, expected) in [
        (vec![create_operation(0, RATE_CHANGE, &[1, 1])], BlockError::ApprovalWeight { weight: 2, required_weight: 2 }),
        (vec![create_operation(0, RATE_CHANGE, &[1, 0, 1])], BlockError::ExpiredApproval),
        (vec![create_operation(1, RATE_CHANGE, &[1; 3])], BlockError::ProposalSequence { actual: 1, expected: 0 }),
        (vec![operation.clone(); 2], BlockError::DuplicateProposal),
        (
            vec![create_operation(0, ParameterChange { block_version: Some(3), ..Default::default() }, &[1; 3])],
            BlockError::ProposedVersion(3),
        ),
        (
            vec![create_operation(0, ParameterChange { votes_per_block: Some(0), ..Default::default() }, &[1; 3])],
            BlockError::ProposedVoteRate,
        ),
        (
            vec![create_operation(0, ParameterChange { block_interval_ms: Some(0), ..Default::default() }, &[1; 3])],
            BlockError::ProposedVoteRate,
        ),
    ] {
        assert_eq!(add_block(&tip, operations).err(), Some(expected));
    }
    let tip = add_block(&tip, vec![operation.clone()]).unwrap();
    assert_eq!(tip.state.get_proposal_count(), 1);
    assert_eq!(add_block(&tip, vec![operation]).err(), Some(BlockError::ProposalSequence { actual: 0, expected: 1 }));
}

#[test]
fn each_approval_is_a_signature_claim_on_its_proposal_and_its_last_epoch() {
    let parent = create_tip();
    let tip = add_block(&parent, vec![create_operation(0, RATE_CHANGE, &[1, 2, 3])]).unwrap();
    let (network_id, proposal) =
        (tip.genesis.compute_network_id(), ParameterProposal { sequence: 0, change: RATE_CHANGE });
    let claims = list_operation_claims(&network_id, parent.state.table(), &tip.block).unwrap();
    let expected =
        (0..3).map(|index| (create_key(index), proposal.compute_signing_hash(&network_id, u64::from(index) + 1)));
    assert!(claims.iter().map(|claim| (claim.key, claim.message)).eq(expected));
}

#[test]
fn a_proposed_block_version_is_required_after_a_whole_epoch_and_invalid_before() {
    let mut tip = add_block(
        &create_tip(),
        vec![create_operation(0, ParameterChange { block_version: Some(5), ..Default::default() }, &[1; 3])],
    )
    .unwrap();
    for (expected, actual) in [(4, 5), (4, 5), (5, 4), (5, 6)] {
        let block = tip.assemble_child(0, &[]);
        assert_eq!(block.header().version, expected);
        let other = alter_block(&block, |header, _| header.version = actual);
        assert_eq!(tip.apply_block(other).err(), Some(BlockError::ScheduledVersion { actual, expected }));
        tip = tip.apply_block(block).unwrap();
    }
}
