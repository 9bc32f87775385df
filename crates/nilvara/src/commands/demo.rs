//! `nilvara demo`.

use anyhow::{Result, bail};

use crate::shutdown::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also prints the outcomes as one JSON object.
    #[arg(long)]
    json: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let (shutdown, binary) = (listen_for_shutdown()?, std::env::current_exe()?);
    let outcomes = tokio::select! {
        outcomes = nilvara_testbed::run_demo(&binary) => outcomes?,
        () = shutdown => bail!("the demo was interrupted"),
    };
    if arguments.json {
        println!("{}", serde_json::json!({ "outcomes": outcomes }));
    }
    Ok(())
}
