//! Serves one site with the tests' mock cluster until it is killed. bench/client_speed.py uses it to time a site
//! without the cost of folding and storing. Every round's result is MODEL itself.
//!
//! Usage: mock_cluster MODEL PROFILE AGGREGATOR_COUNT

#[allow(dead_code)]
#[path = "../tests/mock/mod.rs"]
mod mock;

use std::path::Path;

use shardfold_client::files::TensorSet;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [model, profile, aggregator_count] = arguments.as_slice() else {
        return Err("usage: mock_cluster MODEL PROFILE AGGREGATOR_COUNT".into());
    };
    let (tensors, aggregator_count) = (TensorSet::open(Path::new(model))?, aggregator_count.parse()?);
    let layout = tensors.build_layout(&[])?;
    let cluster =
        mock::MockCluster::start(layout, tensors.into_source(), aggregator_count, aggregator_count as u32 * 8);
    cluster.profile.save(Path::new(profile))?;
    println!("ready");
    std::future::pending().await
}
