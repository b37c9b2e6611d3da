//! Identifiers, arithmetic, messages and state machines, without I/O.
