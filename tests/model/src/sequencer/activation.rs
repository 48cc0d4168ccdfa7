//! Restarts and losses of members (R84).

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use crate::Clause;
use crate::model::{HOP, Model};
use crate::sequencer::Disk;

/// The configuration of a member, whether it is active, and its tick or else its saved ceiling.
pub(crate) type Report = (usize, bool, u64);

impl Model {
    /// Applies R84 to the `reports` that name `configuration`. Returns the tick at which the process starts.
    pub fn evaluate_reports(
        &self,
        reports: &BTreeMap<usize, Report>,
        configuration: usize,
    ) -> Option<u64> {
        let mut tick = 0;
        for half in &self.configurations.borrow()[configuration] {
            let mut counted: Vec<Report> =
                half.iter().filter_map(|member| reports.get(member).copied()).collect();
            counted.retain(|report| {
                report.0 == configuration || !self.has_clause(Clause::R84NewestConfiguration)
            });
            counted.retain(|report| report.2 > 0 || !self.has_clause(Clause::R84Record));
            let majority = half.len() / 2 + 1;
            let active_count = counted.iter().filter(|report| report.1).count();
            if active_count + usize::from(!self.has_clause(Clause::R84ActiveMajority)) >= majority {
                counted.retain(|report| report.1);
            } else if counted.len() < majority + usize::from(self.has_clause(Clause::R84ExtraDisk))
            {
                return None;
            }
            tick = counted.iter().fold(tick, |tick, report| tick.max(report.2));
        }
        Some(tick)
    }

    /// Collects reports for the current process of `member`, until that is active or has ended.
    pub async fn activate_member(self: Rc<Self>, member: usize) {
        let process = self.members.borrow()[member].process;
        let is_current = |model: &Self| model.members.borrow()[member].process == process;
        let (reports, mut round_count) =
            (Rc::new(RefCell::new(BTreeMap::<usize, Report>::new())), 0);
        let mut tick = (!self.has_clause(Clause::R84Reports))
            .then(|| self.members.borrow()[member].disk.ceiling);
        while tick.is_none() && is_current(&self) {
            let configuration = {
                let state = &mut self.members.borrow_mut()[member];
                self.adopt_configuration(
                    state,
                    if round_count > 0 { self.choose_configuration(30) } else { 0 },
                );
                state.configuration
            };
            for other in self.list_members(configuration) {
                let (model, reports) = (self.clone(), reports.clone());
                self.spawn_task(async move {
                    model.slow_percent.set(model.choose_item(&[0, 0, 90]));
                    model.await_hop().await;
                    let report = {
                        let state = &mut model.members.borrow_mut()[other];
                        model.adopt_configuration(state, configuration);
                        if !state.receivers.contains(&(member, process)) {
                            state.receivers.push((member, process));
                            state.session += 1;
                        }
                        let tick = if state.is_active { state.tick } else { state.disk.ceiling };
                        (!state.is_lost).then_some((state.configuration, state.is_active, tick))
                    };
                    model.await_hop().await;
                    reports.borrow_mut().extend(report.map(|report| (other, report)));
                });
            }
            for delay in [4, 10, 30] {
                self.sleep_for(if tick.is_none() { delay * HOP } else { 0 }).await;
                tick = tick.or(self.evaluate_reports(&reports.borrow(), configuration));
            }
            round_count += 1;
        }
        self.await_hop().await; // The sync of the ceiling.
        if is_current(&self) {
            let state = &mut self.members.borrow_mut()[member];
            (state.tick, state.is_active, state.session) =
                (tick.unwrap().max(1), true, state.session + 1);
            state.disk.ceiling = state.disk.ceiling.max(if self.has_clause(Clause::R84Save) {
                state.tick
            } else {
                1
            });
        }
    }

    pub fn stop_member(&self, member: usize, is_lost: bool) {
        let state = &mut self.members.borrow_mut()[member];
        (state.is_active, state.tick, state.configuration) = (false, 0, state.disk.configuration);
        (state.process, state.session) = (state.process + 1, state.session + 1);
        state.is_lost |= is_lost;
        state.receivers.clear();
    }

    /// Injects the faults that the sequencer must survive without an operator. Either a minority is lost, or members
    /// restart in any number. One disk at a time is then old. Among five, one may instead be empty, or one may be lost.
    pub async fn inject_faults(self: Rc<Self>, has_five_members: bool, fault_count: u64) {
        let has_restarts = self.draw_chance(70) && !self.checks_time;
        let has_empty_disk = has_restarts && has_five_members && self.draw_chance(30);
        let mut loss_count = match has_restarts {
            true => u64::from(has_five_members && !has_empty_disk && self.draw_chance(50)),
            false => 1 + u64::from(has_five_members),
        };
        let mut damaged: Option<usize> = None;
        for _ in 0..fault_count {
            self.sleep_for(self.draw_below(40 * HOP)).await;
            let victim = self.choose_item(&self.list_members(self.choose_configuration(0)));
            if loss_count > 0 && (!has_restarts || self.draw_chance(40)) {
                self.count_event("lost members");
                self.stop_member(victim, true);
                loss_count -= 1;
                continue;
            } else if !has_restarts {
                return;
            }
            let (is_power_cut, count) = (self.draw_chance(40), self.members.borrow().len());
            let mut victims: Vec<usize> =
                if is_power_cut { (0..count).collect() } else { vec![victim] };
            victims.retain(|&member| !self.members.borrow()[member].is_lost);
            self.count_event(if is_power_cut { "power cuts" } else { "member restarts" });
            damaged.take_if(|&mut member| self.members.borrow()[member].is_active);
            if damaged.is_none() && self.draw_chance(60) {
                self.count_event(if has_empty_disk { "empty disks" } else { "old disks" });
                let state = &mut self.members.borrow_mut()[victim];
                state.disk = if has_empty_disk { Disk::default() } else { state.old_disk };
                damaged = Some(victim);
            }
            for member in victims {
                if self.has_excess_faults && self.draw_chance(35) {
                    self.members.borrow_mut()[member].disk = Disk::default();
                }
                self.stop_member(member, false);
                let model = self.clone();
                let process = self.members.borrow()[member].process;
                self.spawn_task(async move {
                    model.sleep_for(model.draw_below(model.choose_item(&[2, 20]) * HOP)).await;
                    if model.members.borrow()[member].process == process {
                        model.activate_member(member).await
                    }
                });
            }
        }
    }
}
