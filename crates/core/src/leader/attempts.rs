//! Keeps an attempt that its client has abandoned from undoing a later change.
//!
//! TCP delivers a request even after the client has closed the connection. If another change has been decided since
//! the request can have been sent, the leader asks for it again, and only a client that still waits repeats it. This
//! needs no tag, so it also covers refused retries and calls that have timed out.

use super::authorization::authorize_request;
use super::{Leader, NextAction};
use crate::cluster::ClusterState;
use crate::error::{Error, ErrorCode};
use crate::identity::Identity;
use crate::ids::UnixMillis;
use crate::protocol::control::{LONG_POLL_MS, Request, RequestTag, Response};

/// A repetition up to this age is admitted in any case, so that concurrent operators cannot starve each other. No client
/// times out an attempt as early.
const MAX_REPETITION_AGE_MS: u64 = LONG_POLL_MS;

/// How a request has arrived.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub tag: Option<RequestTag>,
    /// The request was sent after this time: that of the previous response on its connection, or of the connection.
    pub sent_after_ms: u64,
    /// That response asked for a repetition.
    pub is_repetition: bool,
}

impl Leader {
    /// Like `handle_request`. A proposed command must be logged with the attempt's tag.
    pub fn handle_attempt(
        &mut self,
        state: &ClusterState,
        now_ms: UnixMillis,
        identity: Option<&Identity>,
        request: &Request,
        attempt: Attempt,
        may_wait: bool,
    ) -> NextAction {
        if !request.is_operator_change()
            || identity.is_none_or(|identity| authorize_request(state, identity, request).is_err())
        {
            return self.handle_request(state, now_ms, identity, request, may_wait);
        }
        if let Some(result) = attempt.tag.and_then(|tag| state.find_request_result(tag, now_ms)) {
            return self.complete_request(state, identity, request, result);
        }
        let is_awaited = attempt.is_repetition && now_ms <= attempt.sent_after_ms + MAX_REPETITION_AGE_MS;
        if attempt.sent_after_ms < self.last_change_at_ms && !is_awaited {
            let message = "another change has overtaken this request, so it must be repeated";
            return NextAction::Respond(Response::Error(Error::new(ErrorCode::Overloaded, message)));
        }
        let action = self.handle_request(state, now_ms, identity, request, may_wait);
        match &action {
            NextAction::Wait(_) => {}
            NextAction::Respond(Response::Error(error)) if error.code.is_transient() => {}
            _ => self.record_decided_change(now_ms),
        }
        action
    }

    /// Records that an operator's change was proposed or refused.
    pub fn record_decided_change(&mut self, now_ms: UnixMillis) {
        self.last_change_at_ms = now_ms;
    }
}
