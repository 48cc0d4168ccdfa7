//! Closes, seals and certifies the cuts at which strict reads run (R30).
//!
//! The timestamp of a cut, and when a server closes and seals it, are policy. So they are random here.

use rand::Rng;

use crate::Clause;
use crate::cluster::{
    Cluster, PARTITION_COUNT, PrimaryId, ServerId, ServerSet, Timestamp, choose_value,
    iterate_servers,
};
use crate::replication::get_configuration;
use crate::scheduler::{HOP_TICKS, Time};

const CUT_PERIOD: u64 = 10 * HOP_TICKS;
pub const LATE_NOTICE_DELAY: Time = 80 * HOP_TICKS;

/// A cut that a server has closed.
#[derive(Clone)]
pub struct Cut {
    pub timestamp: Timestamp,
    /// The servers whose `Closed` arrived before the seal.
    pub members: ServerSet,
    close_time: Time,
    is_sealed: bool,
    /// The sender and the members of each `Sealed`.
    seals: Vec<(ServerId, ServerSet)>,
}

#[derive(Default)]
pub struct CutState {
    /// Every worker's clock is at least this.
    pub floor: Timestamp,
    /// The highest stamp that has left the server.
    exposed: Timestamp,
    cuts: Vec<Cut>,
}

impl CutState {
    pub fn record_exposure(&mut self, stamp: Timestamp) {
        self.exposed = self.exposed.max(stamp);
    }

    fn find_cut(&mut self, timestamp: Timestamp) -> Option<&mut Cut> {
        self.cuts.iter_mut().find(|cut| cut.timestamp == timestamp)
    }
}

impl Cluster {
    /// Runs `action`, which under `clause` exposes `stamp`. It may first wait for the seals below `stamp`.
    pub fn expose_stamp(
        &mut self,
        primary: PrimaryId,
        stamp: Timestamp,
        clause: Clause,
        action: impl FnOnce(&mut Self) + 'static,
    ) {
        if !self.has_clause(clause) {
            return action(self);
        }
        let server = self.primaries[primary].server;
        let is_held = self.rng.random_bool(self.parameters.hold_share);
        let may_leave = move |cluster: &Self| {
            let mut cuts = cluster.servers[server].cuts.cuts.iter();
            !is_held || cuts.all(|cut| cut.is_sealed || stamp <= cut.timestamp)
        };
        self.wait_until(primary, may_leave, move |cluster| {
            cluster.servers[server].cuts.record_exposure(stamp);
            action(cluster);
        });
    }

    /// Returns a cut that is certified at `server`, for a read that arrived there at `arrival_time`.
    pub fn find_certified_cut(&self, server: ServerId, arrival_time: Time) -> Option<&Cut> {
        self.servers[server].cuts.cuts.iter().find(|cut| {
            let has_sealed = |member| {
                cut.seals.iter().any(|&(sender, members)| {
                    sender == member
                        && (members == cut.members || !self.has_clause(Clause::MembersAgree))
                })
            };
            let required =
                if self.has_clause(Clause::AllMembersSeal) { cut.members } else { 1 << server };
            (cut.close_time > arrival_time || !self.has_clause(Clause::CutFollowsArrival))
                && iterate_servers(required).all(has_sealed)
        })
    }

    /// Returns whether the current process of `server` is one of the `members` of a cut. A restarted one has
    /// lost its floor, and so cannot tell which commits followed the close.
    pub fn is_cut_member(
        &mut self,
        server: ServerId,
        timestamp: Timestamp,
        members: ServerSet,
    ) -> bool {
        let has_closed = self.servers[server].cuts.find_cut(timestamp).is_some();
        members >> server & 1 == 1 && (has_closed || !self.has_clause(Clause::MemberIsProcess))
    }

