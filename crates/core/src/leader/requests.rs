//! Maps each request to a reply or a command.

use super::access::{handle_certificate_report, propose_change};
use super::announcement::{build_announcement_error, find_withheld_round};
use super::authorization::{authorize_request, get_participant, is_known};
use super::period::SiteTimes;
use super::records::{HistoryPage, build_inclusion};
use super::round_options::check_new_options;
use super::step::build_step_abort;
use super::views::build_round_view;
use super::{Leader, NextAction, Topic};
use crate::cluster::{ClusterState, Command, Outcome, Round};
use crate::digest::Digest;
use crate::error::{Error, ErrorCode, Result};
use crate::geometry::RoundKind;
use crate::identity::Identity;
use crate::ids::{RoundId, SiteId, UnixMillis};
use crate::layout::ARCHIVE_KEYS;
use crate::metrics::check_metrics;
use crate::model::Model;
use crate::protocol::access::AccessChange;
use crate::protocol::control::{Request, Response};
use crate::protocol::report::SiteReport;
use crate::protocol::view::{RoundState, SiteOutcome};
use crate::role::OperatorRole;
use crate::settings::NodeSpec;

/// Returns whether the coordinator must confirm its leadership and apply its log before it handles `request`.
///
/// The other requests are logged, or their reply stays true however old the coordinator's state is.
pub fn is_linearizable(request: &Request) -> bool {
    !matches!(
        request,
        Request::PollSite { known_serial: 1.., .. }
            | Request::ReportDownload(_)
            | Request::ReleaseDownload { .. }
            | Request::Register { .. }
            | Request::Report(_)
            | Request::PollAssignment { .. }
    )
}

/// Sites learn only the addresses that they dial.
fn build_directory(state: &ClusterState, identity: &Identity) -> Response {
    let mut nodes: Vec<NodeSpec> = state.iterate_nodes().map(|node| state.apply_gateway(node)).collect();
    if matches!(identity, Identity::Site { .. }) {
        nodes.iter_mut().for_each(|node| node.private_address.clone_from(&node.public_address));
    }
    Response::Directory { nodes, settings: state.build_effective_settings() }
}

fn handle_offer(
    state: &ClusterState,
    now_ms: UnixMillis,
    identity: &Identity,
    request: &Request,
) -> Result<NextAction> {
    let &Request::Offer { round: id, offer, layout_id, base, waited_ms, ref metrics } = request else {
        unreachable!("the caller matched")
    };
    check_metrics(metrics)?;
    let expected_id = state.find_model(id).vector.layout_id;
    if layout_id != expected_id {
        let message = format!("the update has layout {layout_id:?}, but the model has layout {expected_id:?}");
        return Err(Error::new(ErrorCode::LayoutMismatch, message));
    }
    let round = &*state.load_round(id)?;
    let site = get_participant(round, identity)?;
    if let Some(reply) = round.get_settled_reply(site, offer) {
        reply?;
        round.check_repeated_content_proof(site, offer)?;
        return round
            .check_repeated_declaration(site, offer.updates, base)
            .map(|()| NextAction::Respond(Response::Done));
    }
    state.check_base(base.filter(|&base| round.base.is_none() && base >= id))?;
    // A cold round's record never changes, so its refusal is not logged.
    if state.get_round(id).is_err() {
        round.check_offer(site, offer, base, Default::default())?;
    }
    if state.is_offer_age_uncertain(round, now_ms, waited_ms) {
        return Err(build_resumption_error());
    }
    Ok(NextAction::Propose(Command::Offer { round: id, site, offer, base, waited_ms, metrics: metrics.clone() }))
}

/// A delayed request can only drop the site, which a resumed submit then reports.
fn handle_withdrawal(state: &ClusterState, identity: &Identity, id: RoundId) -> Result<NextAction> {
    let round = &*state.load_round(id)?;
    let site = get_participant(round, identity)?;
    if round.get_site_outcome(site) != SiteOutcome::Uploading {
        return Ok(NextAction::Respond(Response::Done));
    }
    let reason = Error::new(ErrorCode::DroppedBadData, format!("site {site} could not read its update in round {id}"));
    Ok(NextAction::Propose(Command::DropSites { round: id, drops: vec![(site, reason)] }))
}

