//! The elections that an operator forces when the replicas cannot hold one themselves (R7, R19).

use stampede_mutation::is_mutated;
use stampede_protocol::id::{Lineage, LogIndex, LogPosition};
use stampede_protocol::limits::REPLICA_COUNT;
use stampede_protocol::membership::{Configuration, Member};
use stampede_protocol::recovery::{ForcedElection, ForcedQuorum};
use stampede_protocol::replication::ElectionKind;

use super::{Candidate, Purpose};
use crate::LocalCopy;

/// Leaves room for the log after a restore or a recovery.
pub const MAX_FIRST_INDEX: LogIndex = 1 << 62;
/// Keeps the record of the recovery history below the size limit of a row.
const MAX_SUPERSEDED_COUNT: usize = 1 << 15;

/// Returns the candidacy of the process `candidate` for `request`, or what is wrong with it.
pub fn create_forced_candidate(
    request: ForcedElection,
    candidate: Member,
    copy: &LocalCopy,
) -> Result<Candidate, String> {
    let ForcedElection { first_index, ref quorum, .. } = request;
    if !copy.log.has_copy() {
        return Err("the server holds no copy".to_owned());
    }
    if first_index >= MAX_FIRST_INDEX {
        return Err(format!("first_index {first_index} is not below {MAX_FIRST_INDEX}"));
    }
    if !quorum.get_voters().contains(&candidate) {
        return Err("the server has restarted since it was inspected".to_owned());
    }
    let election = match quorum {
        ForcedQuorum::TrustedDisks(_) if !copy.has_current_lineage() => {
            return Err(format!("lineage {} supersedes this copy", copy.get_epoch().get_lineage()));
        }
        ForcedQuorum::TrustedDisks(voters) => {
            Candidate::new(ElectionKind::Restart(voters.clone()), copy)
        }
        ForcedQuorum::NewLineage { lineage, voters, superseded_recoveries } => {
            if superseded_recoveries.len() > MAX_SUPERSEDED_COUNT {
                return Err(format!("superseded_recoveries has over {MAX_SUPERSEDED_COUNT} ids"));
            }
            create_lineage_candidate(*lineage, *voters, copy)?
        }
    };
    let first_index = if is_mutated("recovery-reuses-versions") { 0 } else { request.first_index };
    let last = if is_mutated("recovery-without-log-comparison") {
        LogPosition { epoch: election.epoch, index: 0 }
    } else {
        election.last
    };
    let purpose = Purpose::Recovery(Box::new(ForcedElection { first_index, ..request }));
    Ok(Candidate { purpose, last, ..election })
}

/// Returns the first candidate of `lineage`. Its voters store the lineage before any log has an
/// entry of it, so a later recovery that reaches one of them starts a higher generation.
fn create_lineage_candidate(
    lineage: Lineage,
    voters: [Member; REPLICA_COUNT],
    copy: &LocalCopy,
) -> Result<Candidate, String> {
    let [first, second, third] = voters.map(|voter| voter.server);
    if first == second || second == third || first == third {
        return Err(format!("voters {first}, {second} and {third} are not three servers"));
    }
    let current_lineage = copy.get_epoch().get_lineage();
    let is_retry = lineage == current_lineage && !copy.has_current_lineage();
    if lineage <= current_lineage && !is_retry {
        return Err(format!("lineage {lineage} is not above {current_lineage}"));
    }
    let epoch = lineage.get_first_epoch().max(copy.get_epoch().to_next());
    Ok(Candidate {
        epoch,
        configuration: Configuration::new(voters),
        // This position is after every log of a lower lineage.
        last: LogPosition { epoch: lineage.get_first_epoch(), index: 0 },
        ..Candidate::new(ElectionKind::Ordinary, copy)
    })
}
