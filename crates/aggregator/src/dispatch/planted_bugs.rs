//! Wrong arithmetic behind failpoints, which shows that the fault tests catch it. Release builds contain none of it.

use shardfold_core::fold::FoldJob;

use crate::buffer::Block;

#[cfg(not(feature = "failpoints"))]
pub fn corrupt_job(job: FoldJob<Block>) -> FoldJob<Block> {
    job
}

#[cfg(feature = "failpoints")]
pub fn corrupt_job(mut job: FoldJob<Block>) -> FoldJob<Block> {
    if fail::eval("bug-arrival-order", |_| ()).is_some() {
        job.inputs.sort_by_key(|input| input.arrived_at);
    }
    if let Some(input) = job.inputs.first()
        && fail::eval("bug-double-count", |_| ()).is_some()
    {
        // The seal would detect a second checksum.
        let mut duplicate = input.clone();
        duplicate.checksum = Some(Default::default());
        job.inputs.push(duplicate);
    }
    job
}
