//! The permanent records, and inclusion receipts.

use std::sync::Arc;

use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::geometry::{Geometry, RoundKind};
use shardfold_core::ids::{RoundId, SiteId, Version};
use shardfold_core::model::Model;
use shardfold_core::protocol::control::{Request, Response};
use shardfold_core::protocol::records::{
    ActionRecord, Inclusion, ReaderRecord, RecordGaps, RoundRecord, SignedReceipt,
};
use shardfold_pki::receipt::verify_signature;

use crate::client::{Client, expect_response};
use crate::model::{bind_update, open_tensors};
use crate::narrowed_source::apply_narrowing;
use crate::narrowing::Narrowing;
use crate::source::Update;
use crate::submit::{build_digest_tree, scan_update};

impl Client {
    /// Returns the next ended rounds after `after`, or none at the end.
    pub async fn list_round_records(&self, after: RoundId) -> Result<Vec<RoundRecord>> {
        expect_response!(self.call(Request::ListRoundRecords { after }).await?, Response::RoundRecords(page) => page)
    }

    /// Returns the next actions after `after`, or none at the end.
    pub async fn list_actions(&self, after: Version) -> Result<Vec<ActionRecord>> {
        expect_response!(self.call(Request::ListActions { after }).await?, Response::Actions(page) => page)
    }

    /// Returns the readers of the next committed rounds after `after`, or none at the end.
    pub async fn list_readers(&self, after: RoundId) -> Result<Vec<ReaderRecord>> {
        expect_response!(self.call(Request::ListReaders { after }).await?, Response::Readers(page) => page)
    }

    pub async fn get_record_gaps(&self) -> Result<RecordGaps> {
        expect_response!(self.call(Request::GetRecordGaps).await?, Response::RecordGaps(gaps) => gaps)
    }

    /// Only an operator names the `site`.
    pub async fn get_receipt(&self, round: RoundId, site: Option<SiteId>) -> Result<SignedReceipt> {
        let response = self.call(Request::GetReceipt { round, site }).await?;
        let receipt = expect_response!(response, Response::Receipt(receipt) => receipt)?;
        Ok(SignedReceipt { model: Some(self.select_model(round).get_model().await?), ..receipt })
    }
}

/// Checks the signature and, if `update` is given, that it is the included update. It uses no network.
pub async fn verify_receipt(
    receipt: SignedReceipt,
    ca_certificate: &str,
    retired_ca_count: u32,
    update: Option<Update>,
) -> Result<Inclusion> {
    let inclusion = verify_signature(&receipt, ca_certificate, retired_ca_count)?;
    let Some(update) = update else { return Ok(inclusion) };
    let Inclusion { round, site, weight, update_digest, ref vector, model_digest, .. } = inclusion;
    let is_signed = |model: &Model| {
        model.layout.compute_id() == vector.layout_id
            && model_digest.is_none_or(|digest| digest == model.compute_binding_digest())
    };
    let mut model = receipt.model.filter(is_signed).ok_or_else(|| {
        Error::new(ErrorCode::VerificationFailed, "the receipt's model is missing, or is not the signed one")
    })?;
    let mut has_unsigned_parts = false;
    if model_digest.is_none() {
        let metadata = std::mem::take(&mut Arc::make_mut(&mut model.layout).metadata);
        has_unsigned_parts = model.frozen.take().is_some() || !metadata.is_empty();
    }
    let source = bind_update(open_tensors(update).await?, &model).await.map_err(|mut error| {
        if has_unsigned_parts && error.code == ErrorCode::LayoutMismatch {
            error.message +=
                "; a receipt without model_digest proves no frozen or tied tensor, so run `receipt get` again";
        } else if error.code == ErrorCode::LayoutMismatch {
            error.code = ErrorCode::VerificationFailed;
        }
        error
    })?;
    let geometry = Arc::new(Geometry::new(vector, RoundKind::Average));
    let source = apply_narrowing(source, Narrowing::new(&model.layout, inclusion.update_dtype));
    let scan = scan_update(source, geometry.clone(), geometry.iterate_slices().collect(), weight, None, None).await?;
    let tree = scan.ok().map(|scans| build_digest_tree(&scans));
    if tree.is_some_and(|tree| [tree.get_root(), tree.get_checksum_root()].contains(&update_digest)) {
        return Ok(inclusion);
    }
    let message = format!("the given update is not the one that round {round} includes for site {site}");
    Err(Error::new(ErrorCode::VerificationFailed, message))
}
