//! The result of a fetch, from the answers of the members (R72).
//!
//! The result is the lowest tick that the first answers of a majority do not exceed. That majority includes a member
//! that held the result of each earlier fetch, so the result is higher. The fetch ends once a majority holds it.

use smallvec::SmallVec;
use stampede_mutation::is_mutated;
use stampede_protocol::id::ServerId;
use stampede_protocol::sequencer::{SequencerConfiguration, Tick};

/// The lowest and the highest answer of each member to the requests that were sent since a fetch began.
#[derive(Default)]
pub(crate) struct Answers(SmallVec<[(ServerId, Tick, Tick); 5]>);

impl Answers {
    pub fn record_answer(&mut self, member: ServerId, tick: Tick) {
        match self.0.iter_mut().find(|(server, ..)| *server == member) {
            Some((_, lowest, highest)) => {
                (*lowest, *highest) = (tick.min(*lowest), tick.max(*highest))
            }
            None => self.0.push((member, tick, tick)),
        }
    }

    /// Returns the lowest and the highest answer of `member`.
    fn find_range(&self, member: ServerId) -> Option<(Tick, Tick)> {
        let found = self.0.iter().find(|(server, ..)| *server == member);
        found.map(|&(_, lowest, highest)| (lowest, highest))
    }

    /// Returns the result, if each half has a majority of answers. Further answers can only lower it.
    pub fn compute_candidate(&self, configuration: &SequencerConfiguration) -> Option<Tick> {
        let skipped_count =
            usize::from(is_mutated("joint-fetch-ignores-old-half") && configuration.is_joint);
        configuration.iterate_halves().skip(skipped_count).try_fold(Tick(0), |candidate, half| {
            let mut ticks: SmallVec<[Tick; 5]> =
                half.iter().filter_map(|&member| Some(self.find_range(member)?.0)).collect();
            ticks.sort_unstable();
            let index = (half.len() / 2)
                .saturating_sub(usize::from(is_mutated("fetch-result-from-minority")));
            Some(candidate.max(*ticks.get(index)?))
        })
    }

    /// Returns whether `member` has answered at least `tick`.
    pub fn has_reached(&self, member: ServerId, tick: Tick) -> bool {
        self.find_range(member).is_some_and(|(_, highest)| highest >= tick)
    }

    /// Returns whether a fetch may end with `candidate`.
    pub fn is_issued(&self, candidate: Tick, configuration: &SequencerConfiguration) -> bool {
        configuration.has_quorum(|member| self.has_reached(member, candidate))
            || is_mutated("fetch-ends-before-majority-holds-it")
    }
}