    /// Makes the server of `primary` close a cut soon, which is ahead of some or all primaries' clocks.
    pub fn start_cut(&mut self, primary: PrimaryId) {
        let mut clock = self.read_clock(primary);
        let is_far_ahead = self.parameters.has_long_close && self.rng.random_bool(0.8);
        for partition in 0..PARTITION_COUNT {
            if is_far_ahead || self.rng.random_bool(0.7) {
                clock = clock.max(self.read_clock(self.get_current_primary(partition)));
            }
        }
        let lead = match is_far_ahead {
            true => self.parameters.max_skew + 12 * CUT_PERIOD,
            false => choose_value(&mut self.rng, &[0, 2, 6, 12]) * CUT_PERIOD,
        };
        let timestamp = clock.next_multiple_of(CUT_PERIOD) + lead;
        let server = self.primaries[primary].server;
        self.schedule_action(1, move |cluster| cluster.close_cut(server, timestamp));
    }

    fn close_cut(&mut self, server: ServerId, timestamp: Timestamp) {
        if let Some(&Cut { timestamp: previous, .. }) = self.servers[server].cuts.cuts.last() {
            if previous >= timestamp {
                return;
            } else if self.has_clause(Clause::SealPrecedesNextClose) {
                self.seal_cut(server, previous);
            }
        }
        if self.has_clause(Clause::CloseRaisesClocks) {
            self.servers[server].cuts.floor = timestamp;
        }
        let (members, close_time) = (1 << server, self.scheduler.now);
        let cut = Cut { timestamp, members, close_time, is_sealed: false, seals: Vec::new() };
        self.servers[server].cuts.cuts.push(cut);
        self.broadcast_notice(server, move |cluster, receiver| {
            cluster.handle_closed(receiver, server, timestamp);
        });
        let hold_limit =
            if self.rng.random_bool(0.1) { self.rng.random_range(0..50) } else { 500 } * HOP_TICKS;
        self.schedule_action(hold_limit, move |cluster| cluster.seal_cut(server, timestamp));
    }

    fn handle_closed(&mut self, server: ServerId, sender: ServerId, timestamp: Timestamp) {
        self.close_cut(server, timestamp);
        let expected_members = self.get_reachable_servers(server);
        if let Some(cut) =
            self.servers[server].cuts.find_cut(timestamp).filter(|cut| !cut.is_sealed)
        {
            cut.members |= 1 << sender;
            if cut.members == expected_members {
                self.seal_cut(server, timestamp);
            }
        }
    }

    fn seal_cut(&mut self, server: ServerId, timestamp: Timestamp) {
        let state = &mut self.servers[server].cuts;
        let Some(cut) = state.find_cut(timestamp).filter(|cut| !cut.is_sealed) else { return };
        cut.is_sealed = true;
        let (members, is_void) = (cut.members, state.exposed > timestamp);
        let lacks_quorum = self.primaries.iter().enumerate().any(|(id, primary)| {
            (primary.is_active && primary.server == server)
                && !get_configuration(self.get_log(id)).has_quorum(members)
        });
        if is_void || lacks_quorum && self.has_clause(Clause::MembersHoldQuorum) {
            return;
        }
        self.broadcast_notice(server, move |cluster, receiver| {
            if let Some(cut) = cluster.servers[receiver].cuts.find_cut(timestamp) {
                cut.seals.push((server, members));
            }
        });
    }

    fn get_reachable_servers(&self, server: ServerId) -> ServerSet {
        let isolated = self.parameters.isolated_servers;
        if isolated >> server & 1 == 1 {
            isolated
        } else {
            !isolated & ((1 << self.servers.len()) - 1)
        }
    }

    /// Runs `handle_notice` at `sender` now, and at each reachable process after a message delay.
    fn broadcast_notice(
        &mut self,
        sender: ServerId,
        handle_notice: impl Fn(&mut Self, ServerId) + Copy + 'static,
    ) {
        let power_cut_count = self.power_cut_count;
        for receiver in iterate_servers(self.get_reachable_servers(sender) & !(1 << sender)) {
            let deliver_notice = move |cluster: &mut Self| {
                if cluster.power_cut_count == power_cut_count {
                    handle_notice(cluster, receiver);
                }
            };
            match self.parameters.late_servers >> receiver & 1 {
                0 => self.send_message(deliver_notice),
                _ => self.schedule_action(LATE_NOTICE_DELAY, deliver_notice),
            }
        }
        handle_notice(self, sender);
    }
}
