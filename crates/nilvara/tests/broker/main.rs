//! The commands and the SDK that a broker uses, against the real binary.

mod offline;
mod on_devnet;
mod successor;

use std::path::Path;

use serde_json::Value;

struct CommandOutput {
    exit_code: i32,
    stdout: String,
    stderr: String,
}

impl CommandOutput {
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
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_nilvara"));
    let output = command.args(arguments.split(' ')).current_dir(directory).kill_on_drop(true).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    CommandOutput { exit_code: output.status.code().unwrap(), stdout, stderr }
}
