//! The options of `bench`.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, ValueEnum};
use shardfold_config::parse_duration;
use shardfold_core::error::{Error, ErrorCode, Result};

use super::bound::Capacity;
use super::local::{CoreList, LocalArguments, parse_core_list};
use super::network::{Link, enter_private_network};
use super::preset::PresetArguments;
use super::workload::{NodeFaults, Workload, parse_fraction};
use crate::deploy::LocalClusterOptions;

/// The default cutoff is this long after the last ready time if some sites never offer.
pub const ABSENCE_CUTOFF_MARGIN: Duration = Duration::from_secs(5);
/// A cutoff or deadline that a benchmark does not reach.
pub const UNREACHED_TIME: Duration = Duration::from_secs(12 * 3600);

#[derive(Args)]
#[command(mut_arg("keep_rounds", |argument| argument.help("How many committed rounds to keep [default: 2]")))]
pub struct BenchArguments {
    #[command(flatten)]
    pub preset: PresetArguments,
    #[command(flatten)]
    pub workload: Workload,
    /// The fraction of packets that are lost in each direction between a site and the cluster
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0, value_parser = parse_fraction)]
    packet_loss: f64,
    /// How many processes run the sites [default: as many as the descriptor limit requires]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    pub site_processes: Option<u16>,
    /// Run the sites on these cores, such as 0-7,16
    #[arg(long, value_name = "LIST", value_parser = parse_core_list)]
    pub site_cores: Option<CoreList>,
    #[command(flatten)]
    pub rounds: RoundArguments,
    #[command(flatten)]
    pub node_faults: NodeFaults,
    #[command(flatten)]
    pub local: LocalArguments,
    #[command(flatten)]
    pub existing: ExistingClusterArguments,
    #[command(flatten)]
    pub capacity: Capacity,
}

#[derive(Args)]
#[command(next_help_heading = "Rounds")]
#[group(id = "bench_rounds")]
pub struct RoundArguments {
    /// How many rounds to run, each with new data
    #[arg(long = "rounds", value_name = "COUNT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub round_count: u64,
    /// The cutoff [default: none, or with absent sites 5s after the last ready time]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    cutoff: Option<Duration>,
    /// The deadline [default: none]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    deadline: Option<Duration>,
    /// Sites per pass [default: chosen from the site count]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub pass_size: Option<u32>,
    /// Time a download of each result by all sites
    #[arg(long, value_name = "WHEN", num_args = 0..=1, default_missing_value = "after")]
    pub download: Option<DownloadMode>,
    /// Time whole periods: each site downloads the previous result, trains for this long, checksums and uploads
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "download")]
    pub training_time: Option<Duration>,
    /// In a period, checksum the updates beforehand. This leaves out a real cost, where the sites' cores are too few
    // It spares the sites' cores a BLAKE3 pass. It is off because real sites hash in each period. Turn it on if
    // `site_cpu_seconds` shows that the sites limit the period. See journal/synthetic-sites.md.
    #[arg(long, requires = "training_time")]
    pub untimed_checksum: bool,
    /// Write each site's update to a file in this directory, and read it with a cold page cache
    // It adds the sites' disk reads to the timed work. It is off because the files need the space of two rounds' updates,
    // and all sites would share one disk. Turn it on to time a few sites' reads. See journal/client-file-io.md.
    #[arg(long = "update-files", value_name = "DIR")]
    pub update_directory: Option<PathBuf>,
    /// Transfer without compression
    // It shows the links' share of a round. It is off because real sites compress. Turn it on to compare a round with its
    // lower bound, which counts uncompressed bytes. See journal/codecs.md.
    #[arg(long = "no-compression")]
    pub is_uncompressed: bool,
    /// Write what this share's sites and operator were told, for the fault harness's checker
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// Print the use of the links, cores and disks at this interval, and when the sites completed each phase
    #[arg(long, value_name = "INTERVAL", num_args = 0..=1, default_missing_value = "5s", value_parser = parse_duration)]
    pub timeline: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum DownloadMode {
    /// After the commit, on an idle cluster
    After,
    /// During the next round
    Concurrent,
}

