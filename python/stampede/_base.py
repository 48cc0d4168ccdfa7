"""What the blocking and the asyncio interface share."""

import functools
import os
from collections.abc import Iterable
from pathlib import Path

from stampede import _native
from stampede._errors import OutcomeUnknownError, RetryableError, StampedeError
from stampede._operations import Key, WriteBuffer
from stampede._results import Status

_TRANSIENT_ERRORS = (RetryableError, OutcomeUnknownError, ConnectionError, TimeoutError)


class BaseClient:
    """The configuration and the lifetime of a client."""

    _needs_thread = False

    def __init__(
        self,
        cluster: str | Iterable[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float | None = None,
        key_retention: float | None = None,
    ) -> None:
        """Create a client, which connects at its first request.

        It can be used after a `fork`, and reads its token file and `ca_file` again if a server
        refuses their content.

        Args:
            cluster: The connection string, NAME@HOST:PORT,HOST:PORT, or a list of its parts. With
                NAME the client refuses every other cluster. Defaults to $STAMPEDE_CLUSTER.
            token: The access token. Defaults to the first line of the file
                $STAMPEDE_TOKEN_FILE, or else to $STAMPEDE_TOKEN.
            ca_file: Enables TLS with this certificate authority. Defaults to $STAMPEDE_CA_FILE.
            timeout: The default timeout of a request in seconds, retries included. Defaults to 5.
            key_retention: How long idempotency keys are kept, in seconds. Defaults to 24 hours.
        """
        if cluster is None:
            cluster = os.environ.get("STAMPEDE_CLUSTER", "")
        entries = cluster.split(",") if isinstance(cluster, str) else cluster
        addresses = [entry.strip() for entry in entries if entry.strip()]
        if not addresses:
            raise ValueError("no server address: pass cluster or set STAMPEDE_CLUSTER")
        ca_path = _resolve_file(ca_file or os.environ.get("STAMPEDE_CA_FILE"))
        token_path = None
        if token is None:
            token = os.environ.get("STAMPEDE_TOKEN", "")
            token_path = _resolve_file(os.environ.get("STAMPEDE_TOKEN_FILE"))
        create_unbound_client = functools.partial(
            _native.Client,
            addresses,
            token.strip(),
            token_path,
            ca_path,
            timeout,
            key_retention,
            self._needs_thread,
        )
        binding = _native.ClusterBinding()

        def create_client() -> _native.Client:
            return binding.bind_client(create_unbound_client())

        self._create_client = create_client
        # A forked process cannot use the thread and the sockets of its parent.
        self._clients_by_process = {_native.get_process_identity(): self._create_client()}
        self._is_closed = False

    @property
    def _client(self) -> _native.Client:
        if self._is_closed:
            raise RuntimeError("the client is closed")
        clients, process = self._clients_by_process, _native.get_process_identity()
        return clients.get(process) or clients.setdefault(process, self._create_client())

    def close(self) -> None:
        """Close this process's connections. Running requests raise `OutcomeUnknownError`."""
        self._is_closed = True
        if client := self._clients_by_process.get(_native.get_process_identity()):
            client.close()


def _resolve_file(path: str | os.PathLike[str] | None) -> Path | None:
    """Return a path that stays valid after a change of directory. Raise if it is unreadable."""
    if not path:
        return None
    Path(path).open("rb").close()
    return Path(path).absolute()


class CallState:
    """Decides whether the error of a request ends its call of `execute` or `transact`."""

    def __init__(
        self, client: _native.Client, options: _native.Options, until_settled: bool
    ) -> None:
        self._client = client
        self._options = options
        self._policy = client.create_resend_policy(options) if until_settled else None
        # Whether the function's exception is transient, and whether it has closed the key.
        self._abort: tuple[bool, bool] | None = None
        # The requests whose outcome is unknown, and the statuses of those that were queried.
        self._unsettled_ids: list[str] = []
        self._statuses: set[str] = set()

    def create_key_request(self) -> "_native.Request[Key] | None":
        """Return the generation of a key that must precede the next request."""
        if not (self._policy and self._policy.needs_key()):
            return None
        self._abort = None
        return self._client.generate_key("", self._policy.get_request_timeout())

    def set_key(self, key: Key) -> None:
        """Take the result of `create_key_request`."""
        if self._policy:
            self._policy.set_key(key)

    def start_request(self) -> _native.Options:
        """Return the options of the next request."""
        self._abort = None
        return self._policy.get_options() if self._policy else self._options

    def record_abort(self, *, is_transient: bool, is_key_closed: bool) -> None:
        """Record that the request ends with an exception of its function."""
        self._abort = is_transient, is_key_closed

    def create_status_query(self) -> "_native.Request[Status] | None":
        """Return the next query that must precede raising a transient exception of the function."""
        if not (self._policy and self._unsettled_ids and self._abort and self._abort[0]):
            return None
        timeout = self._policy.get_request_timeout()
        return self._client.get_status(self._unsettled_ids[-1], None, None, timeout)

    def record_status(self, status: Status) -> None:
        """Take the answer to the last query of `create_status_query`."""
        self._unsettled_ids.pop()
        self._statuses.add(status.status)
        if self._policy and not self._unsettled_ids and self._statuses == {"aborted"}:
            self._policy.clear_doubt()

    def compute_resend_delay(self, error: Exception) -> float | None:
        """Return the seconds to wait before a resend, or None if the call ends with `error`.

        Raise `OutcomeUnknownError` if the call ends while one of its requests may have committed.
        """
        policy = self._policy
        if policy is None:
            return None
        if isinstance(error, StampedeError) and self._abort is None:
            if isinstance(error, OutcomeUnknownError) and error.transaction_id:
                self._unsettled_ids.append(error.transaction_id)
            elif isinstance(error, OutcomeUnknownError):
                self._statuses.add("unknown")
            return policy.handle_error(
                error.code, error.message, error.transaction_id, error._is_key_closed
            )
        is_transient, is_key_closed = self._abort or (False, False)
        if policy.is_in_doubt():
            can_settle = bool(self._unsettled_ids) or "committed" in self._statuses
            code = "unavailable" if is_transient and can_settle else "function_failed"
            return policy.handle_error(code, repr(error), None, is_key_closed)
        if isinstance(error, StampedeError):
            return policy.handle_error(error.code, error.message, None, is_key_closed)
        return None


class BaseInteractiveTransaction(WriteBuffer):
    """One attempt of an interactive transaction. Writes are buffered, and reads see them.

    Attributes:
        attempt_count: The number of this attempt, from 1.
    """

    def __init__(self, handle: _native.Handle, attempt_count: int) -> None:
        self._operations = handle.writes
        self._handle = handle
        self.attempt_count = attempt_count
        self._keeps_key_open = False

    def keep_key_open(self) -> None:
        """Declare the exception with which this attempt is about to fail transient.

        It is not recorded under the idempotency key, so the transaction can run again under the
        same key. That is the default for `RetryableError`, `OutcomeUnknownError`, `ConnectionError`
        and `TimeoutError`.
        """
        self._keeps_key_open = True

    def _is_transient(self, error: Exception) -> bool:
        return self._keeps_key_open or _wraps_transient_error(error)


def _wraps_transient_error(error: BaseException) -> bool:
    """Return whether `error`, one of its causes, or a member of such a group is transient."""
    pending_errors, visited_ids = [error], set()
    while pending_errors:
        error = pending_errors.pop()
        if isinstance(error, _TRANSIENT_ERRORS):
            return True
        if id(error) not in visited_ids:
            visited_ids.add(id(error))
            if isinstance(error, BaseExceptionGroup):
                pending_errors += error.exceptions
            if error.__cause__ is not None:
                pending_errors.append(error.__cause__)
    return False
