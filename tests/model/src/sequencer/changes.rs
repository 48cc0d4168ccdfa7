//! The planner, which changes the members (R73, R85).

use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model};
use crate::sequencer::{Configuration, Member};

impl Model {
    /// Adds a server that is no member yet, and waits until it is active or lost.
    pub async fn add_candidate(self: &Rc<Self>, host: usize, configuration: usize) -> usize {
        let member = self.members.borrow().len();
        self.members.borrow_mut().push(Member { host, configuration, ..Member::default() });
        self.spawn_task(self.clone().activate_member(member));
        self.wait_until(|| self.members.borrow()[member].is_active).await;
        let state = &mut self.members.borrow_mut()[member];
        state.old_disk = state.disk;
        member
    }

    pub fn publish_configuration(&self, configuration: Configuration) -> usize {
        self.configurations.borrow_mut().push(configuration);
        self.configurations.borrow().len() - 1
    }

    /// Runs the planner, which replaces members, grows three to five, stops for good, and loses its newest records.
    pub async fn change_members(self: Rc<Self>, change_count: u64, can_grow: bool) {
        let mut current = 0;
        for _ in 0..change_count {
            self.sleep_for(self.draw_below(20 * HOP)).await;
            if current > 0 && self.draw_chance(25) {
                self.count_event("lossy recoveries of the planner");
                let adopted = match self.has_clause(Clause::R85Adopt) {
                    true => self.complete_fetch(70).await,
                    false => self.draw_below(current as u64) as usize,
                };
                let halves = self.configurations.borrow()[adopted].clone();
                current = self.publish_configuration(halves);
            }
            let halves = self.configurations.borrow()[current].clone();
            if let [old] = &halves[..] {
                let (mut new, position) = (old.clone(), self.draw_below(old.len() as u64) as usize);
                if old.len() == 3 && can_grow && self.draw_chance(50) {
                    self.count_event("growths to five members");
                    new.extend([
                        self.add_candidate(3, current).await,
                        self.add_candidate(4, current).await,
                    ]);
                } else {
                    let host = self.members.borrow()[old[position]].host;
                    new[position] = self.add_candidate((host + 3) % 6, current).await;
                }
                current = self.publish_configuration(vec![old.clone(), new]);
                if self.draw_chance(20) {
                    self.count_event("interrupted changes");
                    continue;
                }
            }
            let new = self.configurations.borrow()[current][1].clone();
            while self.has_clause(Clause::R73Transfer) && self.complete_fetch(0).await != current {}
            current = self.publish_configuration(vec![new]);
            self.count_event("member changes");
        }
    }
}
