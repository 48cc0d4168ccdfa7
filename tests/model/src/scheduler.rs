//! Runs the tasks of a schedule in simulated time.

use std::cmp::Reverse;
use std::future::{Future, poll_fn};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use crate::model::{HOP, Model};

/// A schedule that runs longer has not finished.
pub(crate) const END_TIME: u64 = 40_000 * HOP;

pub(crate) struct Task {
    pub future: Pin<Box<dyn Future<Output = ()>>>,
    pub slow_percent: u64,
}

impl Model {
    pub fn spawn_task(&self, future: impl Future<Output = ()> + 'static) {
        let mut tasks = self.tasks.borrow_mut();
        self.timers.borrow_mut().push(Reverse((self.now.get(), tasks.len())));
        tasks.push(Some(Task { future: Box::pin(future), slow_percent: self.slow_percent.get() }));
    }

    pub async fn sleep_for(&self, delay: u64) {
        let mut delay = Some(delay);
        poll_fn(|_| {
            self.requested_delay.set(delay);
            delay.take().map_or(Poll::Ready(()), |_| Poll::Pending)
        })
        .await
    }

    pub async fn await_hop(&self) {
        let range = if self.draw_chance(self.slow_percent.get()) { self.max_delay } else { HOP };
        self.sleep_for(HOP + self.draw_below(range)).await
    }

    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        poll_fn(|_| if condition() { Poll::Ready(()) } else { Poll::Pending }).await;
        self.has_progress.set(true);
    }

    pub fn poll_task(&self, index: usize, waiters: &mut Vec<usize>) {
        let mut task = self.tasks.borrow_mut()[index].take().unwrap();
        self.slow_percent.set(task.slow_percent);
        if task.future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            match self.requested_delay.take() {
                Some(delay) => {
                    self.timers.borrow_mut().push(Reverse((self.now.get() + delay, index)))
                }
                None => waiters.push(index),
            }
            task.slow_percent = self.slow_percent.get();
            self.tasks.borrow_mut()[index] = Some(task);
        }
    }

    pub fn run_tasks(&self) {
        let (mut waiters, mut polled) = (Vec::new(), Vec::new());
        loop {
            let Some(Reverse((time, index))) = self.timers.borrow_mut().pop() else { break };
            if time > if self.has_excess_faults { END_TIME / 50 } else { END_TIME } {
                self.is_unfinished.set(!self.has_excess_faults);
                break;
            }
            self.now.set(time);
            self.poll_task(index, &mut waiters);
            self.has_progress.set(true);
            while self.has_progress.replace(false) {
                std::mem::swap(&mut waiters, &mut polled);
                polled.drain(..).for_each(|index| self.poll_task(index, &mut waiters));
            }
        }
        self.tasks.take();
    }
}
