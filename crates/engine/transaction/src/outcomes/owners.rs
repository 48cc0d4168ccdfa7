//! Whose request an id's outcome belongs to (R11).
//!
//! Others can learn and predict a client's ids, so an id executes only with the [secret](stampede_protocol::client_secret)
//! of its client. Its commit then needs no owner. The failure of a restricted principal gets one [mark](OwnerMark), which
//! lets that principal's status queries read the message.
//!
//! An id of release 0.3.0 has no secret. Every outcome of a restricted principal under such an id has two marks, and
//! a commit with another principal's mark is reported as expired. So it is for all ids below cluster version 3.

use stampede_mutation::is_mutated;
use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::principal::Principal;
use stampede_protocol::transaction::{Execute, TransactionResponse};
use stampede_state::{Outcome, OwnerMark};

use crate::caller::Caller;
use crate::context::Context;

/// How the outcome of an id relates to the principal that asks for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ownership {
    /// The principal gets the whole reply.
    Own,
    /// A request of another principal has the outcome, or one from before the caller's principal changed.
    Foreign,
    /// The id has no mark that tells.
    Unknown,
}

/// Answers `execute` if it lacks the secret of its `id`, and returns whether it did. On `Expired`, a client of any
/// release takes another id unless an earlier copy may have executed.
#[inline]
pub(crate) fn respond_if_secret_is_wrong(
    context: &mut Context,
    caller: Caller,
    id: TransactionId,
    execute: &Execute,
) -> bool {
    let is_wrong = id.needs_secret()
        && execute.secret.is_none_or(|secret| secret.compute_client_id() != id.client)
        && !is_mutated("id-executes-without-its-secret");
    if is_wrong {
        caller.hold_response(&mut context.primary, TransactionResponse::Expired);
    }
    is_wrong
}

/// Returns whether every server demands the secret of `id`, so that only its client can execute it.
#[inline]
pub(super) fn is_protected(context: &Context, id: TransactionId) -> bool {
    id.needs_secret() && context.messenger.view.cluster_version >= ClusterVersion::THIRD
}

/// Adds to the open entry that `principal` has executed `id`.
#[inline]
pub(crate) fn record_owner(
    context: &mut Context,
    id: TransactionId,
    principal: Principal,
    has_failed: bool,
) {
    if principal.has_all_actions() {
        return;
    }
    let is_protected = is_protected(context, id);
    if !is_protected {
        context.primary.open_entry().write_owner_mark(id, OwnerMark::Restricted);
    }
    if !is_protected || has_failed {
        context.primary.open_entry().write_owner_mark(id, OwnerMark::Principal(&principal.name));
    }
}

pub(super) fn find_ownership(
    context: &Context,
    id: TransactionId,
    principal: Principal,
) -> Ownership {
    let has_mark = |mark| context.primary.get_state().has_owner_mark(id, mark);
    if has_mark(OwnerMark::Principal(&principal.name)) {
        Ownership::Own
    } else if has_mark(OwnerMark::Restricted) {
        Ownership::Foreign
    } else if !principal.has_all_actions() {
        Ownership::Unknown
    } else {
        Ownership::Own
    }
}

/// Returns whether `principal` has executed an earlier id of the block of `id`, so that its status query concerns
/// its own request. A client that has become `principal` has executed only later ones.
pub(super) fn has_earlier_mark(context: &Context, id: TransactionId, principal: Principal) -> bool {
    context.primary.get_state().has_earlier_owner_mark(id, OwnerMark::Principal(&principal.name))
}

/// Returns whether `id` has committed for a restricted principal other than `principal`.
pub(crate) fn is_foreign_commit(
    context: &Context,
    id: TransactionId,
    principal: Principal,
) -> bool {
    context.primary.get_state().get_outcome(id) == Outcome::Committed
        && find_ownership(context, id, principal) == Ownership::Foreign
}

/// Returns the error of a request whose `id` another request has taken.
pub(crate) fn create_used_id_error(id: TransactionId) -> Error {
    let message = format!("transaction id {id} is used by another request");
    Error::new(ErrorCode::Conflict, message)
}
