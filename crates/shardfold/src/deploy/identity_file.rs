//! The part that profiles and node configuration files have in common.

use std::path::{Path, PathBuf};

use clap::Args;
use serde::Deserialize;
use shardfold_config::{Credentials, Profile, load_versioned};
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

#[derive(Deserialize)]
pub struct IdentityFile {
    pub coordinators: Vec<String>,
    pub credentials: Credentials,
    /// Only a coordinator has it.
    pub ca_private_key: Option<String>,
}

impl IdentityFile {
    pub fn load(path: &Path) -> Result<Self> {
        load_versioned(path)
    }

    pub fn to_profile(&self) -> Profile {
        Profile::new(self.coordinators.clone(), self.credentials.clone())
    }
}
