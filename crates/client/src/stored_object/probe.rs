//! Tests whether a store honors `If-None-Match` when it completes a multipart upload.

use rusty_s3::Credentials;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_object_store::{CHECKSUM_HEADER, Method, StatusCode, has_status, may_be_unsupported_header};

use super::{IF_ABSENT_HEADER, StoredObject, retry_request, sign_action};

/// The object with which the store is tested, beside the archived ones.
const PROBE_NAME: &str = ".shardfold-probe";
const PROBE_CONTENT: &str = "0";
/// Has the Base64 of the MD5 hash of `PROBE_CONTENT`.
const PROBE_CHECKSUM: (&str, &str) = (CHECKSUM_HEADER, "z80ghJXVZe9m59/5+Ydk2g==");
/// One attempt suffices unless concurrent commands delete the object before its completion.
const MAX_ATTEMPT_COUNT: usize = 8;

impl StoredObject {
    /// Fails with `Conflict` unless the store is shown to honor `If-None-Match`, without which one command could replace
    /// another's object.
    pub(crate) async fn check_conditional_writes(&self) -> Result<()> {
        let prefix = self.key.rsplit_once('/').map_or("", |(prefix, _)| prefix);
        let probe = Self { key: prefix.into(), ..self.clone() }.join_name(PROBE_NAME);
        let check_store = async || {
            let is_supported = probe.is_repeated_write_refused().await;
            // The credentials need not permit it. The next check then finds the object.
            if let Err(error) = probe.send_deletion().await {
                tracing::debug!("cannot delete {error}");
            }
            match is_supported {
                Ok(true) => Ok(()),
                Ok(false) => Err(self.build_unconditional_error("does not honor it")),
                // Amazon documents the condition.
                Err(error) if error.code == ErrorCode::Unauthorized && self.custom_endpoint.is_none() => Ok(()),
                Err(error) if error.code == ErrorCode::Unauthorized => Err(self.build_unconditional_error(&format!(
                    "cannot be tested for it until the credentials may write {error}"
                ))),
                Err(error) => Err(self.explain_refused_condition(error)),
            }
        };
        self.condition_check.get_or_try_init(check_store).await.copied()
    }

    async fn is_repeated_write_refused(&self) -> Result<bool> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let upload_id = self.start_upload(&[]).await?;
            let outcome = self.write_twice(&upload_id).await;
            if outcome.is_err() {
                _ = self.send_abort(&upload_id).await;
            }
            match outcome {
                Err(error) if has_status(&error, StatusCode::PRECONDITION_FAILED) => return Ok(true),
                // The upload is not found if a completion has succeeded and its response was lost.
                Err(error) if has_status(&error, StatusCode::CONFLICT) || error.code == ErrorCode::NotFound => {}
                outcome => outcome?,
            }
        }
        Ok(false)
    }

    /// Makes the object exist, and then completes `upload_id` on the condition that it does not.
    async fn write_twice(&self, upload_id: &str) -> Result<()> {
        let headers = [PROBE_CHECKSUM];
        let sign_part = |credentials: &Credentials| {
            sign_action(self.bucket.upload_part(Some(credentials), &self.key, 1, upload_id), &headers)
        };
        let part = retry_request(|_| self.send_request(Method::PUT, &headers, PROBE_CONTENT, sign_part)).await?;
        let entity_tags = [part.get_header("etag")?.to_owned()];
        let headers = [IF_ABSENT_HEADER, PROBE_CHECKSUM];
        let sign_object =
            |credentials: &Credentials| sign_action(self.bucket.put_object(Some(credentials), &self.key), &headers);
        match retry_request(|_| self.send_request(Method::PUT, &headers, PROBE_CONTENT, sign_object)).await {
            Err(error) if !has_status(&error, StatusCode::PRECONDITION_FAILED) => Err(error),
            _ => retry_request(|_| self.send_completion(upload_id, &entity_tags, &[IF_ABSENT_HEADER])).await,
        }
    }

    /// Takes the error of a request with `IF_ABSENT_HEADER`.
    pub(super) fn explain_refused_condition(&self, error: Error) -> Error {
        match may_be_unsupported_header(&error) {
            true => self.build_unconditional_error(&format!("has refused it ({error})")),
            false => error,
        }
    }

    fn build_unconditional_error(&self, cause: &str) -> Error {
        let message = format!(
            "only a write with If-None-Match keeps a concurrent command's object, and the store of bucket {} {cause}; \
             pass --overwrite if no other command writes these keys",
            self.bucket.name()
        );
        Error::new(ErrorCode::Conflict, message)
    }
}