/// The caller repeats its request to this coordinator.
fn build_resumption_error() -> Error {
    Error::new(ErrorCode::Overloaded, "the leader is resuming after an outage")
}

fn handle_enrollment(
    state: &ClusterState,
    now_ms: UnixMillis,
    site: SiteId,
    secret: &str,
    request_pem: &str,
) -> Result<NextAction> {
    let [secret_hash, request_hash] = [secret, request_pem].map(|text| Digest::hash_parts(&[text.as_bytes()]));
    // Checking first keeps a peer without a certificate from growing the log.
    state.check_enrollment(now_ms, site, secret_hash, request_hash)?;
    Ok(NextAction::Propose(Command::Enroll { site, secret_hash, request_hash }))
}

fn handle_issuance(state: &ClusterState, subject: &Identity, request_pem: &str) -> Result<NextAction> {
    if !is_known(state, subject) {
        return Err(Error::new(ErrorCode::NotFound, format!("{subject} does not exist or is revoked")));
    }
    let identity = match *subject {
        Identity::Site { site, .. } => state.get_site_identity(site),
        _ => subject.clone(),
    };
    Ok(NextAction::Sign { identity, request_pem: request_pem.into() })
}

fn is_awaited_round(round: &Round, after: RoundId, identity: &Identity) -> bool {
    let is_invited = match identity {
        Identity::Site { site, .. } => round.shape.kind == RoundKind::Average && round.is_invited(*site),
        _ => true,
    };
    round.shape.round > after && round.state == RoundState::Open && !round.is_unannounced() && is_invited
}

pub(super) fn wait_or_respond(may_wait: bool, topic: Topic, response: impl FnOnce() -> Response) -> NextAction {
    if may_wait { NextAction::Wait(topic) } else { NextAction::Respond(response()) }
}

impl Leader {
    /// `identity` is `None` for a peer without a client certificate.
    pub fn handle_request(
        &mut self,
        state: &ClusterState,
        now_ms: UnixMillis,
        identity: Option<&Identity>,
        request: &Request,
        may_wait: bool,
    ) -> NextAction {
        self.advance_to(state, now_ms);
        let result = match (identity, request) {
            (_, Request::Enroll { .. }) if self.is_resuming() => Err(build_resumption_error()),
            (_, Request::Enroll { site, secret, request_pem }) => {
                handle_enrollment(state, now_ms, *site, secret, request_pem)
            }
            (None, _) => Err(Error::new(ErrorCode::Unauthorized, "this request needs a client certificate")),
            (Some(identity), _) => authorize_request(state, identity, request)
                .and_then(|()| self.dispatch_request(state, identity, request, may_wait)),
        };
        let result = match &result {
            Ok(NextAction::Propose(command)) => state.check_feature_version(command).and(result),
            _ => result,
        };
        match result {
            Ok(NextAction::Propose(_)) if self.is_resuming() => {
                wait_or_respond(may_wait, Topic::Reports, || Response::Error(build_resumption_error()))
            }
            result => result.unwrap_or_else(|error| NextAction::Respond(Response::Error(error))),
        }
    }

