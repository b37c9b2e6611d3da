//! The reference workloads. Each is a list of options for `bench` and `plan`, and an explicit option overrides one.

use std::ffi::OsString;

use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, ValueEnum};

use super::local::Dtype;

/// The float32 update sizes at which `production-rate` and a replica move the bytes of a production period.
const FULL_RATE_UPDATE_BYTES: f64 = 1875e6;
const FULL_SCALED_DOWN_UPDATE_BYTES: f64 = 480e6;
/// `production-rate` runs at about a fifth of its full length unless `--update-size` is given.
const DEFAULT_RATE_UPDATE_BYTES: u64 = 384_000_000;

#[derive(Args, Clone)]
#[command(next_help_heading = "Reference workload")]
pub struct PresetArguments {
    /// Take every option that is not given from a reference workload
    #[arg(long, value_name = "NAME")]
    workload: Option<Preset>,
    /// Add its faults: sites are ready over 60 s, 1% drop out, 4% restart for 15 s, the leader is killed, and one
    /// aggregator is lost halfway. In `consortium`, one site drops out late and one aggregator is lost
    #[arg(long, requires = "workload")]
    faults: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Preset {
    /// 36 sites x 2 GB at 40, 100 and 250 ms; 16 aggregators of 781 Mbit/s
    Regions,
    /// 1,500 sites x 200 MB at 10 to 50 Mbit/s; 16 aggregators of 600 Mbit/s
    ManySlow,
    /// 1,800 sites x 120 GB at 10 to 40 Gbit/s; 128 aggregators with small disks. `bench` runs its replica
    ProductionFast,
    /// 1,800 sites x 120 GB at 2 to 20 Gbit/s; 128 aggregators with large disks. `bench` runs its replica
    ProductionSlow,
    /// A period on 2 of production-fast's aggregators at their true rates, with all sites and their faults. `bench`
    /// uses cores 0 to 31
    ProductionRate,
    /// 28 sites x 3 GB at 0.3 to 1.2 Gbit/s; 6 aggregators of 1 Gbit/s, whose disks hold part of the input
    Consortium,
}

impl PresetArguments {
    /// Returns production's period over that of the workload, if it is a reduction of production.
    pub fn compute_production_scale(&self, parameter_count: u64, is_scaled_down: bool) -> Option<f64> {
        let full_bytes = match self.workload? {
            Preset::ProductionRate => FULL_RATE_UPDATE_BYTES,
            Preset::ProductionFast | Preset::ProductionSlow if is_scaled_down => FULL_SCALED_DOWN_UPDATE_BYTES,
            _ => return None,
        };
        Some(full_bytes / (4 * parameter_count) as f64)
    }
}

/// Options, each as `name=value` or `name`.
struct Definition {
    sites: String,
    /// What an existing cluster and its network decide for themselves.
    cluster: String,
    /// What only `plan` models.
    model: &'static str,
    /// What only a local cluster has.
    local: &'static str,
}

const ROUND_TRIPS: &str = "round-trip=20ms round-trip-spread=12";

/// `time_scale` is the workload's length over production's.
fn describe_site_faults(time_scale: f64) -> String {
    let [ready_ms, restart_ms] = [60e3, 15e3].map(|duration_ms| (duration_ms * time_scale).round());
    format!(" ready-spread={ready_ms}ms dropout-fraction=0.01 restart-fraction=0.04 stall-time={restart_ms}ms")
}

impl Preset {
    /// A replica has 16 of the 128 aggregators, divides the rates and the memory of each by 31.25, and runs 4 times
    /// faster. Round trips stay, which keeps bandwidth x round trip in proportion to the memory. `length` is the parameter
    /// count of `production-rate` over its default.
    fn build_definition(self, is_scaled_down: bool, has_faults: bool, length: f64) -> Definition {
        let describe_cluster = |update_size, count, rate, rest| {
            format!("update-size={update_size} aggregators={count} max-ingress={rate} max-egress={rate} {rest}")
        };
        let describe_production = |disk_limit| {
            let rest = format!("{ROUND_TRIPS} disk-limit={disk_limit}");
            match is_scaled_down {
                true => describe_cluster("120MB", 16, "92.8MB/s", rest + " memory-limit=256MB site-timeout=7500ms"),
                false => describe_cluster("120GB", 128, "23.2Gbit/s", rest + " memory-limit=8GB"),
            }
        };
        let (sites, mut cluster, model, speedup) = match (self, is_scaled_down) {
            (Self::ProductionRate, _) => {
                let [disk_mb, timeout_ms] = [25e3 * length, 6e3 * length.max(1.0)].map(f64::ceil);
                let rest = format!("memory-limit=8GB disk-limit={disk_mb}MB site-timeout={timeout_ms}ms");
                let sites = "sites=1800 uplink=156Mbit/s uplink-spread=4 training-time=0s";
                return Definition {
                    sites: sites.to_owned() + &describe_site_faults(length / 5.0),
                    cluster: describe_cluster("384MB", 2, "23.2Gbit/s", rest),
                    model: "disk-rate=500MB/s",
                    local: "aggregator-cores=0-7 site-cores=8-31",
                };
            }
            (Self::Consortium, _) => {
                let cluster = describe_cluster("3GB", 6, "1Gbit/s", format!("{ROUND_TRIPS} disk-limit=8GB"));
                ("sites=28 uplink=300Mbit/s uplink-spread=4", cluster, "", 1)
            }
            (Self::Regions, _) => {
                let round_trips = "round-trip=40ms,40ms,40ms,100ms,100ms,100ms,100ms,250ms,250ms".to_owned();
                ("sites=36", describe_cluster("2GB", 16, "781Mbit/s", round_trips), "uplink=100Gbit/s", 1)
            }
            (Self::ManySlow, _) => {
                let cluster = describe_cluster("200MB", 16, "600Mbit/s", format!("{ROUND_TRIPS} disk-limit=5GB"));
                ("sites=1500 uplink=10Mbit/s uplink-spread=5", cluster, "disk-rate=100MB/s", 1)
            }
            (Self::ProductionFast, false) => {
                ("sites=1800 uplink=10Gbit/s uplink-spread=4", describe_production("240GB"), "disk-rate=500MB/s", 1)
            }
            (Self::ProductionFast, true) => {
                ("sites=1800 uplink=40Mbit/s uplink-spread=4", describe_production("1920MB"), "disk-rate=16MB/s", 4)
            }
            (Self::ProductionSlow, false) => {
                ("sites=1800 uplink=2Gbit/s uplink-spread=10", describe_production("2TB"), "disk-rate=5GB/s", 1)
            }
            (Self::ProductionSlow, true) => {
                ("sites=1800 uplink=8Mbit/s uplink-spread=10", describe_production("16GB"), "disk-rate=160MB/s", 4)
            }
        };
        let (site_faults, node_faults) = match self {
            _ if !has_faults => (String::new(), ""),
            Self::Consortium => (" dropout-fraction=0.01 dropout-at=0.9".to_owned(), " lose-aggregator"),
            _ => (describe_site_faults(f64::from(speedup).recip()), " lose-aggregator kill-leader-at=0.25"),
        };
        cluster += node_faults;
        Definition { sites: sites.to_owned() + &site_faults, cluster, model, local: "" }
    }
}

fn list_options(is_plan: bool, matches: &ArgMatches) -> Option<String> {
    let is_given = |id| matches.value_source(id) == Some(ValueSource::CommandLine);
    let workload = matches.get_one::<Preset>("workload")?;
    let update_bytes = matches.get_one::<u64>("update_size").copied().filter(|_| is_given("update_size"));
    let is_16_bit = matches!(matches.get_one::<Dtype>("dtype"), Some(Dtype::Bf16 | Dtype::F16));
    let f32_bytes = update_bytes.unwrap_or(DEFAULT_RATE_UPDATE_BYTES) as f64 * if is_16_bit { 2.0 } else { 1.0 };
    let Definition { sites, cluster, model, local } = workload.build_definition(
        !is_plan || is_given("replica"),
        is_given("faults"),
        f32_bytes / DEFAULT_RATE_UPDATE_BYTES as f64,
    );
    let sites = format!("{sites} values=weights");
    Some(match is_plan {
        true => format!("{sites} {cluster} {model}"),
        false if is_given("site_profiles") => sites,
        false => format!("{sites} {cluster} {local}"),
    })
}

/// Appends the options of `--workload` that `arguments` lacks. The later parse reports any error.
pub fn expand_workload(build_command: impl Fn() -> Command, arguments: &mut Vec<OsString>) {
    if !arguments.iter().any(|argument| argument.as_encoded_bytes().starts_with(b"--workload")) {
        return;
    }
    let mut command = build_command().ignore_errors(true);
    let Ok(matches) = command.try_get_matches_from_mut(arguments.iter()) else { return };
    let Some((name @ ("bench" | "plan"), matches)) = matches.subcommand() else { return };
    let subcommand = command.find_subcommand(name).expect("the subcommand matched");
    let is_given = |long: &str| {
        let argument = subcommand.get_arguments().find(|argument| argument.get_long() == Some(long));
        matches.value_source(argument.expect("the option exists").get_id().as_str()) == Some(ValueSource::CommandLine)
    };
    for option in list_options(name == "plan", matches).unwrap_or_default().split_whitespace() {
        let long = option.split_once('=').map_or(option, |(long, _)| long);
        // A given --uplink or --round-trip also replaces the workload's spread of it.
        if !is_given(long)
            && !matches!(long.strip_suffix("-spread"), Some(base @ ("uplink" | "round-trip")) if is_given(base))
        {
            arguments.push(format!("--{option}").into());
        }
    }
}
