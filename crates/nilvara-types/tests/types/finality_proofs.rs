//! Certificates, finality proofs and the chain of epoch proofs.

use std::sync::Arc;

use nilvara_types::*;

/// Four signers of equal weight, and the headers of heights 1 to 3 in an epoch of two heights.
struct Fixture {
    keys: Vec<SecretKey>,
    checkpoint: Checkpoint,
    next_table: SignerTable,
    headers: Vec<BlockHeader>,
}

impl Fixture {
    fn new() -> Self {
        let mut keys: Vec<_> = (0..4).map(|index| SecretKey::derive_insecure("signer", index)).collect();
        keys.sort_by_key(SecretKey::public_key);
        let founders: Vec<_> = keys.iter().map(|key| Signer { key: key.public_key(), weight: 1 }).collect();
        let next_table = SignerTable { signers: founders[1..].to_vec(), signer_risk: 1e-9, bounds: None };
        let parameters = Parameters { epoch_length: 2, ..Profile::Fast.to_parameters() };
        let checkpoint = Checkpoint::from_genesis(&Genesis::new("test", 0, parameters, &[], founders, &[]));
        let mut parent = checkpoint.boundary;
        let build_header = |height| {
            let next_table_hash = (height == 2).then(|| next_table.compute_hash());
            let header = BlockHeader { height, parent, next_table_hash, ..BlockHeader::default() };
            parent = header.compute_hash();
            header
        };
        let headers = (1..=3).map(build_header).collect();
        Self { keys, checkpoint, next_table, headers }
    }

    fn build_statement(&self, height: usize) -> Statement {
        let block = self.headers[height - 1].compute_hash();
        Statement { epoch: 0, boundary: self.checkpoint.boundary, height: height as u64, block, phase: Phase::Commit }
    }

    fn build_certificate(&self, statement: Statement, indexes: &[SignerIndex]) -> Certificate {
        let sign =
            |&index: &SignerIndex| (index, self.keys[usize::from(index) % 4].sign(&statement.compute_signing_hash()));
        Certificate { statement, signatures: Arc::new(indexes.iter().map(sign).collect()) }
    }

    fn build_proof(&self, proven_height: usize, certified_height: usize) -> FinalityProof {
        FinalityProof {
            headers: self.headers[proven_height - 1..certified_height].to_vec(),
            certificate: self.build_certificate(self.build_statement(certified_height), &[0, 1, 3]),
            recoveries: Vec::new(),
        }
    }
}

#[test]
fn quorum_is_strictly_over_two_thirds() {
    assert!(!is_quorum(200, 300));
    assert!(is_quorum(201, 300));
    assert!(!is_quorum(0, 0));
}

#[test]
fn certificate_needs_a_quorum_of_distinct_known_signers() {
    let fixture = Fixture::new();
    let verify =
        |indexes| fixture.build_certificate(fixture.build_statement(1), indexes).verify(&fixture.checkpoint.table);
    assert_eq!(verify(&[0, 1, 3]), Ok(()));
    assert_eq!(verify(&[0, 1]), Err(CertificateError::InsufficientWeight { weight: 2, total_weight: 4 }));
    assert_eq!(verify(&[]), Err(CertificateError::InsufficientWeight { weight: 0, total_weight: 4 }));
    assert_eq!(verify(&[0, 1, 1]), Err(CertificateError::SignerOrder));
    assert_eq!(verify(&[1, 0, 2]), Err(CertificateError::SignerOrder));
    assert_eq!(verify(&[0, 1, 4]), Err(CertificateError::UnknownSigner(4)));
}

#[test]
fn signatures_cover_every_field_of_the_statement() {
    let fixture = Fixture::new();
    let signed = fixture.build_statement(1);
    let certificate = fixture.build_certificate(signed, &[0, 1, 2]);
    for statement in [
        Statement { epoch: 1, ..signed },
        Statement { boundary: Hash::ZERO, ..signed },
        Statement { height: 2, ..signed },
        Statement { block: Hash::ZERO, ..signed },
        Statement { phase: Phase::Prepare, ..signed },
    ] {
        let altered = Certificate { statement, ..certificate.clone() };
        assert_eq!(altered.verify(&fixture.checkpoint.table), Err(CertificateError::InvalidSignature));
    }
}

#[test]
fn proof_finalizes_ancestors_only_within_the_epoch() {
    let fixture = Fixture::new();
    let verify =
        |proven, certified| fixture.checkpoint.verify_finality(&fixture.build_proof(proven, certified)).cloned();
    assert_eq!(verify(1, 1), Ok(fixture.headers[0].clone()));
    assert_eq!(verify(2, 3), Ok(fixture.headers[1].clone()));
    assert_eq!(verify(3, 3), Err(ProofError::HeightOutsideEpoch { height: 3, epoch: 0 }));
}

#[test]
fn proof_with_a_broken_header_chain_is_rejected() {
    let fixture = Fixture::new();
    let alterations: [fn(&mut Vec<BlockHeader>); 4] = [
        |headers| headers.clear(),
        |headers| headers.truncate(2),
        |headers| headers.retain(|header| header.height != 2),
        |headers| headers[0].timestamp_ms += 1,
    ];
    for alter_headers in alterations {
        let mut proof = fixture.build_proof(1, 3);
        alter_headers(&mut proof.headers);
        assert_eq!(fixture.checkpoint.verify_finality(&proof), Err(ProofError::BrokenChain));
    }
}

#[test]
fn proof_needs_a_valid_commit_certificate_of_the_epoch() {
    let fixture = Fixture::new();
    let valid = fixture.build_statement(1);
    let verify = |statement, indexes| {
        let proof =
            FinalityProof { certificate: fixture.build_certificate(statement, indexes), ..fixture.build_proof(1, 1) };
        fixture.checkpoint.verify_finality(&proof).unwrap_err()
    };
    for statement in [
        Statement { phase: Phase::Prepare, ..valid },
        Statement { epoch: 1, ..valid },
        Statement { boundary: Hash::ZERO, ..valid },
    ] {
        assert_eq!(verify(statement, &[0, 1, 2]), ProofError::WrongCertificate(0));
    }
    assert!(matches!(verify(valid, &[0]), ProofError::Certificate(_)));
}

#[test]
fn epoch_proof_yields_only_the_table_that_the_boundary_commits_to() {
    let fixture = Fixture::new();
    let verify = |proven_height, table: &SignerTable| {
        let proof = EpochProof { finality: fixture.build_proof(proven_height, 3), next_table: table.clone() };
        fixture.checkpoint.verify_epoch(&proof)
    };
    let next = verify(2, &fixture.next_table).unwrap();
    assert_eq!((next.epoch, next.boundary, &next.table), (1, fixture.headers[1].compute_hash(), &fixture.next_table));
    assert_eq!(next.verify_finality(&fixture.build_proof(3, 3)), Err(ProofError::WrongCertificate(1)));
    assert_eq!(verify(2, &fixture.checkpoint.table), Err(ProofError::TableMismatch(2)));
    assert_eq!(verify(1, &fixture.next_table), Err(ProofError::TableMismatch(1)));
}
