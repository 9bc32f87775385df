//! Failure bounds: A_k, vote margin and signer weight.
