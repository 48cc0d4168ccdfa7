"""The exceptions, by what the caller should do next."""

from collections.abc import Sequence
from typing import Any

from stampede._operations import IdempotencyKey, Key


class StampedeError(Exception):
    """A request failed.

    Attributes:
        code: The stable error code, such as "condition_failed".
        message: The cause.
        operation_index: The index of one operation that failed, if any did.
        label: The label of that operation, if it has one.
        attempt_count: The number of attempts.
        transaction_id: The id of the last attempt, for a status query. None if several requests
            may have committed.
        idempotency_key: The key of the request, a generated one too, for a status query or a
            resend.
        row: With `return_on_failure`, the committed row of the failed operation, if it exists.
        rows: With `return_on_failure`, that row or None for each sort key of a `first_of`.
    """

    idempotency_key: Key | IdempotencyKey | None = None
    row: dict[str, Any] | None = None
    rows: Sequence[dict[str, Any] | None] = ()

    def __init__(
        self,
        code: str,
        message: str,
        operation_index: int | None = None,
        attempt_count: int = 0,
        transaction_id: str | None = None,
        label: str | None = None,
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.operation_index = operation_index
        self.label = label
        self.attempt_count = attempt_count
        self.transaction_id = transaction_id

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class OutcomeUnknownError(StampedeError):
    """The transaction may have committed. Query its status, or resend it under the same key."""


class AlreadyCommittedError(StampedeError):
    """Other operations have committed under the key. Under a new key, these would apply too."""


class KeyExpiredError(StampedeError):
    """The request was not executed, but an earlier one under its key may have committed."""


class AbortedError(StampedeError):
    """The request did not and cannot commit."""


class ConditionFailedError(AbortedError):
    """A condition was false, or an inserted row existed."""


class RetryableError(AbortedError):
    """The request met a conflict, an outage or an overload, and is safe to run again."""


class InvalidRequestError(AbortedError):
    """The request is malformed, exceeds a limit, or does not apply to the types in a row."""


class TransactionCancelledError(AbortedError):
    """A status query settled the transaction id or the idempotency key first."""


class FunctionFailedError(AbortedError):
    """The function of an earlier transaction under the key failed. Use a new key."""


class AccessDeniedError(AbortedError):
    """The credentials are missing or wrong, or do not allow the request."""


class ClusterChangedError(AbortedError):
    """The addresses lead to another cluster. The client continues once it is restored."""


class FeedSuspendedError(AbortedError):
    """The cluster may have lost changes that the feed had delivered: see `Client.resume_feed`."""


_ERROR_CLASSES: dict[str, type[StampedeError]] = {
    "condition_failed": ConditionFailedError,
    "invalid_request": InvalidRequestError,
    "limit_exceeded": InvalidRequestError,
    "conflict": RetryableError,
    "unavailable": RetryableError,
    "overloaded": RetryableError,
    "out_of_memory": RetryableError,
    "timeout": RetryableError,
    "cancelled": TransactionCancelledError,
    "outcome_unknown": OutcomeUnknownError,
    "unauthenticated": AccessDeniedError,
    "permission_denied": AccessDeniedError,
    "already_committed": AlreadyCommittedError,
    "key_expired": KeyExpiredError,
    "function_failed": FunctionFailedError,
    "cluster_changed": ClusterChangedError,
    "feed_suspended": FeedSuspendedError,
}


def create_error(
    code: str,
    message: str,
    operation_index: int | None,
    attempt_count: int,
    transaction_id: str | None,
    label: str | None,
    key: tuple[bytes, bytes | None, float | None] | None,
    rows: list[dict[str, Any] | None],
) -> StampedeError:
    """Return the exception for `code`. The native module calls this."""
    error_class = _ERROR_CLASSES.get(code, StampedeError)
    error = error_class(code, message, operation_index, attempt_count, transaction_id, label)
    error.idempotency_key = key and _create_key(*key)
    error.rows, error.row = rows, rows[0] if rows else None
    return error


class _UnscopedKey:
    """Gives a key's name the attributes of an `IdempotencyKey` with the empty scope."""

    scope = ""
    retention = None

    @property
    def name(self) -> "_UnscopedKey":
        return self


class _UnscopedStr(_UnscopedKey, str):
    """The name of a key that was sent without a scope."""


class _UnscopedBytes(_UnscopedKey, bytes):
    """The same for a name that is not UTF-8."""


def _create_key(name: bytes, scope: bytes | None, retention: float | None) -> Key | IdempotencyKey:
    """Return the key of a request. It states its scope, so a status query needs nothing else."""
    decoded_name = _decode_key(name)
    if scope is None and retention is None:
        return _UnscopedStr(decoded_name) if isinstance(decoded_name, str) else _UnscopedBytes(name)
    return IdempotencyKey(decoded_name, scope=_decode_key(scope or b""), retention=retention)


def _decode_key(key: bytes) -> Key:
    try:
        return key.decode()
    except UnicodeDecodeError:
        return key
