//! Fold runtime, spool, sum store, replication and download service.
