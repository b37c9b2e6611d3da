//! Decides which objects of a round to write or delete, and completes them so that the weights appear last.

use std::collections::VecDeque;

use shardfold_core::digest::Digest;
use shardfold_core::error::{Error, ErrorCode, Result};
use shardfold_core::layout::{Layout, MANIFEST_KEY};
use shardfold_core::protocol::view::RoundView;

use super::Content;
use super::import::parse_entry;
use super::manifest::ArchiveManifest;
use super::state_file::{LEARNING_RATE_STEP_KEY, build_state_layout, combine_digests};
use crate::client::Client;
use crate::fetch::RoundResult;
use crate::stored_object::{ObjectIdentity, Sidecar, StoredObject, open_tensors};

/// In the order of their completion.
const SIDECARS: [(Sidecar, Content); 2] =
    [(Sidecar::ModelFiles, Content::ModelFiles), (Sidecar::OptimizerState, Content::OptimizerState)];

struct PlannedObject {
    object: StoredObject,
    content: Content,
    identity: ObjectIdentity,
}

struct ArchivePlan {
    /// The weights are last.
    objects: Vec<PlannedObject>,
    /// The keys of the sidecars that the round does not have.
    unused_sidecars: Vec<StoredObject>,
    /// `None` for the objects of a release before 0.8.0.
    manifest: Option<ArchiveManifest>,
}

impl ArchivePlan {
    fn without_manifest(result: &RoundResult, weights: &StoredObject) -> Result<Self> {
        let sidecars = SIDECARS.map(|(sidecar, content)| Some((weights.locate_sidecar(sidecar)?, content)));
        let mut plan = Self { objects: Vec::new(), unused_sidecars: Vec::new(), manifest: None };
        for (object, content) in sidecars.into_iter().flatten().chain([(weights.clone(), Content::Result)]) {
            match content.build_identity(result)? {
                Some(identity) => plan.objects.push(PlannedObject { object, content, identity }),
                None => plan.unused_sidecars.push(object),
            }
        }
        Ok(plan)
    }

    /// A round whose state is missing lists that sidecar too, so that no publish takes its weights for the whole round.
    fn add_manifest(&mut self, view: &RoundView) {
        let hash_object = |PlannedObject { identity, .. }: &PlannedObject| {
            Digest::hash_parts(&[identity.header.as_deref().unwrap_or_default(), identity.data_digest.as_bytes()])
        };
        let position = [&view.learning_rate_step_count.to_le_bytes()[..], &[view.is_state_missing.into()]];
        let id = combine_digests(self.objects.iter().map(hash_object).chain([Digest::hash_parts(&position)]));
        let is_listed = |&(sidecar, content): &(Sidecar, Content)| {
            self.objects.iter().any(|planned| planned.content == content)
                || sidecar == Sidecar::OptimizerState && view.is_state_missing
        };
        let sidecars = SIDECARS.into_iter().filter(is_listed).map(|(sidecar, _)| sidecar).collect();
        for planned in &mut self.objects {
            planned.identity = ObjectIdentity { header: None, data_digest: id.clone() };
        }
        self.manifest = Some(ArchiveManifest { id, sidecars });
    }

    async fn has_stored_weights(&self) -> Result<bool> {
        let PlannedObject { object, identity, .. } = self.objects.last().expect("every round has weights");
        Ok(object.compare_content(Some(identity)).await? == Some(true))
    }

