"""What the blocking and the asyncio interface share."""

import errno
import functools
import os
import socket
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from stampede import _native
from stampede._errors import OutcomeUnknownError, RetryableError, StampedeError
from stampede._operations import WriteBuffer
from stampede._results import Commit

_TRANSIENT_ERRORS = (
    RetryableError,
    OutcomeUnknownError,
    ConnectionError,
    TimeoutError,
    socket.gaierror,
)
_TRANSIENT_ERROR_NUMBERS = (errno.EHOSTUNREACH, errno.ENETDOWN, errno.ENETUNREACH)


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


def _guard_write(write: Callable[..., object]) -> Callable[..., object]:
    """Make an exception of `write` fail the attempt, even if the function suppresses it."""

    @functools.wraps(write)
    def run_write(self: "BaseInteractiveTransaction", *arguments: Any, **options: Any) -> object:
        try:
            return write(self, *arguments, **options)
        except Exception as error:
            self._handle.reject_write(_describe_error(error))
            raise

    return run_write


class BaseInteractiveTransaction(WriteBuffer):
    """One attempt of an interactive transaction. Writes are buffered, and reads see them.

    After an invalid write, the attempt cannot commit.

    Attributes:
        attempt_count: The number of this attempt, from 1.
    """

    def __init__(self, handle: _native.Handle) -> None:
        self._operations = handle.writes
        self._handle = handle
        self.attempt_count = handle.attempt_count
        self._keeps_key_open = False

    if not TYPE_CHECKING:
        check = _guard_write(WriteBuffer.check)
        put = _guard_write(WriteBuffer.put)
        insert = _guard_write(WriteBuffer.insert)
        update = _guard_write(WriteBuffer.update)
        delete = _guard_write(WriteBuffer.delete)

    def keep_key_open(self) -> None:
        """Declare the exception with which this attempt is about to fail transient.

        It is not recorded under the idempotency key, so the transaction can run again under the
        same key. That is the default for `RetryableError`, `OutcomeUnknownError`, `ConnectionError`
        and `TimeoutError`.
        """
        self._keeps_key_open = True

    def _reject_deferred_body(self, value: object) -> None:
        """Raise if the function returned `value` in place of running its body and its writes."""
        if isinstance(value, Iterator | AsyncIterator):
            self.keep_key_open()
            raise TypeError(
                f"logic returned a {type(value).__name__}, whose body has not run: "
                "return a list instead of a generator or another iterator"
            )

    def _abort_attempt(self, error: Exception) -> "_native.Request[Commit | _native.Handle | None]":
        is_transient = self._keeps_key_open or _wraps_transient_error(error)
        code = error.code if isinstance(error, StampedeError) else None
        return self._handle.abort(is_transient, code, _describe_error(error))


def _describe_error(error: Exception) -> str:
    """Return the representation of `error`, whose `__repr__` may raise."""
    try:
        return error.message if isinstance(error, StampedeError) else repr(error)
    except Exception:
        return type(error).__name__


def _wraps_transient_error(error: BaseException) -> bool:
    """Return whether `error` or any of its causes, arguments and group members is transient."""
    pending_errors, visited_ids = [error], set()
    while pending_errors:
        error = pending_errors.pop()
        if isinstance(error, _TRANSIENT_ERRORS):
            return True
        if isinstance(error, OSError) and error.errno in _TRANSIENT_ERROR_NUMBERS:
            return True
        if id(error) not in visited_ids:
            visited_ids.add(id(error))
            # `urllib` and `requests` pass the failure of a connection as an argument.
            pending_errors += [item for item in error.args if isinstance(item, BaseException)]
            if isinstance(error, BaseExceptionGroup):
                pending_errors += error.exceptions
            if error.__cause__ is not None:
                pending_errors.append(error.__cause__)
    return False
