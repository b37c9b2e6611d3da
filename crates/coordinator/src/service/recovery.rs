//! `shardfold recover`: reads what the restored coordinators lack from the aggregators, and logs it.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use shardfold_core::cluster::{Configuration, Recovery, TimelineCommand, Witnesses};
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::identity::Identity;
use shardfold_core::ids::{NodeName, RoundId, TimelineId};
use shardfold_core::protocol::metadata::{MetadataHead, MetadataPart, RecoveryOptions};

use super::aggregator_calls::read_part;
use super::restore_check::{format_names, propose_command, propose_command_as};
use crate::consensus::Replica;

/// The aggregators that have seen the lost entries.
struct Sources<'a> {
    replica: &'a Replica,
    heads: VecDeque<(NodeName, MetadataHead)>,
}

impl Sources<'_> {
    /// Tries each aggregator whose head `is_suitable`, from the one that answered last.
    async fn read_part<T: DeserializeOwned>(
        &mut self,
        part: MetadataPart,
        is_suitable: impl Fn(&MetadataHead) -> bool,
    ) -> Result<T> {
        let mut cause = String::new();
        for _ in 0..self.heads.len() {
            let (node, head) = &self.heads[0];
            if is_suitable(head) {
                match read_part(self.replica, node, &head.address, part).await {
                    Ok(value) => return Ok(value),
                    Err(error) => cause = format!("{node}: {error:#}"),
                }
            }
            self.heads.rotate_left(1);
        }
        Err(Error::new(ErrorCode::Conflict, format!("no aggregator has a readable record of it ({cause})")))
    }
}

pub async fn recover_state(
    replica: Arc<Replica>,
    witnesses: Witnesses,
    caller: Identity,
    options: RecoveryOptions,
) -> Result<()> {
    let machine = &replica.storage.machine;
    let mut sources = Sources { replica: &replica, heads: witnesses.list_later_heads(&machine.read_state()).into() };
    let mut source = None;
    if let Some((_, latest)) = sources.heads.front().cloned() {
        let read = sources.read_part(MetadataPart::Configuration, |head| head.configuration == latest.configuration);
        let configuration: Configuration = read
            .await
            .map_err(|error| Error::new(error.code, format!("cannot recover the list of sites and nodes: {error}")))?;
        source = Some((latest, configuration));
    }
    let later_configuration = source.as_ref().map(|(_, configuration)| configuration);
    let silent_names = format_names(&witnesses.list_silent_aggregators(&machine.read_state(), later_configuration));
    if !silent_names.is_empty() && !options.skip_silent {
        let message = format!(
            "these aggregators have not reported, and may have seen later rounds: {silent_names}; start them, or pass \
             --skip-silent if they are lost"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }

    if let Some((latest, configuration)) = &source {
        let lost_rounds = machine.read_state().list_lost_rounds(latest, configuration);
        for id in lost_rounds {
            import_round(&mut sources, latest, RoundId(id), options).await?;
        }
    }
    let (timeline, has_silent_aggregator) = (TimelineId(rand::random()), !silent_names.is_empty());
    let command = match machine.read_state().get_suspension() {
        Some(_) => TimelineCommand::Recover(Box::new(Recovery { timeline, source, has_silent_aggregator })),
        None => TimelineCommand::Begin(timeline),
    };
    let caller = matches!(command, TimelineCommand::Recover(_)).then_some(caller);
    propose_command_as(&replica, caller, command).await.inspect(|()| tracing::info!(?options, "recovered"))
}

async fn import_round(
    sources: &mut Sources<'_>,
    latest: &MetadataHead,
    id: RoundId,
    options: RecoveryOptions,
) -> Result<()> {
    let import = async {
        let round = sources.read_part(MetadataPart::Round(id), |head| head.fork_count == latest.fork_count).await?;
        propose_command(sources.replica, TimelineCommand::ImportRound(round)).await
    };
    match import.await {
        Ok(()) => tracing::info!(round = %id, "recovered a round"),
        Err(error) if error.code != ErrorCode::Conflict => return Err(error),
        Err(error) if options.discard_unrecoverable => tracing::warn!(round = %id, "discarding a round: {error}"),
        Err(error) => {
            let message =
                format!("cannot recover round {id}: {error}; pass --discard-unrecoverable to delete its result");
            return Err(Error::new(error.code, message));
        }
    }
    Ok(())
}
