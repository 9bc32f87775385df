//! Steps the wall clock of one process through `LD_PRELOAD`. The machine's clock is never changed.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Result, ensure};
use tokio::process::Command;

use super::harness::run_command;

pub(super) struct ClockShim {
    /// The requested and the applied offset, as in `clock_shim.c`.
    offsets: File,
    /// The `NAME=VALUE` pairs that load the shim.
    pub environment: [String; 2],
}

impl ClockShim {
    pub async fn compile_library(directory: &Path) -> Result<Self> {
        let [source, library, offsets] = ["c", "so", "offsets"].map(|suffix| directory.join(format!("clock.{suffix}")));
        fs::write(&source, include_str!("clock_shim.c"))?;
        run_command(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-ldl")).await?;
        let other_libraries = std::env::var("LD_PRELOAD").unwrap_or_default();
        let environment = [
            format!("LD_PRELOAD={} {other_libraries}", library.display()),
            format!("NILVARA_CLOCK_FILE={}", offsets.display()),
        ];
        let offsets = File::create_new(offsets)?;
        offsets.set_len(16)?;
        Ok(Self { offsets, environment })
    }

    pub fn set_offset(&self, seconds: i64) -> Result<()> {
        Ok(self.offsets.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    /// Fails unless the process has read its clock with the requested offset.
    pub fn check_applied_offset(&self) -> Result<()> {
        let mut bytes = [0; 16];
        self.offsets.read_exact_at(&mut bytes, 0)?;
        ensure!(bytes[..8] == bytes[8..], "the node did not read its clock through the LD_PRELOAD shim");
        Ok(())
    }
}
