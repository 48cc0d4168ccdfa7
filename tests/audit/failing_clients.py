"""Client processes that die or freeze when only some servers have received their requests.

A client sends a transaction to each of its partitions, microseconds apart, which a signal rarely
interrupts. So the process first redirects some of its own connections into buffers. One that dies
never delivers those bytes, and one that freezes delivers them late.
"""

import contextlib
import itertools
import multiprocessing
import os
import random
import signal
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import stampede

from audit import workload
from audit.interfaces import call_native, create_transaction, retry_request
from audit.record import UNKNOWN_CODE, Call, Gap, Recorder, Request, Response
from audit.sessions import Context

INTERFACE = "failing client"
FIRST_REQUEST_ID = 10**12
REQUEST_COUNT = 8
WARM_UP_WRITE_COUNT = 32
MAX_SEND_DURATION = 0.01
FREEZE_DURATIONS = [0.02, 0.1, 0.3, 1.2]
BUFFER_BYTES = 1 << 20


def run_failing_clients(context: Context) -> None:
    """Run one failing client after another, and record how long each blocks its rows."""
    recorder = Recorder(context.directory)
    rng = random.Random(f"{context.seed}/failing clients")
    with stampede.Client(context.cluster.addresses) as client:
        for client_index in itertools.count():
            if context.is_stopped.value:
                return
            arguments = (context, client_index, rng.choice([signal.SIGKILL, signal.SIGSTOP]))
            process = multiprocessing.get_context("spawn").Process(
                None, _run_client, args=arguments
            )
            process.start()
            assert process.pid is not None
            os.waitid(os.P_PID, process.pid, os.WEXITED | os.WSTOPPED | os.WNOWAIT)
            try:
                if rng.random() < 0.5:
                    recorder.write_event(_measure_blocking(client, client_index))
                time.sleep(rng.choice(FREEZE_DURATIONS))
            finally:
                os.kill(process.pid, signal.SIGCONT)
            process.join()
            if process.exitcode not in (0, -signal.SIGKILL):
                raise RuntimeError(f"client {client_index} has the exit code {process.exitcode}")


def _get_request_ids(client_index: int) -> range:
    first_id = FIRST_REQUEST_ID + client_index * REQUEST_COUNT
    return range(first_id, first_id + REQUEST_COUNT)


def _measure_blocking(client: stampede.Client, client_index: int) -> Gap:
    """Time the deletion of the rows that only the requests of one failing client write."""
    transaction = stampede.Transaction()
    for request_id in _get_request_ids(client_index):
        transaction.delete("abandoned", str(request_id))
    start_time = time.time()
    retry_request(lambda: client.execute(transaction))
    return Gap(start_time, time.time())


def _run_client(context: Context, client_index: int, signal_number: signal.Signals) -> None:
    """Send writes on some connections only, and then send `signal_number` to this process."""
    recorder = Recorder(context.directory, "failing-clients")
    rng = random.Random(f"{context.seed}/failing client {client_index}")
    generator = context.create_generator()

    def send_request(request: Request, execute: Callable[[], stampede.Commit]) -> None:
        _set_response(request, call_native(execute))

    with (
        retry_request(lambda: stampede.Client(context.cluster.addresses)) as client,
        ThreadPoolExecutor(WARM_UP_WRITE_COUNT) as executor,
    ):
        list(executor.map(partial(_open_connections, client), range(WARM_UP_WRITE_COUNT)))
        requests = [generator.draw_write(number, rng) for number in _get_request_ids(client_index)]
        executions = [_prepare_request(client, request, rng) for request in requests]
        for request in requests:
            recorder.write_event(request)
        with contextlib.ExitStack() as stack:
            for descriptor in _find_connections():
                if rng.random() < 0.4:
                    stack.enter_context(_delay_output(descriptor))
            results = executor.map(send_request, requests, executions)
            time.sleep(rng.uniform(0, MAX_SEND_DURATION))
            os.kill(os.getpid(), signal_number)
        list(results)
    for request in requests:
        recorder.write_event(request)


def _open_connections(client: stampede.Client, index: int) -> None:
    """Write two rows, because a client sends to several partitions only on open connections."""
    transaction = stampede.Transaction().put("warm-up", f"{index}/0", row={})
    transaction.put("warm-up", f"{index}/1", row={})
    retry_request(lambda: client.execute(transaction))


def _prepare_request(
    client: stampede.Client, request: Request, rng: random.Random
) -> Callable[[], stampede.Commit]:
    """Give `request` a key or an id, and a call without a response. Return its execution."""
    transaction = create_transaction(workload.create_operations(request))
    transaction.put("abandoned", str(request.request_id), row={})
    _set_response(request, Response(UNKNOWN_CODE))
    if rng.random() < 0.5:
        request.idempotency_key = f"request-{request.request_id}"
        return partial(client.execute, transaction, idempotency_key=request.idempotency_key)
    prepared = retry_request(lambda: client.prepare(transaction))
    request.transaction_id = prepared.transaction_id
    return prepared.execute


def _set_response(request: Request, response: Response) -> None:
    start_time, end_time = request.start_time, time.time()
    call = Call(**vars(response), interface=INTERFACE, start_time=start_time, end_time=end_time)
    request.calls = [call]


def _find_connections() -> list[int]:
    """Return the file descriptors of this process's TCP connections."""
    descriptors = []
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with (
            contextlib.suppress(OSError),
            socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM) as duplicate,
        ):
            if duplicate.getsockopt(socket.SOL_SOCKET, socket.SO_PROTOCOL) == socket.IPPROTO_TCP:
                descriptors.append(descriptor)
    return descriptors


@contextlib.contextmanager
def _delay_output(descriptor: int) -> Iterator[None]:
    """Buffer what is written to `descriptor`. At the end, deliver it and close the connection."""
    reader, writer = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with reader, writer, socket.socket(fileno=os.dup(descriptor)) as connection:
        os.dup2(writer.fileno(), descriptor)
        yield
        with contextlib.suppress(OSError):
            connection.sendall(reader.recv(BUFFER_BYTES))
        # A close with unread responses resets the connection, which could discard those bytes.
        time.sleep(MAX_SEND_DURATION)
