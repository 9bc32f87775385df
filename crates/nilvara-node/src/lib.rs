//! The node: wires consensus, ledger, storage, network and HTTP together.