    /// Turns the result of a proposed request into `Respond` or `Sign`.
    pub fn complete_request(
        &mut self,
        state: &ClusterState,
        caller: Option<&Identity>,
        request: &Request,
        result: Result<Outcome>,
    ) -> NextAction {
        // Only operators open and change rounds.
        let show_round = |id| {
            Ok(NextAction::Respond(Response::Round(build_round_view(
                state,
                &*state.load_round(id)?,
                &Identity::AUTHORITY,
            ))))
        };
        let action = result.and_then(|outcome| match (outcome, request) {
            (Outcome::Opened(round), _)
            | (_, &(Request::ChangeRound { round, .. } | Request::AttachMetrics { round, .. })) => show_round(round),
            (Outcome::Registered(incarnation), _) => Ok(NextAction::Respond(Response::Registered(incarnation))),
            (_, Request::Enroll { site, request_pem, .. }) => {
                handle_issuance(state, &state.get_site_identity(*site), request_pem)
            }
            (_, Request::IssueCertificate { identity, request_pem }) => handle_issuance(state, identity, request_pem),
            (Outcome::Generation(generation), Request::AddOperator { name, request_pem, role }) => {
                handle_issuance(state, &Identity::build_operator_with_role(name, generation, *role), request_pem)
            }
            (Outcome::Generation(generation), Request::RenewCertificate { request_pem })
                if let Some(Identity::Operator { name, role, .. }) = caller =>
            {
                handle_issuance(state, &Identity::build_operator_with_role(name, generation, *role), request_pem)
            }
            (_, Request::ReportCertificate(_)) => {
                Ok(NextAction::Respond(Response::TrustedCas(state.get_trusted_cas())))
            }
            (_, &Request::GetDownload { selector, reader, version }) if let Some(identity) = caller => {
                match self.handle_download(state, identity, selector, reader, version, false)? {
                    // A later round has committed meanwhile, so the caller asks again.
                    NextAction::Propose(_) => Ok(NextAction::Respond(Response::Pending)),
                    action => Ok(action),
                }
            }
            (_, &Request::RenewDownload { name, reader, known_hash, .. }) if let Some(identity) = caller => {
                match self.handle_renewal(state, identity, name, reader, known_hash, false)? {
                    NextAction::Propose(_) => Ok(NextAction::Respond(Response::Done)),
                    action => Ok(action),
                }
            }
            (Outcome::Done | Outcome::Generation(_), _) => Ok(NextAction::Respond(Response::Done)),
        });
        action.unwrap_or_else(|error| NextAction::Respond(Response::Error(error)))
    }

