//! Times each backend by batch size, with the senders of `nilvara load`. See `journal/signature-verification.md`.

#[cfg(target_arch = "x86_64")]
fn main() {
    use std::time::Instant;

    use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
    use nilvara_batch_verify::VectorVerifier;
    use rand::RngExt;
    use rand_distr::Zipf;

    const CLAIM_COUNT: usize = 8_192;
    const REPEAT_COUNT: usize = 15;

    let ranks = [Zipf::new(300.0, 1.2).unwrap(), Zipf::new(3_333.0, 1.0).unwrap()];
    let claims = Vec::from_iter((0..CLAIM_COUNT).map(|_| {
        let [broker, account] = ranks.map(|distribution| rand::rng().sample::<f64, _>(distribution).to_le_bytes());
        let key = SigningKey::from([broker, account, [0; 8], [0; 8]].as_flattened().as_chunks().0[0]);
        let message: [u8; 32] = rand::random();
        (<[u8; 32]>::from(VerificationKeyBytes::from(&key)), key.sign(&message).to_bytes(), message)
    }));
    println!("microseconds per signature by batch size: minimum and median of {REPEAT_COUNT}, with cached keys");
    let verify_with_library = |batch: &[([u8; 32], [u8; 64], [u8; 32])]| {
        let mut verifier = batch::Verifier::new();
        batch.iter().for_each(|claim| verifier.queue((claim.0.into(), claim.1.into(), &claim.2)));
        verifier.verify(rand::rng()).is_ok()
    };
    for verifier in VectorVerifier::list_supported().map(Some).chain([None]) {
        print!("{}", verifier.map_or("ed25519-zebra".into(), |verifier| format!("{verifier:?}")));
        for batch_size in [1, 2, 4, 8, 32, 200, 600, 4_096] {
            let mut costs = [(); REPEAT_COUNT].map(|()| {
                let (start_time, claims) = (Instant::now(), &claims[..CLAIM_COUNT.min(32 * batch_size)]);
                for batch in claims.chunks(batch_size) {
                    let claims = batch.iter().map(|claim| (&claim.0, &claim.1, &claim.2));
                    assert!(
                        verifier.map_or_else(|| verify_with_library(batch), |verifier| verifier.verify_claims(claims))
                    );
                }
                start_time.elapsed().as_secs_f64() * 1e6 / claims.len() as f64
            });
            costs.sort_by(f64::total_cmp);
            print!(" | {batch_size}: {:.2} {:.2}", costs[0], costs[REPEAT_COUNT / 2]);
        }
        println!();
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn main() {}