    async fn has_stored_object(&self) -> Result<bool> {
        for PlannedObject { object, identity, .. } in &self.objects {
            if object.compare_content(Some(identity)).await? == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the objects that the store lacks. Fails if it has one that a publish would take instead of the round's.
    async fn list_missing_objects(&self, view: &RoundView) -> Result<Vec<&PlannedObject>> {
        let build_error = |object: &StoredObject| {
            let message = format!("{object} exists and is not round {}; pass --overwrite to replace it", view.round);
            Err(Error::new(ErrorCode::Conflict, message))
        };
        let mut missing = Vec::new();
        for planned @ PlannedObject { object, content, identity } in self.objects.iter().rev() {
            match object.compare_content(Some(identity)).await? {
                None => missing.insert(0, planned),
                Some(false) => return build_error(object),
                // Release 0.6.0 omits the step count.
                Some(true) if self.manifest.is_none() && *content == Content::OptimizerState => {
                    let state = open_tensors(&object.to_string()).await?;
                    if parse_entry(&state, LEARNING_RATE_STEP_KEY, str::parse::<u64>)? != view.learning_rate_step_count
                    {
                        return build_error(object);
                    }
                }
                Some(true) => {}
            }
        }
        for object in self.unused_sidecars.iter().filter(|_| self.manifest.is_none()) {
            if object.compare_content(None).await?.is_some() {
                return build_error(object);
            }
        }
        Ok(missing)
    }
}

impl Client {
    /// Returns false if all objects were there already.
    pub(super) async fn write_objects(
        &self,
        result: &RoundResult,
        weights: &StoredObject,
        should_overwrite: bool,
    ) -> Result<bool> {
        let view = self.get_round(result.round).await?;
        let mut plan = ArchivePlan::without_manifest(result, weights)?;
        // The objects that an earlier release has archived stay, and get the missing ones in that release's format.
        if should_overwrite || view.is_state_missing || !plan.has_stored_object().await? {
            plan.add_manifest(&view);
        }
        let changes =
            if should_overwrite { plan.objects.iter().collect() } else { plan.list_missing_objects(&view).await? };
        if changes.is_empty() {
            return Ok(false);
        }
        if !should_overwrite {
            weights.check_conditional_writes().await?;
        }
        // No object changes until all parts are stored. Weights never appear before their sidecars, nor lose them first.
        let (mut uploads, mut written) = (VecDeque::new(), Vec::new());
        let writing = async {
            for planned in changes {
                let mut layout = self.build_object_layout(result, planned.content, &view).await?;
                if let Some(manifest) = &plan.manifest {
                    layout.metadata.insert(MANIFEST_KEY.into(), serde_json::json!(manifest).to_string());
                }
                let PlannedObject { object, content, identity } = planned;
                uploads.push_back((planned, self.upload_parts(result, object, *content, &layout, identity).await?));
            }
            while let Some((planned, (id, entity_tags))) = uploads.front() {
                if planned.object.complete_upload(id, entity_tags, &planned.identity, should_overwrite).await? {
                    written.push(*planned);
                }
                uploads.pop_front();
            }
            Ok(())
        };
        let outcome: Result<()> = writing.await;
        for (planned, (id, _)) in &uploads {
            planned.object.abort_upload(id).await;
        }
        // An object with another manifest keeps every command from completing this one, so none needs its sidecars.
        if matches!(outcome, Err(Error { code: ErrorCode::Conflict, .. })) && plan.manifest.is_some() {
            for PlannedObject { object, identity, .. } in written {
                if object.compare_content(Some(identity)).await? == Some(true) {
                    object.delete_object().await?;
                }
            }
        }
        outcome?;
        if should_overwrite {
            for object in &plan.unused_sidecars {
                if object.is_archived().await? && plan.has_stored_weights().await? {
                    object.delete_object().await?;
                }
            }
        }
        for PlannedObject { object, identity, .. } in &plan.objects {
            if object.compare_content(Some(identity)).await? != Some(true) {
                return Err(object.build_conflict_error());
            }
        }
        Ok(true)
    }

    async fn build_object_layout(&self, result: &RoundResult, content: Content, view: &RoundView) -> Result<Layout> {
        if let Some(layout) = content.build_layout(result) {
            return Ok(layout);
        }
        let step_count = self.count_adam_steps(result.round).await?;
        Ok(build_state_layout(&result.clone().skip_frozen_tensors(), step_count, view.learning_rate_step_count))
    }
}
