//! The commands and the SDK, against the real binary.

mod account_history;
mod accounts;
mod back_office;
mod broker;
mod drafts;
mod https;
mod interruptions;
mod missing_history;
mod offline;
mod open_files;
mod pay;
mod pay_releases;
mod pkcs11;
#[path = "../support/process.rs"]
mod process;
mod releases;
mod retries;
mod simulate;
#[path = "../support/store.rs"]
mod store;
mod unknown_outcomes;

use std::path::Path;

use serde_json::Value;

use crate::process::build_command;

struct CommandOutput {
    exit_code: i32,
    stdout: String,
    stderr: String,
}

impl CommandOutput {
    async fn capture(mut command: tokio::process::Command) -> Self {
        let output = command.output().await.unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code().unwrap(), stdout, stderr }
    }

    #[track_caller]
    fn parse_json(&self, expected_exit_code: i32) -> Value {
        assert_eq!(self.exit_code, expected_exit_code, "{}", self.stderr);
        self.stdout.lines().last().unwrap().parse().unwrap()
    }

    #[track_caller]
    fn assert_failure(&self, expected_text: &str) {
        assert!((1..=3).contains(&self.exit_code) && self.stderr.contains(expected_text), "{}", self.stderr);
    }
}

/// Runs the binary in `directory`. `arguments` is split at spaces.
async fn run_command(directory: &Path, arguments: &str) -> CommandOutput {
    CommandOutput::capture(build_command(directory, arguments)).await
}
