//! Averages federated training updates that are too big for one machine.
