//! The part that profiles and node configuration files have in common.

use std::path::Path;

use serde::Deserialize;
use shardfold_core::error::Result;
use toml_edit::{Array, DocumentMut, value};

use crate::{Credentials, build_file_error, load_versioned, read_text, write_private_file};

#[derive(Clone, PartialEq, Eq, Deserialize)]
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

    /// Keeps the file's other settings and its comments.
    pub fn update_file(&self, path: &Path) -> Result<()> {
        let mut document: DocumentMut =
            read_text(path)?.parse().map_err(|_| build_file_error("parse", path, "it changed"))?;
        let Credentials { ca_certificate, retired_ca_count, certificate, private_key } = &self.credentials;
        document["coordinators"] = value(Array::from_iter(&self.coordinators));
        if let Some(key) = &self.ca_private_key {
            document["ca_private_key"] = value(key);
        }
        let table = &mut document["credentials"];
        table["ca_certificate"] = value(ca_certificate);
        table["certificate"] = value(certificate);
        table["private_key"] = value(private_key);
        if *retired_ca_count > 0 {
            table["retired_ca_count"] = value(i64::from(*retired_ca_count));
        }
        write_private_file(path, document.to_string().as_bytes())
    }
}
