//! The clauses of the rules, each of which the model can run without.

/// A clause of a rule in `docs/architecture.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Clause {
    /// R24: the commit timestamp exceeds every vote.
    TimestampExceedsVotes,
    /// R24: an expiry takes a tick, like any other write.
    ExpiryTakesTick,
    /// R25: a `Commit` raises the participant's clock.
    CommitRaisesClock,
    /// R25: so does the release of a read-only participant.
    ReleaseRaisesClock,
    /// R25: so does the answer "aborted" under R10.
    InquiryRaisesClock,
    /// R26: a read that excludes any applied change returns a version that fails validation.
    PastRowFailsValidation,
    /// R26: a feed computes after-images in timestamp order.
    FeedSortsChanges,
    /// R26: a feed waits for the pending writes that may precede a change.
    FeedAwaitsIntents,
    /// R26: trimming the history raises its floor.
    TrimRaisesFloor,
    /// R26: the history of a new primary, or of one that moved to another worker, starts at its clock.
    AttachRaisesFloor,
    /// R26: a range at a timestamp includes the rows that were deleted after it.
    RangeListsDeletedRows,
    /// R27: a range waits for pending inserts.
    RangeAwaitsInserts,
    /// R27: a read closes its timestamp.
    ReadClosesTimestamp,
    /// R27: a read waits for the writing intents with votes at or below its timestamp.
    ReadAwaitsIntents,
    /// R27: a read answers under R2.
    ReadAwaitsRound,
    /// R27: a read never treats a row as absent because it is overdue now.
    OverdueRowIsNotHidden,
    /// R27: a read never returns an overdue row.
    OverdueRowIsNotReturned,
    /// R28: a follower adopts the closed timestamp of a batch.
    BatchCarriesClock,
    /// R28: election votes carry clocks.
    VoteCarriesClock,
    /// R28: a server restarts from its durable ceiling.
    RestartUsesCeiling,
    /// R28: a new primary raises its clock to every timestamp in its log.
    LogRaisesClock,
    /// R28: a replica that moves to another worker takes its clock along.
    MoveCarriesClock,
    /// R29: a probe waits for the writing intents that held its rows at its arrival.
    ProbeAwaitsIntents,
    /// R29: a snapshot is at the highest tick of its probes.
    SnapshotUsesMaximum,
    /// R29: a snapshot reads in the epochs of its probes.
    SnapshotKeepsEpoch,
    /// R29: a write or a snapshot follows its client's timestamp.
    RequestCarriesTimestamp,
    /// R30: closing a cut raises the clocks of the server.
    CloseRaisesClocks,
    /// R30: a server that has exposed a stamp above a cut before its seal sends no `Sealed`.
    OutputIsExposure,
    /// R30: the early release of a read-only participant is an exposure.
    ReleaseIsExposure,
    /// R30: an attachment under R17 is an exposure.
    AttachmentIsExposure,
    /// R30: becoming primary exposes the clock.
    ElectionIsExposure,
    /// R30: resigning exposes the clock.
    ResignationIsExposure,
    /// R30: accepting an append that crosses epochs exposes the clock.
    EpochCrossingIsExposure,
    /// R30: an append carries the primary's latest timestamp, not only its closed one.
    AppendCarriesLatest,
    /// R30: a server seals a cut before it closes a later one.
    SealPrecedesNextClose,
    /// R30: each primary of a sealing server has a quorum among the members.
    MembersHoldQuorum,
    /// R30: a cut is certified only once all its members have sealed it.
    AllMembersSeal,
    /// R30: they must name the same members.
    MembersAgree,
    /// R30: the home closed the cut after the read arrived.
    CutFollowsArrival,
    /// R30: each participant is a member of the cut.
    ParticipantIsMember,
    /// R30: a restarted server is no member of an earlier cut.
    MemberIsProcess,
    /// R30: a `Commit` from a non-member since the close fails the read.
    ForeignCommitFailsRead,
    /// R30: so does an earlier one with a timestamp above the cut.
    EarlyForeignCommitFailsRead,
    /// R30: a recovered decision counts as that of a non-member.
    RecoveredDecisionIsForeign,
    /// R31: the probe of a quiet read finds no pending write.
    QuietProbeFindsNoIntent,
    /// R31: the probe of a quiet read is an exposure.
    QuietProbeIsExposure,
    /// R31: the validation of a quiet read finds no pending write.
    QuietReadFindsNoIntent,
    /// R31: it finds no change above the probe's clock.
    QuietReadFindsNoChange,
    /// R31: it runs in the epoch of the probe.
    QuietReadKeepsEpoch,
    /// R39: a response waits for the clocks of the participants with additions.
    ReportAwaitsClocks,
    /// R39: an addition does not share its row with a recovered one.
    RecoveredAdditionIsExclusive,
    /// Stale reads, which the servers lack: a copy serves one only if it holds the resolved index.
    CopyHoldsIndex,
    /// Stale reads: one of several partitions is at the lowest of their resolved timestamps.
    CutUsesMinimum,
}
