//! The credentials that an operator has obtained for others. They outlast its own revocation.

use std::collections::BTreeSet;

use serde::Serialize;
use serde_json::Value;
use shardfold_client::Client;
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::Version;
use shardfold_core::protocol::records::ActionRecord;

#[derive(Default, Serialize)]
pub struct IssuedCredentials {
    /// The sites whose profile or invitation it created.
    sites: BTreeSet<u64>,
    operators: BTreeSet<String>,
}

impl IssuedCredentials {
    /// Reads the record of actions, and leaves out what was revoked later.
    pub async fn find_by_operator(client: &Client, name: &str) -> Result<Self> {
        let (issuer, mut issued) = (Identity::build_operator(name, 0).to_string(), Self::default());
        let mut after = Version::default();
        loop {
            let page = client.list_actions(after).await?;
            let Some(last) = page.last() else { return Ok(issued) };
            after = last.version;
            page.iter().filter(|action| action.error.is_none()).for_each(|action| issued.apply_action(action, &issuer));
        }
    }

    fn apply_action(&mut self, ActionRecord { caller, action, parameters, .. }: &ActionRecord, issuer: &str) {
        let name = parameters["name"].as_str();
        match action.as_str() {
            "issue_certificate" if caller == issuer => {
                self.sites.extend(parameters["identity"]["Site"]["site"].as_u64())
            }
            "add_sites" if caller == issuer => {
                let invited =
                    parameters.as_array().into_iter().flatten().filter(|site| site["invitation"] != Value::Null);
                self.sites.extend(invited.filter_map(|site| site["site"].as_u64()));
            }
            "add_operator" if caller == issuer => self.operators.extend(name.map(String::from)),
            "revoke_site" => self.sites.retain(|&site| parameters["site"] != site),
            "revoke_operator" => self.operators.retain(|operator| Some(operator.as_str()) != name),
            _ => {}
        }
    }

    pub fn format_lines(&self) -> String {
        let sites: Vec<_> = self.sites.iter().map(u64::to_string).collect();
        let operators: Vec<_> = self.operators.iter().cloned().collect();
        let lists = [("site", sites), ("operator", operators)].into_iter().filter(|(_, names)| !names.is_empty());
        let format_line = |(kind, names): (&str, Vec<String>)| {
            format!("\nThe {kind} credentials that it issued stay valid until `{kind} revoke`: {}", names.join(", "))
        };
        lists.map(format_line).collect()
    }
}
