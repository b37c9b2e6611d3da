//! Update files, submit, fetch and operator calls.
