# Installing from a clone, an archive and a git URL

A model ran these on Linux with Python 3.11.7, once each, at `b89b1c64`. The Rust builds shared one target directory.

| Step | Result |
|---|---|
| The README's `cargo run --release -- demo` in a fresh clone | **Failed**: the replay tool had added a second binary, and CI never ran the command. With `default-run` it passed at `c09d14da`, and `tests/test_readme.py` checks that setting |
| The README's other commands, except `cargo test` | Passed. The repeated transfer reported the same payment |
| `cargo install --locked --path`, from the clone and from `git archive` | Passed |
| `cargo install --locked --git file://... nilvara` | Passed. Cargo ignores `.cargo/config.toml` there, so that build lacks `curve25519-dalek`'s AVX-512 backend. The batch verifier has its own. The cost was not measured |
| The Python SDK from a wheel, an sdist and `git+file://...#subdirectory=sdk/python` | Passed, each in a new virtual environment |

The first installation from the archive took 3 s and proved nothing: its files were older than the clone's artifacts, which Cargo reused. It was repeated with new timestamps.

Each binary then ran the manual's broker examples with one of the three SDK installations, outside the checkout and on a devnet of its own: payments, cancellation, files, statements, returns, receipts, exchanges,
currencies, instructions, ISO 20022, drafts, a SoftHSM token, the gateway, the event stream and the Python examples. All 59 commands gave the documented exit code each time.
Addresses, dates, amounts and repeated keys were replaced. The Rust examples, webhooks and the submission of a settlement set were not run.
