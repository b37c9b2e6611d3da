//! The calls that move no tensor. Their arguments and results cross the boundary as JSON.

use std::collections::HashSet;

use serde::Deserialize;
use serde_json::{Value, json};
use shardfold::{resolve_interval, resolve_quorum, resolve_round_times, resolve_sample};
use shardfold_client::Client;
use shardfold_config::parse_duration;
use shardfold_core::error::Result;
use shardfold_core::ids::{NodeName, RoundId, SiteId, Version};
use shardfold_core::layout::{LaneType, Layout};
use shardfold_core::metrics::MetricValues;
use shardfold_core::model::Model;
use shardfold_core::protocol::control::{RoundChange, RoundOptions, Schedule};
use shardfold_core::protocol::optimizer_options::OptimizerOptions;
use shardfold_core::settings::SettingValue;
use shardfold_core::statistics::Statistic;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Call {
    DescribeModel { round: Option<RoundId> },
    GetRound { round: RoundId },
    CountAdamSteps { round: RoundId },
    ListRounds {},
    ListRoundRecords { after: RoundId },
    ListActions { after: Version },
    ListReaders { after: RoundId },
    GetReceipt { round: RoundId, site: Option<SiteId> },
    WaitRound { round: RoundId },
    WaitNextRound { after: RoundId },
    DeclineRound { round: RoundId },
    OpenRound { options: RoundArguments, base: Option<RoundId> },
    RollBack { round: RoundId },
    ChangeRound { round: RoundId, change: RoundChange },
    AttachMetrics { round: RoundId, metrics: MetricValues },
    ExplainRound { round: RoundId },
    SetSchedule { every: Option<String>, options: RoundArguments, is_base_latest: bool },
    ClearSchedule {},
    ChangeSettings { values: Vec<SettingValue> },
    SetUpdateLimit { statistic: Statistic, limit: Option<f32> },
    GetStatus {},
    ListSites {},
    SetMaxWeight { site: SiteId, max_weight: Option<u64> },
    RevokeSite { site: SiteId },
    ListNodes {},
    DrainNode { node: NodeName },
    RemoveNode { node: NodeName, force: bool },
}

#[derive(Deserialize)]
pub struct RoundArguments {
    sites: Option<Vec<SiteId>>,
    sample: Option<u32>,
    sample_seed: Option<u64>,
    cutoff: Option<String>,
    deadline: Option<String>,
    max_overtime: Option<String>,
    min_sites: u32,
    quorum: Option<u32>,
    grace: Option<String>,
    optimizer: Option<OptimizerOptions>,
}

impl RoundArguments {
    fn build_options(self, base: Option<RoundId>, every: Option<std::time::Duration>) -> Result<RoundOptions> {
        let parse_time = |text: Option<String>| text.as_deref().map(parse_duration).transpose();
        let (cutoff_ms, deadline_ms) = resolve_round_times(parse_time(self.cutoff)?, parse_time(self.deadline)?, every);
        Ok(RoundOptions {
            sites: self.sites,
            sample: resolve_sample(self.sample, self.sample_seed)?,
            cutoff_ms,
            deadline_ms,
            max_overtime_ms: parse_time(self.max_overtime)?.map(|overtime| overtime.as_millis() as u64),
            min_sites: self.min_sites,
            quorum: resolve_quorum(self.quorum, parse_time(self.grace)?)?,
            base,
            pass_size: None,
            ..self.optimizer.unwrap_or_default().build_round_options()?
        })
    }
}

pub async fn run_call(client: Client, call: Call) -> Result<Value> {
    Ok(match call {
        Call::DescribeModel { round: None } => describe_model(&client.get_model().await?),
        Call::DescribeModel { round: Some(round) } => describe_model(&client.select_model(round).get_model().await?),
        Call::GetRound { round } => json!(client.get_round(round).await?),
        Call::CountAdamSteps { round } => json!(client.count_adam_steps(round).await?),
        Call::ListRounds {} => json!(client.list_rounds().await?),
        Call::ListRoundRecords { after } => json!(client.list_round_records(after).await?),
        Call::ListActions { after } => json!(client.list_actions(after).await?),
        Call::ListReaders { after } => json!(client.list_readers(after).await?),
        Call::GetReceipt { round, site } => json!(client.get_receipt(round, site).await?),
        Call::WaitRound { round } => json!(client.wait_round(round).await?),
        Call::WaitNextRound { after } => json!(client.wait_next_round(after).await?),
        Call::DeclineRound { round } => json!(client.decline_round(round).await?),
        Call::OpenRound { options, base } => json!(client.open_round(options.build_options(base, None)?).await?),
        Call::RollBack { round } => json!(client.roll_back(round).await?),
        Call::ChangeRound { round, change } => json!(client.change_round(round, change).await?),
        Call::AttachMetrics { round, metrics } => json!(client.attach_metrics(round, metrics).await?),
        Call::ExplainRound { round } => json!(client.explain_round(round).await?),
        Call::SetSchedule { every, options, is_base_latest } => {
            let every = resolve_interval(every.as_deref().map(parse_duration).transpose()?, options.quorum.is_some())?;
            let options = options.build_options(None, Some(every))?;
            let schedule = Schedule { every_ms: every.as_millis() as u64, options, is_base_latest };
            json!(client.set_schedule(Some(schedule)).await?)
        }
        Call::ClearSchedule {} => json!(client.set_schedule(None).await?),
        Call::ChangeSettings { values } => json!(client.change_settings(values).await?),
        Call::SetUpdateLimit { statistic, limit } => json!(client.set_update_limit(statistic, limit).await?),
        Call::GetStatus {} => json!(client.get_status().await?),
        Call::ListSites {} => json!(client.list_sites().await?),
        Call::SetMaxWeight { site, max_weight } => json!(client.set_max_weight(site, max_weight).await?),
        Call::RevokeSite { site } => json!(client.revoke_site(site).await?),
        Call::ListNodes {} => json!(client.list_nodes().await?),
        Call::DrainNode { node } => json!(client.drain_node(node).await?),
        Call::RemoveNode { node, force } => json!(client.remove_node(node, force).await?),
    })
}

/// Returns a `shardfold.views.ModelDescription`.
fn describe_model(model: &Model) -> Value {
    let layout = model.build_full_layout();
    let names: HashSet<_> = layout.tensors.iter().map(|tensor| &tensor.name).collect();
    let mut tied = layout.metadata.clone();
    tied.retain(|name, stored_name| !names.contains(name) && names.contains(&*stored_name));
    let frozen = model.frozen.as_ref().map_or(json!([]), |frozen| describe_tensors(&frozen.layout));
    let tensors = describe_tensors(&model.layout);
    let files = model.files.as_ref().map_or(json!([]), |files| json!(files));
    json!({
        "origin": model.origin, "tensors": tensors, "frozen": frozen, "tied": tied, "metadata": layout.metadata,
        "files": files,
    })
}

/// Returns a list of `shardfold.views.TensorSpec`.
pub fn describe_tensors(layout: &Layout) -> Value {
    let tensors = layout.tensors.iter().map(|tensor| {
        let is_averaged = tensor.lane_type != LaneType::Byte;
        json!({"name": tensor.name, "dtype": tensor.dtype, "shape": tensor.shape, "is_averaged": is_averaged})
    });
    tensors.collect()
}
