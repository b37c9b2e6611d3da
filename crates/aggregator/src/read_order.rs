//! Orders the reading of blocks that have already arrived, so that the fold works in cache.
//!
//! A block is *due* when its row lacks no earlier input. A due block is added as soon as it is decrypted, and its buffer
//! is reused at once; any other block costs a trip to memory and back. So each worker follows one row from site to
//! site, while the other blocks stay in their sockets. A worker without a due block takes any other, so no block ever
//! waits for the network, and the order has no effect on a sum.

use std::collections::VecDeque;
use std::time::Duration;

use shardfold_core::fold::BlockAddress;
use shardfold_core::ids::{SiteId, SliceIndex};
use tokio::sync::oneshot;

use crate::node::{Node, State};

/// A block that has waited this long goes first, so that its site never appears silent.
const MAX_WAIT: Duration = Duration::from_millis(30);

/// Has one permit for each worker. There are waiters only while no permit is free.
#[derive(Default)]
pub struct ReadQueue {
    held_permit_count: usize,
    next_ticket: u64,
    /// The oldest first.
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    ticket: u64,
    address: BlockAddress,
    /// As last checked. The block may have become due since.
    is_due: bool,
    queued_at: Duration,
    /// Takes the permit, and whether the choice of this block is final.
    grant: oneshot::Sender<bool>,
}

/// Fold order, which continues from the last site of a pass to the first of the next.
fn get_order_key(address: BlockAddress) -> (SliceIndex, u32, SiteId) {
    (address.slice, address.block, address.site)
}

impl ReadQueue {
    /// Passes on the permit with which `previous` was read.
    fn release_permit(&mut self, previous: BlockAddress, now: Duration, is_due: impl Fn(BlockAddress) -> bool) {
        let find_first = |is_candidate: &dyn Fn(BlockAddress) -> bool| {
            let candidates = self.waiters.iter().enumerate().filter(|(_, waiter)| is_candidate(waiter.address));
            candidates.min_by_key(|(_, waiter)| get_order_key(waiter.address)).map(|(index, _)| index)
        };
        let successor = find_first(&|address| {
            (address.slice, address.block) == (previous.slice, previous.block) && address.site > previous.site
        });
        let successor = successor.filter(|&index| is_due(self.waiters[index].address));
        let overdue = self.waiters.front().filter(|waiter| now > waiter.queued_at + MAX_WAIT).map(|_| 0);
        let chosen = overdue.or(successor).or_else(|| self.waiters.iter().position(|waiter| waiter.is_due));
        let Some(index) = chosen.or_else(|| find_first(&|_| true)) else { return self.held_permit_count -= 1 };
        if let Some(successor) = successor {
            self.waiters[successor].is_due = true;
        }
        let waiter = self.waiters.remove(index).expect("the index is a waiter's");
        // A cancelled waiter releases the permit when its `ReadPermit` is dropped.
        let _ = waiter.grant.send(chosen.is_some() || is_due(waiter.address));
    }
}

fn release_permit(state: &mut State, previous: BlockAddress, now: Duration) {
    let is_due = |address| state.round.as_ref().is_none_or(|round| round.engine.is_block_due(address));
    state.read_queue.release_permit(previous, now, is_due);
}

/// The right to read and add one block, or the request for it. It must not be held while waiting for a socket.
pub struct ReadPermit<'a> {
    node: &'a Node,
    address: BlockAddress,
    ticket: u64,
    queued_at: Duration,
    /// `None` once the permit is held.
    grant: Option<oneshot::Receiver<bool>>,
    is_final: bool,
}

impl<'a> ReadPermit<'a> {
    /// `state` is the locked state of `node`, which must be unlocked before the result is dropped.
    pub fn request(node: &'a Node, state: &mut State, address: BlockAddress, is_due: bool) -> Self {
        let queue = &mut state.read_queue;
        queue.next_ticket += 1;
        let (ticket, queued_at) = (queue.next_ticket, node.get_time());
        let mut permit = Self { node, address, ticket, queued_at, grant: None, is_final: is_due };
        if queue.held_permit_count < node.budget.thread_count {
            queue.held_permit_count += 1;
        } else {
            queue.waiters.push_back(permit.build_waiter(is_due));
        }
        permit
    }

    fn build_waiter(&mut self, is_due: bool) -> Waiter {
        let (grant, receiver) = oneshot::channel();
        self.grant = Some(receiver);
        Waiter { ticket: self.ticket, address: self.address, is_due, queued_at: self.queued_at, grant }
    }

    pub async fn wait_until_granted(&mut self) {
        loop {
            if let Some(grant) = &mut self.grant {
                self.is_final = grant.await.expect("a waiter leaves the queue with a permit");
                self.grant = None;
            }
            if self.is_final {
                return;
            }
            // The worker polls its sockets before it resumes this task, which may bring up a due block.
            tokio::task::yield_now().await;
            let state = &mut *self.node.state.lock();
            let queue = &mut state.read_queue;
            if !queue.waiters.iter().any(|waiter| waiter.is_due) {
                return;
            }
            let index = queue.waiters.partition_point(|waiter| waiter.ticket < self.ticket);
            queue.waiters.insert(index, self.build_waiter(false));
            release_permit(state, self.address, self.node.get_time());
        }
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let now = self.node.get_time();
        let state = &mut *self.node.state.lock();
        match state.read_queue.waiters.binary_search_by_key(&self.ticket, |waiter| waiter.ticket) {
            Ok(index) => drop(state.read_queue.waiters.remove(index)),
            Err(_) => release_permit(state, self.address, now),
        }
    }
}