#[derive(Args)]
#[command(next_help_heading = "Existing cluster")]
pub struct ExistingClusterArguments {
    /// Use an existing cluster and its model. The directory has a profile ID.toml for each site of this share, and
    /// --profile is the operator's. The synthetic results become the cluster's latest rounds
    #[arg(long, value_name = "DIR")]
    pub site_profiles: Option<PathBuf>,
    /// Run only the sites whose ID - 1 is INDEX modulo COUNT. Start every share with the same options; share 0
    /// opens the rounds
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1", value_parser = parse_share, requires = "site_profiles")]
    pub share: Share,
    /// Compare the result with the reference on this share too, which needs the operator's profile; share 0 always does
    #[arg(long, requires = "site_profiles")]
    pub verify: bool,
}

#[derive(Clone, Copy)]
pub struct Share {
    pub index: u64,
    pub count: u64,
}

fn parse_share(text: &str) -> std::result::Result<Share, &'static str> {
    let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
    let share = numbers.map(|(index, count)| Share { index, count }).filter(|share| share.index < share.count);
    share.ok_or("expected INDEX/COUNT with INDEX below COUNT, such as 0/4")
}

impl BenchArguments {
    /// Checks the options, and enters the network in which delayed links start. The runtime's threads inherit it.
    pub fn enter_network(&self) -> Result<()> {
        self.check_consistency()?;
        if self.has_emulated_link() { enter_private_network() } else { Ok(()) }
    }

    /// Returns the links that the sites take in turn.
    pub fn list_links(&self) -> Vec<Link> {
        let round_trips = self.workload.list_round_trips().into_iter();
        round_trips.map(|round_trip| Link { round_trip, packet_loss: self.packet_loss }).collect()
    }

    fn has_emulated_link(&self) -> bool {
        self.list_links().iter().any(|link| *link != Link::default())
    }

    fn check_consistency(&self) -> Result<()> {
        let (share_count, site_count) = (self.existing.share.count, self.workload.site_count);
        let message = if share_count > site_count {
            format!("--share has {share_count} shares, more than --sites {site_count}")
        } else if self.existing.site_profiles.is_some() && self.local.options != LocalClusterOptions::default() {
            "--site-profiles uses an existing cluster, so the options of a local cluster do not apply".to_owned()
        } else if self.existing.site_profiles.is_some() && self.has_emulated_link() {
            "--site-profiles uses the real network, so --round-trip and --packet-loss do not apply".to_owned()
        } else if self.existing.site_profiles.is_some() && !self.node_faults.list_faults().is_empty() {
            "--site-profiles uses an existing cluster, whose nodes bench cannot kill".to_owned()
        } else if self.rounds.training_time.is_some()
            && self.workload.absent_fraction > 0.0
            && self.rounds.cutoff.is_none()
        {
            "--training-time with --absent-fraction needs a --cutoff that allows for the download".to_owned()
        } else if self.workload.max_staleness > 0 && self.rounds.training_time.is_none() {
            "--max-staleness needs --training-time".to_owned()
        } else if self.is_download_concurrent() && self.rounds.round_count < 2 {
            "--download concurrent needs --rounds 2 or more".to_owned()
        } else if self.get_cutoff() <= self.workload.ready_spread {
            "--cutoff and --deadline must be later than --ready-spread".to_owned()
        } else {
            return self.workload.check_fault_counts();
        };
        Err(Error::new(ErrorCode::InvalidArgument, message))
    }

    pub fn is_download_concurrent(&self) -> bool {
        self.rounds.download == Some(DownloadMode::Concurrent)
    }

    pub fn get_cutoff(&self) -> Duration {
        let margin = if self.workload.absent_fraction > 0.0 { ABSENCE_CUTOFF_MARGIN } else { UNREACHED_TIME };
        let default_cutoff = (self.workload.ready_spread + margin).min(self.rounds.deadline.unwrap_or(Duration::MAX));
        self.rounds.cutoff.unwrap_or(default_cutoff)
    }

    pub fn get_deadline(&self) -> Duration {
        self.rounds.deadline.unwrap_or(self.get_cutoff() + UNREACHED_TIME)
    }
}
