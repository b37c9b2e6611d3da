//! An aggregator's part in an optimizer's step, a rollback or an import. The operator's upload of state takes no time.

use shardfold_core::digest::Digest;
use shardfold_core::ids::SliceIndex;
use shardfold_core::step::{StepBuffers, StepOrder};
use shardfold_core::sum_name::SumKey;

use crate::Simulation;
use crate::aggregator::Aggregator;
use crate::disk::{StoredSum, compute_content_digest};
use crate::state_import::encode_velocity;

impl Simulation {
    /// Computes the missing outputs of each owned slice whose inputs are stored.
    pub(crate) fn run_steps(&mut self, index: usize) {
        let Some(order) = self.aggregators[index].memory.step_order.clone() else { return };
        for (slice, inputs) in &order.slices {
            self.step_slice(index, &order, *slice, inputs);
        }
    }

    fn step_slice(&mut self, index: usize, order: &StepOrder, slice: SliceIndex, inputs: &[(SumKey, Digest)]) {
        let Aggregator { disk, memory, .. } = &mut self.aggregators[index];
        let outputs = order.outputs.iter().map(|&name| SumKey { name, slice });
        let missing_outputs: Vec<_> =
            outputs.filter(|key| !disk.sums.contains_key(key) && !memory.pending_outputs.contains(key)).collect();
        let is_stored = |(key, digest): &(SumKey, Digest)| disk.sums.get(key).is_some_and(|sum| sum.digest == *digest);
        if missing_outputs.is_empty() || !inputs.iter().all(is_stored) {
            return;
        }
        if inputs.iter().any(|(key, _)| disk.sums[key].is_corrupt) {
            return self.scrub_sums(index);
        }
        let (vector, geometry) = memory.geometry.clone().expect("a live round has a geometry");
        let mut buffers = StepBuffers::new(&vector, geometry.clone(), &order.step);
        buffers.start_range(geometry.get_slice_lanes(slice));
        for (key, _) in inputs {
            buffers.get_input_mut(key.name.kind).copy_from_slice(&disk.sums[key].bytes);
        }
        buffers.apply_step(&order.step, order.total_weight).expect("the step is finite");
        memory.pending_outputs.extend(&missing_outputs);
        for key in missing_outputs {
            let bytes = match order.step.find_imported_digest(key) {
                Some(_) => encode_velocity(&geometry, slice),
                None => buffers.get_output(key.name.kind).to_vec(),
            };
            let digest = compute_content_digest(key, self.config.block_lane_count, &bytes);
            self.check_sealed_sum(key, digest);
            self.schedule_write(index, bytes.len(), move |simulation| {
                simulation.aggregators[index].memory.pending_outputs.remove(&key);
                if !simulation.draw_disk_error(index) {
                    simulation.register_sum(
                        index,
                        key,
                        StoredSum { digest, bytes, is_durable: true, is_corrupt: false },
                    );
                }
            });
        }
    }
}
