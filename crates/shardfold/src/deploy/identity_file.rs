//! Selects a profile or a node's configuration file.

use std::path::{Path, PathBuf};

use clap::Args;
use shardfold_core::error::Result;

use crate::Context;

#[derive(Args)]
pub struct IdentityFileArguments {
    /// A node's configuration file, instead of a profile
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

impl IdentityFileArguments {
    pub fn get_path<'a>(&'a self, context: &'a Context) -> Result<&'a Path> {
        self.config.as_deref().map_or_else(|| context.get_profile_path(), Ok)
    }
}
