//! `shardfold site`: adds, invites, limits, revokes and lists sites.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Args, Subcommand};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;
use serde_json::json;
use shardfold_client::Client;
use shardfold_config::{Profile, format_duration, parse_duration, parse_site_list};
use shardfold_core::error::Result;
use shardfold_core::identity::Identity;
use shardfold_core::ids::SiteId;
use shardfold_core::protocol::control::{Invitation, NewSite};
use shardfold_core::protocol::view::SiteInfo;
use shardfold_pki::ca_chain::{CaChain, is_same_cluster};

use super::build_argument_error;
use super::directory::{create_private_directory, list_coordinator_addresses};
use super::site_table::load_site_table;
use super::token::Token;
use crate::Context;
use crate::deploy::options::parse_weight;
use crate::output::{escape_formulas, format_sites, format_table, format_time};

/// Keeps each request and log entry small.
const SITES_PER_REQUEST: usize = 1000;
const CONCURRENT_ISSUE_COUNT: usize = 4;

#[derive(Subcommand)]
pub enum SiteCommand {
    /// Add sites and write their profiles here; for a partner's site, use `invite`
    Add {
        /// Site IDs, such as 9 or 9-16,100
        #[arg(value_name = "LIST", value_parser = parse_site_list)]
        sites: std::vec::Vec<SiteId>,
        /// Receives one ID.toml for each site [default: sites/ beside the operator's profile]
        #[arg(long, value_name = "DIR")]
        output_directory: Option<PathBuf>,
        #[command(flatten)]
        attributes: SiteAttributes,
    },
    /// Add sites and print a one-time token for each, with which the site generates its own key
    Invite(InviteArguments),
    /// Change a site's weight limit
    Set {
        site: SiteId,
        /// The largest weight that the site may submit, or `none`
        #[arg(long, value_name = "W", value_parser = parse_weight_limit)]
        max_weight: WeightLimit,
    },
    /// Refuse every certificate and token that a site has now
    Revoke { site: SiteId },
    /// List the sites
    List,
}

#[derive(Args)]
pub struct SiteAttributes {
    /// A label for `site list`
    #[arg(long)]
    name: Option<String>,
    /// The largest weight that the site may submit
    #[arg(long, value_name = "W", value_parser = parse_weight)]
    max_weight: Option<u64>,
}

impl SiteAttributes {
    fn build_sites(&self, sites: &[SiteId]) -> Vec<NewSite> {
        let build_site =
            |&site| NewSite { site, name: self.name.clone(), max_weight: self.max_weight, invitation: None };
        sites.iter().map(build_site).collect()
    }
}

#[derive(Args)]
pub struct InviteArguments {
    /// Site IDs, such as 9 or 9-16,100
    #[arg(value_name = "LIST", value_parser = parse_site_list, required_unless_present = "csv")]
    sites: Option<std::vec::Vec<SiteId>>,
    /// A table with the column `site`, and optionally `name` and `max_weight`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["sites", "name"])]
    csv: Option<PathBuf>,
    /// How long the tokens can be used
    #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = parse_duration)]
    valid_for: Duration,
    #[command(flatten)]
    attributes: SiteAttributes,
}

#[derive(Clone)]
pub struct WeightLimit(Option<u64>);

fn parse_weight_limit(text: &str) -> std::result::Result<WeightLimit, String> {
    (text != "none").then(|| parse_weight(text)).transpose().map(WeightLimit)
}

pub async fn run_site_command(command: SiteCommand, context: &Context) -> Result<()> {
    let profile_path = context.get_profile_path()?;
    let profile = Profile::load(profile_path)?;
    let client = context.create_client()?;
    let ca_certificate = &profile.credentials.ca_certificate;
    match command {
        SiteCommand::Add { sites, output_directory, attributes } => {
            let output_directory = output_directory.unwrap_or_else(|| profile_path.with_file_name("sites"));
            add_sites(&client, ca_certificate, &attributes.build_sites(&sites), &output_directory).await?;
            let path = output_directory.to_string_lossy();
            let text = format!("Added sites {}. Their profiles are in {path}.", format_sites(&sites));
            context.output.print_result(&json!({"sites": sites, "output_directory": path}), text);
        }
        SiteCommand::Invite(arguments) => invite_sites(&client, ca_certificate, arguments, context).await?,
        SiteCommand::Set { site, max_weight: WeightLimit(max_weight) } => {
            client.set_max_weight(site, max_weight).await?;
            let text = format!("The weight limit of site {site} is {}.", format_weight_limit(max_weight));
            context.output.print_result(&json!({"site": site, "max_weight": max_weight}), text);
        }
        SiteCommand::Revoke { site } => {
            client.revoke_site(site).await?;
            let was_known = !client.list_sites().await?.iter().any(|info| info.site == site && info.was_never_added);
            let text =
                format!("Revoked site {site}.{}", if was_known { "" } else { " The cluster did not know this ID." });
            context.output.print_result(&json!({"site": site, "was_known": was_known}), text);
        }
        SiteCommand::List => {
            let sites = client.list_sites().await?;
            let table = format_table(
                ["SITE", "STATE", "MAX WEIGHT", "CONSECUTIVE DROPS", "VERSION", "LAST CONTACT", "NAME"],
                sites.iter().map(format_site),
            );
            context.output.print_result(&json!({"sites": sites}), table);
        }
    }
    Ok(())
}

