//! Which principal has executed a transaction id (R11).
//!
//! A client chooses its ids, and others can learn and predict them. So the outcome of a restricted principal's
//! request has two [marks](OwnerMark) beside it. The principals that may write every table need none.

use stampede_protocol::cluster_version::ClusterVersion;
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::id::TransactionId;
use stampede_protocol::principal::Principal;
use stampede_state::{Outcome, OwnerMark};

use crate::context::Context;

/// How the outcome of an id relates to the principal that asks for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ownership {
    /// The principal gets the whole reply.
    Own,
    /// A request of another principal has the outcome, or one from before the caller's principal changed.
    Foreign,
    /// The id has no mark, so its request was unrestricted or preceded cluster version 2.
    Unknown,
}

#[inline]
fn needs_marks(context: &Context, principal: Principal) -> bool {
    !principal.has_all_actions() && context.messenger.view.cluster_version >= ClusterVersion::SECOND
}

/// Adds to the open entry that `principal` has executed `id`.
#[inline]
pub(crate) fn record_owner(context: &mut Context, id: TransactionId, principal: Principal) {
    if needs_marks(context, principal) {
        for mark in [OwnerMark::Restricted, OwnerMark::Principal(&principal.name)] {
            context.primary.open_entry().write_owner_mark(id, mark);
        }
    }
}

pub(super) fn find_ownership(
    context: &Context,
    id: TransactionId,
    principal: Principal,
) -> Ownership {
    let has_mark = |mark| context.primary.get_state().has_owner_mark(id, mark);
    match has_mark(OwnerMark::Restricted) {
        true if has_mark(OwnerMark::Principal(&principal.name)) => Ownership::Own,
        true => Ownership::Foreign,
        false if needs_marks(context, principal) => Ownership::Unknown,
        false => Ownership::Own,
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
