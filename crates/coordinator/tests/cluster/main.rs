//! Tests of real coordinators, without aggregators, through the control protocol.

mod recovery;
mod service;
mod support;
