//! Lets a request wait for an assignment that is still on its way.

use std::time::Duration;

use tokio::sync::watch;

/// How long a request may wait for an assignment that its sender has already seen the effect of.
const ASSIGNMENT_LAG: Duration = Duration::from_secs(1);

/// Repeats `attempt` after each of `assignments` until it succeeds, for `ASSIGNMENT_LAG` at most.
pub async fn retry_on_assignment<T, E>(
    mut assignments: watch::Receiver<()>,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let deadline = tokio::time::Instant::now() + ASSIGNMENT_LAG;
    loop {
        let result = attempt();
        if result.is_ok() || tokio::time::timeout_at(deadline, assignments.changed()).await.is_err() {
            return result;
        }
    }
}
