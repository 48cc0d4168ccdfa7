//! Creates and deletes feeds, in the order of their [`FencingToken`]s.

use crate::metadata::{delete_record, read_metadata, write_metadata};
use stampede_protocol::error::{Error, ErrorCode};
use stampede_protocol::feed::{
    ChangePosition, CreateOptions, FeedDefinition, FeedId, FencingToken, MAX_FEED_COUNT,
};
use stampede_protocol::frame::RELEASE_MISMATCH_HINT;
use stampede_protocol::id::LogIndex;
use stampede_protocol::mutation::Space;
use stampede_protocol::operation::split_group;
use stampede_replication::PrimaryHandle;
use stampede_state::{Intent, PartitionState};
use stampede_store::Key;

use crate::feed::Feeds;
use crate::feed::cursor::{FeedCursor, Incarnation};
use crate::feed::queue::StepLimit;
use crate::feed::record::QueuePoint;

/// The metadata record with the highest token of a deletion.
pub(super) const DELETION_TOKEN_GROUP: &[u8] = b"feed-deletion-token";

impl Feeds {
    /// Returns the id of the feed, or `None` after a step of deleting an earlier incarnation.
    pub(super) fn create_feed(
        &mut self,
        primary: &mut PrimaryHandle,
        data_loss_index: LogIndex,
        definition: FeedDefinition,
        CreateOptions { token, id, replaces_other_id }: CreateOptions,
    ) -> Result<Option<FeedId>, Error> {
        definition.validate()?;
        if let Some(index) = self.find_cursor(&definition.name) {
            let cursor = &mut self.cursors[index];
            if cursor.incarnation.is_deleted || replaces_other_id && cursor.incarnation.id != id {
                return self.delete_feed(primary, &definition.name, token).map(|_| None);
            }
            if cursor.definition != definition {
                let FeedDefinition { name, tables, max_bytes } = &cursor.definition;
                let message = format!(
                    "feed {name:?} exists with tables {tables:?} and max_bytes {max_bytes}"
                );
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
            cursor.incarnation.token = token.max(cursor.incarnation.token);
            cursor.log_state(primary);
            return Ok(Some(cursor.incarnation.id));
        }
        check_token(&definition.name, token, read_deletion_token(primary))?;
        if self.cursors.len() >= MAX_FEED_COUNT {
            let message = format!("the cluster already has {MAX_FEED_COUNT} feeds");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        let open_queue = |table: &String| {
            let start = QueuePoint::from_queue_id(self.find_free_queue_id());
            self.open_queue(primary.get_state(), table, start)
        };
        let points = definition.tables.iter().map(open_queue).collect();
        let mut cursor =
            FeedCursor::new(definition, points, Incarnation { id, token, is_deleted: false });
        // The row of a passed addition follows from changes that the queue lacks (R26). So the feed starts
        // above all applied commits, which pending ones with lower timestamps precede in the serial order.
        let state = primary.get_state();
        if has_passed_intent(state, &cursor.definition.tables) {
            cursor.acknowledged_position =
                ChangePosition::find_last(data_loss_index, state.get_max_timestamp());
        }
        cursor.log_state(primary);
        self.cursors.push(cursor);
        Ok(Some(id))
    }

    /// Makes the feed unreadable, and returns whether it is gone.
    pub(super) fn delete_feed(
        &mut self,
        primary: &mut PrimaryHandle,
        name: &str,
        token: FencingToken,
    ) -> Result<bool, Error> {
        if token > read_deletion_token(primary) {
            write_metadata(primary, DELETION_TOKEN_GROUP, &token);
        }
        let Some(index) = self.find_cursor(name) else { return Ok(true) };
        let incarnation = &mut self.cursors[index].incarnation;
        check_token(name, token, incarnation.token)?;
        incarnation.is_deleted = true;
        Ok(self.continue_deletion(primary, index, StepLimit::default()))
    }

    /// Returns whether the deleted feed `index` is gone. It stays until the changes that only it needed
    /// are deleted.
    pub(super) fn continue_deletion(
        &mut self,
        primary: &mut PrimaryHandle,
        index: usize,
        limit: StepLimit,
    ) -> bool {
        self.cursors[index].index = None;
        self.queues.iter().for_each(|queue| self.cursors[index].advance_to(queue.end));
        let is_trimmed = self.trim_queues(primary, index, limit);
        if is_trimmed {
            delete_record(primary, Space::Metadata, self.cursors.remove(index).get_key());
            let Self { cursors, queues, .. } = self;
            queues.retain(|queue| {
                cursors.iter().any(|cursor| cursor.find_point(queue.end.get_queue_id()).is_some())
            });
        } else {
            self.cursors[index].log_state(primary);
        }
        is_trimmed
    }
}

/// Returns whether a row of `tables` has changed since a pending intent that may write it.
fn has_passed_intent(state: &PartitionState, tables: &[String]) -> bool {
    let is_in_tables = |key: &Key| {
        split_group(key.group)
            .is_some_and(|(table, _)| tables.iter().any(|name| name.as_bytes() == table))
    };
    state.get_intents().iterate().any(|(index, payload)| {
        (Intent::iterate_written_keys(payload).filter(is_in_tables))
            .any(|key| state.get_store(Space::Rows).get(key).is_some_and(|row| row.version > index))
    })
}

/// Returns the index of an entry that it opens, which no other call returns.
pub(super) fn issue_token(primary: &mut PrimaryHandle) -> FencingToken {
    write_metadata(primary, DELETION_TOKEN_GROUP, &read_deletion_token(primary));
    FencingToken(primary.get_next_index())
}

fn read_deletion_token(primary: &PrimaryHandle) -> FencingToken {
    read_metadata(primary.get_state(), DELETION_TOKEN_GROUP).unwrap_or_default()
}

fn check_token(name: &str, token: FencingToken, min_token: FencingToken) -> Result<(), Error> {
    if token >= min_token {
        return Ok(());
    }
    if token == FencingToken::default() {
        let message =
            format!("the request for feed {name:?} has no fencing token; {RELEASE_MISMATCH_HINT}");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let message =
        format!("a later creation or deletion has superseded this request for feed {name:?}");
    Err(Error::new(ErrorCode::Conflict, message))
}
