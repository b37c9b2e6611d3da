//! Identities, mutual TLS, control calls and data frames.
