//! The clauses of the rules, each of which a schedule can leave out.

/// One clause of the rule with whose number its name begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Clause {
    /// Each answer of a member exceeds its earlier ones.
    R71Increment,
    /// A member answers only at or below its saved ceiling.
    R71Ceiling,
    /// A cluster of five servers has five members.
    R71FiveMembers,
    /// A majority of the lowest answers are at most the result.
    R72LowerQuorum,
    /// A majority of the highest answers are at least the result.
    R72UpperQuorum,
    /// A relay answers only with a fetch that began after the request.
    R72LaterFetch,
    /// Answers count together only if they name the same configuration.
    R73SameConfiguration,
    /// A joint configuration needs a majority of its old half.
    R73JointOldHalf,
    /// A joint configuration needs a majority of its new half.
    R73JointNewHalf,
    /// The planner completes a fetch under the joint configuration.
    R73Transfer,
    /// A member saves a configuration before it answers under it.
    R73Saved,
    /// A timestamp never leaves its tick.
    R74Counter,
    /// A commit timestamp exceeds every vote.
    R74AboveVotes,
    /// A `Commit` raises the participant's clock.
    R74CommitRaises,
    /// The release of a read-only intent raises the participant's clock.
    R74ReleaseRaises,
    /// The answer to an inquiry raises the participant's clock.
    R74InquiryRaises,
    /// A transaction with participants decides after a fresh fetch.
    R75MultiPartition,
    /// A transaction on one partition decides after a fresh fetch.
    R75SinglePartition,
    /// A read with locks ends after a fresh fetch.
    R75LockedRead,
    /// A participant reports a false condition only after a fresh fetch.
    R76Participant,
    /// A home reports a false condition only after a fresh fetch.
    R76Home,
    /// A home keeps the guards of an ordered failure until its fetch has ended.
    R76Guards,
    /// A strict read uses a fresh fetch.
    R77Fetch,
    /// A partition raises its clock to the timestamp of a read.
    R77Raise,
    /// A partition awaits the intents with lower votes.
    R77Wait,
    /// A partition answers a read under R2.
    R77Round,
    /// A partition refuses a strict read below its floor.
    R77Floor,
    /// A new primary fetches before it serves.
    R78Fetch,
    /// That fetch begins after its election.
    R78AfterElection,
    /// The successor of a handover fetches too.
    R78Handover,
    /// A partition is resolved only up to its lowest writing vote.
    R79LowestVote,
    /// A resolved timestamp leaves under R2.
    R79Round,
    /// A member follows a wall clock only as far as two confirm it.
    R80TwoClocks,
    /// Those clocks are in different zones.
    R80OtherZone,
    /// Reads take locks until version 4.
    R81Locks,
    /// The covering fetch carries the highest earlier timestamp.
    R81Carry,
    /// Every server reports its highest timestamp.
    R81AllServers,
    /// R28 applies until version 4.
    R81OldClocks,
    /// A push raises the home's clock.
    R82Raise,
    /// A home answers a push only for an undecided attempt.
    R82Undecided,
    /// Only the primary that runs an attempt answers its push.
    R82Starter,
    /// A stale read is at or below the lowest vote on its rows.
    R83LowestVote,
    /// All partitions of a stale read use one timestamp.
    R83SameTimestamp,
    /// A partition refuses a stale read below its floor.
    R83Floor,
    /// A new process collects reports before it answers.
    R84Reports,
    /// It needs a majority of active members.
    R84ActiveMajority,
    /// Without those, it needs one report more than a majority.
    R84ExtraDisk,
    /// A disk without a ceiling counts for nothing.
    R84Record,
    /// A caller counts only the sessions that it knew before the fetch.
    R84Session,
    /// Only reports that name the newest configuration count.
    R84NewestConfiguration,
    /// A new process saves the tick at which it starts.
    R84Save,
    /// A recovered planner continues from the configuration of a fetch.
    R85Adopt,
}