fn format_weight_limit(max_weight: Option<u64>) -> String {
    max_weight.map_or("none".to_owned(), |weight| weight.to_string())
}

fn format_site(site: &SiteInfo) -> [String; 7] {
    let state = match site {
        SiteInfo { is_revoked: true, .. } => "revoked",
        SiteInfo { has_open_invitation: true, .. } => "invited",
        _ => "active",
    };
    let (drop_count, name) = (site.consecutive_drop_count.to_string(), site.name.clone().unwrap_or_default());
    let [version, contact] =
        [site.version.clone(), site.last_contact_at_ms.map(format_time)].map(|text| text.unwrap_or_else(|| "-".into()));
    [site.site.to_string(), state.to_owned(), format_weight_limit(site.max_weight), drop_count, version, contact, name]
}

async fn register_sites(client: &Client, sites: &[NewSite]) -> Result<()> {
    for chunk in sites.chunks(SITES_PER_REQUEST) {
        client.add_sites(chunk.to_vec()).await?;
    }
    Ok(())
}

async fn fetch_public_addresses(client: &Client) -> Result<Vec<String>> {
    Ok(list_coordinator_addresses(&client.get_directory().await?.0, |node| &node.public_address))
}

/// Replaces only profiles of the same cluster, whose keys can be issued again.
async fn add_sites(client: &Client, ca_certificate: &str, sites: &[NewSite], output_directory: &Path) -> Result<()> {
    let get_path = |site: &NewSite| output_directory.join(format!("{}.toml", site.site));
    let is_replaceable = |path: &Path| {
        Profile::load(path).is_ok_and(|old| is_same_cluster(&old.credentials.ca_certificate, ca_certificate))
    };
    if let Some(path) = sites.iter().map(get_path).find(|path| path.exists() && !is_replaceable(path)) {
        return Err(build_argument_error(format!("{} exists and is not a profile of this cluster", path.display())));
    }
    let coordinators = &fetch_public_addresses(client).await?;
    create_private_directory(output_directory)?;
    register_sites(client, sites).await?;
    let write_profile = |site: NewSite| async move {
        let credentials = client.issue_credentials(Identity::Site { site: site.site, generation: 0 }).await?;
        Profile::new(coordinators.clone(), credentials).save(&get_path(&site))
    };
    futures::stream::iter(sites.to_vec()).map(Ok).try_for_each_concurrent(CONCURRENT_ISSUE_COUNT, write_profile).await
}

#[derive(Clone, Serialize)]
struct InvitationRow {
    site: SiteId,
    name: Option<String>,
    token: String,
}

async fn invite_sites(
    client: &Client,
    ca_certificate: &str,
    arguments: InviteArguments,
    context: &Context,
) -> Result<()> {
    let InviteArguments { sites, csv, valid_for, attributes } = arguments;
    let mut sites = attributes.build_sites(&sites.unwrap_or_default());
    if let Some(path) = &csv {
        let table = load_site_table(path)?;
        if !table.ignored_columns.is_empty() {
            let event = json!({"event": "ignored_columns", "columns": table.ignored_columns});
            context.output.print_event(&event, format!("Ignored columns: {:?}", table.ignored_columns));
        }
        sites = table.sites;
    }
    let coordinators = fetch_public_addresses(client).await?;
    // Every node's certificate descends from the first trusted CA, also during a rotation.
    let chain = CaChain::parse(ca_certificate)?;
    let ca_certificate_der = &chain.get_trusted_cas(client.get_access().await?.trusted_cas.first_index)[0];
    let mut rows = Vec::new();
    for site in &mut sites {
        let token = Token::generate(site.site, coordinators.clone(), ca_certificate_der.to_vec());
        site.max_weight = site.max_weight.or(attributes.max_weight);
        site.invitation =
            Some(Invitation { secret_hash: token.hash_secret(), valid_for_ms: valid_for.as_millis() as u64 });
        rows.push(InvitationRow { site: site.site, name: site.name.clone(), token: token.to_string() });
    }
    register_sites(client, &sites).await?;
    let text = match &rows[..] {
        [InvitationRow { site, token, .. }] if csv.is_none() => {
            format!("Site {site} can run this once within {}:\nshardfold enroll {token}", format_duration(valid_for))
        }
        _ => format_csv(&rows),
    };
    context.output.print_result(&json!({"invitations": rows}), text);
    Ok(())
}

fn format_csv(rows: &[InvitationRow]) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in rows {
        let row = InvitationRow { name: row.name.as_deref().map(escape_formulas), ..row.clone() };
        writer.serialize(row).expect("rows are flat and the output is memory");
    }
    String::from_utf8_lossy(&writer.into_inner().expect("the output is memory")).into_owned()
}