    fn dispatch_request(
        &mut self,
        state: &ClusterState,
        identity: &Identity,
        request: &Request,
        may_wait: bool,
    ) -> Result<NextAction> {
        let respond = NextAction::Respond;
        let propose = NextAction::Propose;
        if let Identity::Site { site, .. } = *identity {
            let now_ms = self.clock.get_wall_time();
            let activity = self.observations.record_contact(state, site, now_ms);
            if matches!(request, Request::ReleaseDownload { report: Some(report), .. } if report.received_fraction > 0.0)
            {
                activity.downloaded_at_ms = now_ms;
            }
        }
        if let Some(round) = find_withheld_round(state, request) {
            return Ok(wait_or_respond(may_wait, Topic::Rounds, || Response::Error(build_announcement_error(round))));
        }
        Ok(match request {
            &Request::GetModel { with_layout, round } => {
                let id = round.unwrap_or(RoundId(u64::MAX));
                let Model { layout, vector, frozen, files, .. } = state.find_model(id);
                let (layout, frozen, files) =
                    if with_layout { (Some(layout), frozen, files) } else { (None, None, None) };
                let retired_ca_count = state.get_trusted_cas().first_index;
                respond(Response::Model {
                    name: state.find_model_name(id),
                    vector,
                    layout,
                    frozen,
                    files,
                    retired_ca_count,
                })
            }
            Request::GetDirectory => respond(build_directory(state, identity)),
            Request::RenewCertificate { .. } if identity.is_operator() => {
                propose_change(identity, AccessChange::RenewOperator)
            }
            Request::AddOperator { name, role, .. } => {
                propose_change(identity, AccessChange::AddOperator { name: name.clone(), role: *role })
            }
            // A retirement closes the connection before its reply, so the request is always repeated.
            &Request::ChangeAccess(AccessChange::RetireCa { retired_count, .. })
                if retired_count <= state.get_trusted_cas().first_index =>
            {
                respond(Response::Done)
            }
            Request::ChangeAccess(change) => propose_change(identity, change.clone()),
            Request::GetAccess => respond(Response::Access(state.build_access_view())),
            Request::ReportCertificate(record) => handle_certificate_report(state, record),
            Request::RenewCertificate { request_pem } => handle_issuance(state, identity, request_pem)?,
            Request::IssueCertificate { identity: subject, request_pem } => {
                handle_issuance(state, subject, request_pem)?;
                propose(Command::IssueCertificate { identity: subject.clone() })
            }
            Request::Enroll { .. } => unreachable!("handle_request handles enrollment"),

            Request::Offer { .. } => handle_offer(state, self.clock.get_wall_time(), identity, request)?,
            &Request::Decline { round } => {
                let record = state.load_round(round)?;
                let site = get_participant(&record, identity)?;
                match state.is_cold(round) {
                    true => Round::clone(&record).decline(site).map(|()| respond(Response::Done))?,
                    false => propose(Command::Decline { round, site }),
                }
            }
            &Request::Withdraw { round } => handle_withdrawal(state, identity, round)?,
            Request::PollSite { round, known_serial, report } => {
                self.handle_site_poll(state, identity, *round, *known_serial, report, may_wait)?
            }
            Request::GetRound { round } => {
                respond(Response::Round(build_round_view(state, &*state.load_round(*round)?, identity)))
            }
            Request::WaitRound { round, is_observer } => {
                let round = &*state.load_round(*round)?;
                if round.is_live() && identity.check_role(OperatorRole::Rounds).is_ok() && !is_observer {
                    self.publisher_seen_at = self.clock.get_now();
                }
                wait_or_respond(may_wait && round.is_live(), Topic::Rounds, || {
                    Response::Round(build_round_view(state, round, identity))
                })
            }
            Request::WaitNextRound { after } => {
                match state.get_live_round().filter(|round| is_awaited_round(round, *after, identity)) {
                    Some(round) => respond(Response::Round(build_round_view(state, round, identity))),
                    None => wait_or_respond(may_wait, Topic::Rounds, || Response::Pending),
                }
            }
            Request::ListRounds => NextAction::ReadHistory(HistoryPage::Summaries { before: RoundId(u64::MAX) }),
            Request::ListRoundsBefore { round } => NextAction::ReadHistory(HistoryPage::Summaries { before: *round }),
            Request::GetDownload { selector, reader, version } => {
                self.handle_download(state, identity, *selector, *reader, *version, may_wait)?
            }
            &Request::RenewDownload { name, reader, known_hash, .. } => {
                self.handle_renewal(state, identity, name, reader, known_hash, may_wait)?
            }
            Request::ReportDownload(report) => {
                self.download_order.record_report(identity, report, false);
                respond(Response::Ticket(self.issue_ticket(state, identity)))
            }
            Request::ReleaseDownload { round, reader, report } => {
                report.iter().for_each(|report| self.download_order.record_report(identity, report, true));
                self.reader_pins.release_round(*round, identity, *reader);
                respond(Response::Done)
            }

            &Request::CheckFeatureVersion(required) => {
                state.require_feature_version(required).map(|()| respond(Response::Done))?
            }
            Request::OpenRound { request_id, options } => {
                if state.find_opened_round(*request_id).is_none() {
                    check_new_options(state, options, options.base.is_some())?;
                }
                let command = Command::OpenRound { request_id: *request_id, options: options.clone() };
                self.handle_opening(state, *request_id, || state.build_round(options), command, may_wait)?
            }
            &Request::OpenPublish { request_id, is_f32 } => {
                let command = Command::OpenPublish { request_id, is_f32 };
                let build_round = || Ok(state.build_typed_publish_round(is_f32));
                self.handle_opening(state, request_id, build_round, command, may_wait)?
            }
            &Request::OpenRollback { request_id, base } => {
                let command = Command::OpenRollback { request_id, base };
                self.handle_opening(state, request_id, || state.build_rollback_round(base), command, may_wait)?
            }
            &Request::OpenStateImport { request_id, base, ref imported_state, result_dtype } => {
                let command =
                    Command::OpenStateImport { request_id, base, imported_state: imported_state.clone(), result_dtype };
                let build_round = || state.build_import_round(base, imported_state.clone(), result_dtype);
                self.handle_opening(state, request_id, build_round, command, may_wait)?
            }
            &Request::ChangeArchive { ref destination, change } => {
                propose(Command::ChangeArchive { destination: destination.clone(), change })
            }
            Request::WaitUnarchivedRound(destination) => match state.collect_unarchived_rounds(destination)?.min() {
                Some(id) => {
                    respond(Response::Round(build_round_view(state, &*state.load_round(RoundId(id))?, identity)))
                }
                None => wait_or_respond(may_wait, Topic::Rounds, || Response::Pending),
            },
            &Request::FailStep { result, lane } => {
                build_step_abort(state, result, lane).map_or(respond(Response::Done), propose)
            }
            &Request::ChangeModel { request_id, ref model, is_f32, may_remove_files } => {
                let command = Command::ChangeModel { request_id, model: model.clone(), is_f32 };
                if state.find_opened_round(request_id).is_none() {
                    if !may_remove_files && model.files.is_none() && state.get_model().files.is_some() {
                        let message = "this change would remove the model's files; publish with release 0.7.0 or later";
                        return Err(Error::new(ErrorCode::UpgradeRequired, message));
                    }
                    if let Some(key) = ARCHIVE_KEYS.iter().find(|&&key| model.layout.metadata.contains_key(key)) {
                        let message = format!(
                            "the metadata entry {key:?} describes an archive, not a model; publish with release 0.8.0 or later"
                        );
                        return Err(Error::new(ErrorCode::UpgradeRequired, message));
                    }
                    let mut changed = state.clone();
                    let round = changed.open_model_change(request_id, model.clone(), is_f32)?;
                    if may_wait && !self.has_current_reports(state) {
                        return Ok(NextAction::Wait(Topic::Reports));
                    }
                    self.claim_capacity(&changed, changed.get_round(round)?)?;
                }
                propose(command)
            }
            &Request::ListRoundRecords { after } => NextAction::ReadHistory(HistoryPage::Records { after }),
            &Request::ListActions { after } => NextAction::ReadHistory(HistoryPage::Actions { after }),
            &Request::ListReaders { after } => NextAction::ReadHistory(HistoryPage::Readers { after }),
            Request::GetRecordGaps => respond(Response::RecordGaps(state.find_record_gaps())),
            &Request::GetReceipt { round, site } => {
                NextAction::SignReceipt(build_inclusion(state, identity, round, site)?)
            }
            &Request::ChangeRound { round, change } => propose(Command::ChangeRound { round, change }),
            Request::AttachMetrics { round, metrics } => {
                check_metrics(metrics)?;
                propose(Command::AttachMetrics { round: *round, metrics: metrics.clone().into_iter().collect() })
            }
            Request::ExplainRound { round } => {
                respond(Response::Explanation(self.explain_round(state, &*state.load_round(*round)?)))
            }
            Request::SetSchedule(schedule) => {
                if let Some(schedule) = schedule {
                    check_new_options(state, &schedule.options, schedule.is_base_latest)?;
                }
                propose(Command::SetSchedule(schedule.clone()))
            }
            Request::ChangeSettings(values) => propose(Command::ChangeSettings(values.clone())),
            &Request::SetSettings { site_timeout_ms, keep_rounds } => {
                propose(Command::SetSettings { site_timeout_ms, keep_rounds })
            }
            &Request::SetUpdateLimit { statistic, limit } => propose(Command::SetUpdateLimit { statistic, limit }),
            &Request::SetContentProof { is_required } => propose(Command::SetContentProof { is_required }),
            Request::AddSites(sites) => propose(Command::AddSites(sites.clone())),
            &Request::SetMaxWeight { site, max_weight } => propose(Command::SetMaxWeight { site, max_weight }),
            &Request::RevokeSite { site } => propose(Command::RevokeSite { site }),
            Request::ListSites => respond(Response::Sites(self.list_sites(state))),
            Request::AddNode(spec) => propose(Command::AddNode(spec.clone())),
            Request::DrainNode { node } => {
                state.check_failure_domains(Some(node))?;
                self.check_drain(state, node)?;
                propose(Command::DrainNode { node: node.clone() })
            }
            Request::RemoveNode { node, force } => {
                state.check_failure_domains(Some(node))?;
                let checked_index = self.aggregators.find_index(node).filter(|_| !force);
                let checked_at = checked_index.map(|_| state.version);
                match checked_index.map(|index| self.check_removal(state, index)) {
                    Some(Err(_)) if may_wait && self.aggregators.is_any_unknown() => NextAction::Wait(Topic::Reports),
                    Some(Err(error)) => return Err(error),
                    _ => propose(Command::RemoveNode { node: node.clone(), checked_at }),
                }
            }
            Request::ListNodes => respond(Response::Nodes(self.list_nodes(state))),
            Request::GetStatus => respond(Response::Status(Box::new(self.build_status(state)))),

            Request::Recover(_) => respond(Response::Done),
            // The coordinator reads its storage after this authorization.
            Request::ReadBackup(_) => respond(Response::Done),
            Request::PollMetadata(_)
            | Request::ReadMetadata { .. }
            | Request::Relay { .. }
            | Request::Tagged { .. }
            | Request::InstallAuthority { .. } => {
                return Err(Error::new(ErrorCode::Unauthorized, format!("{identity} may not make this request")));
            }

            &Request::Register { disk, boot_id, memory_limit_bytes, .. } => {
                let Identity::Aggregator(node) = identity else { unreachable!("only aggregators may register") };
                state.check_registration(node, memory_limit_bytes)?;
                propose(Command::Register { node: node.clone(), disk, boot_id })
            }
            Request::Report(report) => {
                let live_round = self.live.as_ref().map(|live| live.round);
                let is_resync_needed = self.aggregators.apply_report(report, live_round, self.clock.get_now())?;
                self.has_urgent_work |= self.aggregators.is_inventory_changed;
                self.changed_topics.insert(Topic::Reports);
                let withheld_fraction =
                    self.aggregators[self.aggregators.find_current(&report.holder)?].withheld_fraction;
                respond(Response::Reported { is_resync_needed, withheld_fraction })
            }
            Request::PollAssignment { holder, cursor } => {
                let index = self.aggregators.find_current(holder)?;
                let is_current = cursor.serial == self.aggregators[index].serial || cursor.version > state.version;
                // An exclusion ends only with a round.
                let pending_cursor = (!is_current && self.live.is_some()).then_some(*cursor);
                self.aggregators.record_assignment(index, pending_cursor, self.clock.get_now());
                let aggregator = &self.aggregators[index];
                if is_current {
                    wait_or_respond(may_wait, Topic::Aggregator(holder.node.clone()), || Response::Pending)
                } else {
                    respond(Response::Assignment(Box::new(self.build_assignment(state, aggregator, *cursor))))
                }
            }
        })
    }

