//! Virtual time: delayed actions, and actions that wait for a condition.

use std::collections::BTreeMap;

use rand::Rng;

use crate::cluster::{Cluster, PrimaryId};

/// Real time, in ticks. No server can read it.
pub type Time = u64;
/// The shortest message delay.
pub const HOP_TICKS: u64 = 100;

/// A step, with the share of its messages that are slow. Its successors inherit that share.
type Action = (Box<dyn FnOnce(&mut Cluster)>, f64);
type Condition = Box<dyn Fn(&Cluster) -> bool>;

#[derive(Default)]
pub struct Scheduler {
    pub now: Time,
    pub slow_share: f64,
    queue: BTreeMap<(Time, u64), Action>,
    action_count: u64,
    waiters: Vec<(Condition, Action)>,
}

impl Cluster {
    pub fn schedule_action(&mut self, delay: Time, action: impl FnOnce(&mut Self) + 'static) {
        let scheduler = &mut self.scheduler;
        scheduler.action_count += 1;
        let key = (scheduler.now + delay, scheduler.action_count);
        scheduler.queue.insert(key, (Box::new(action), scheduler.slow_share));
    }

    /// Runs `action` after the delay of one message.
    pub fn send_message(&mut self, action: impl FnOnce(&mut Self) + 'static) {
        let is_slow = self.rng.random_bool(self.scheduler.slow_share);
        let max_hop_count = if is_slow { self.parameters.max_hop_count } else { 2 };
        let delay = self.rng.random_range(HOP_TICKS..max_hop_count * HOP_TICKS);
        self.schedule_action(delay, action);
    }

    /// Like [`Self::send_message`], but the message is lost if `primary` has resigned.
    pub fn send_to_primary(
        &mut self,
        primary: PrimaryId,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        self.send_message(move |cluster| cluster.wait_until(primary, |_| true, action));
    }

    /// Runs `action` once `condition` holds, unless `primary` resigns first.
    pub fn wait_until(
        &mut self,
        primary: PrimaryId,
        condition: impl Fn(&Self) -> bool + 'static,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        let condition =
            move |cluster: &Self| cluster.primaries[primary].is_active && condition(cluster);
        if condition(self) {
            return action(self);
        }
        let action: Action = (Box::new(action), self.scheduler.slow_share);
        self.scheduler.waiters.push((Box::new(condition), action));
    }

    pub fn run_until_idle(&mut self) {
        while let Some((action, slow_share)) = self.take_next_action() {
            self.scheduler.slow_share = slow_share;
            action(self);
        }
    }

    fn take_next_action(&mut self) -> Option<Action> {
        if let Some(index) = self.scheduler.waiters.iter().position(|waiter| waiter.0(self)) {
            return Some(self.scheduler.waiters.remove(index).1);
        }
        let ((time, _), action) = self.scheduler.queue.pop_first()?;
        self.scheduler.now = time;
        Some(action)
    }
}
