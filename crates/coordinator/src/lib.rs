//! Raft replication of metadata and the control service.