    fn handle_site_poll(
        &mut self,
        state: &ClusterState,
        identity: &Identity,
        id: RoundId,
        known_serial: u64,
        report: &SiteReport,
        may_wait: bool,
    ) -> Result<NextAction> {
        if known_serial != 0 && id > state.last_round {
            return Err(Error::new(ErrorCode::Unavailable, format!("this coordinator has not applied round {id}")));
        }
        let round = &*state.load_round(id)?;
        let site = get_participant(round, identity)?;
        if let Some(live) = self.live.as_mut().filter(|live| live.round == id && round.members.contains_key(&site)) {
            live.site_times.entry(site).or_insert_with(|| SiteTimes {
                downloaded_at_ms: self.observations.find_activity(state, site).map_or(0, |it| it.downloaded_at_ms),
                hashing_ms: report.hashing_ms,
                offered_at_ms: round.get_offer_time(site),
            });
        }
        let outcome = round.get_site_outcome(site);
        if let Some(live) = self.live.as_mut().filter(|_| outcome == SiteOutcome::Accepted) {
            live.sites.record_probe_result(site, report, self.clock.get_now());
        }
        if let Some(live) = self.live.as_mut().filter(|_| outcome == SiteOutcome::Uploading) {
            if !may_wait {
                self.download_order.record_upload(site, id, report.bytes_sent, self.clock.get_now());
            }
            live.sites.record_heartbeat(site, report, &self.aggregators, self.clock.get_now());
            // A new leader learns the site ranges from the first reports. Replying earlier would disconnect the site.
            if may_wait && known_serial != 0 && live.is_inherited {
                return Ok(NextAction::Wait(Topic::SiteRanges));
            }
        }
        let is_unchanged = self.compute_site_serial(round, site) == known_serial;
        Ok(wait_or_respond(may_wait && is_unchanged, Topic::Site(site), || {
            if is_unchanged && report.is_view_cached {
                Response::Pending
            } else {
                Response::Site(self.build_site_view(round, site))
            }
        }))
    }

    /// Waits for reports that reflect the last commit or deletion, and refuses a round that the disks cannot hold.
    fn handle_opening(
        &mut self,
        state: &ClusterState,
        request_id: u64,
        build_round: impl FnOnce() -> Result<Round>,
        command: Command,
        may_wait: bool,
    ) -> Result<NextAction> {
        if state.find_opened_round(request_id).is_none() && state.get_live_round().is_none() {
            let capacity = self.claim_capacity(state, &build_round()?);
            if may_wait && (capacity.is_err() || !self.has_current_reports(state)) {
                return Ok(NextAction::Wait(Topic::Reports));
            }
            capacity?;
        }
        Ok(NextAction::Propose(command))
    }
}
