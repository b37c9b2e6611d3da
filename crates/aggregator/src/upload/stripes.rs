//! Joins a site's further connections to the one that carries its upload.

use std::collections::HashMap;
use std::io;

use parking_lot::Mutex;
use shardfold_core::error::{Error, ErrorCode};
use shardfold_core::identity::Identity;
use shardfold_transport::{FrameReader, FrameWriter};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use crate::reply::send_reply;

pub struct Stripes {
    permits: Semaphore,
    sets: Mutex<HashMap<(Identity, u64), StripeSet>>,
}

struct StripeSet {
    arrivals: mpsc::UnboundedSender<FrameReader>,
    vacant_count: usize,
}

/// Admits stripes, and holds their memory, until it is dropped.
pub struct Registration<'a> {
    stripes: &'a Stripes,
    key: (Identity, u64),
    _permits: SemaphorePermit<'a>,
}

impl Stripes {
    pub fn new(connection_count: usize) -> Self {
        Self { permits: Semaphore::new(connection_count), sets: Mutex::default() }
    }

    /// Answers `DataRequest::Stripe`.
    pub async fn register_stream(
        &self,
        key: (Identity, u64),
        count: u32,
        reader: &mut FrameReader,
        writer: &mut FrameWriter,
    ) -> io::Result<Option<Registration<'_>>> {
        let count = self.permits.available_permits().min(count as usize);
        // Stripes replace the first connection, so one alone gains nothing.
        let registration = self.permits.try_acquire_many(count as u32).ok().filter(|_| count > 1).map(|permits| {
            self.sets.lock().insert(key.clone(), StripeSet { arrivals: reader.accept_stripes(), vacant_count: count });
            Registration { stripes: self, key, _permits: permits }
        });
        send_reply(writer, Ok(registration.as_ref().map_or(0, |_| count as u64))).await?;
        Ok(registration)
    }

    /// Answers `DataRequest::Join`.
    pub async fn join_stream(
        &self,
        key: (Identity, u64),
        reader: FrameReader,
        mut writer: FrameWriter,
    ) -> io::Result<()> {
        let is_joined = self.sets.lock().get_mut(&key).filter(|set| set.vacant_count > 0).is_some_and(|set| {
            set.vacant_count -= 1;
            set.arrivals.send(reader).is_ok()
        });
        let refusal = Error::new(ErrorCode::NotFound, format!("stream {} takes no further stripe", key.1));
        send_reply(&mut writer, is_joined.then_some(0).ok_or(refusal)).await?;
        writer.leave_open();
        Ok(())
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.stripes.sets.lock().remove(&self.key);
    }
}
